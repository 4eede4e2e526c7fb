package io.ruthven.cli.risk;

import io.ruthven.protocol.command.Account;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskFigures;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The profits at the last end of day, and the reason why a report lacks some or all of them. */
record EndOfDayBaseline(
        @Nullable EndOfDayProfits profits, @Nullable String unavailableReason) {
    static final EndOfDayBaseline NONE = ofUnavailable("no end of day precedes this cut");

    static EndOfDayBaseline of(EndOfDayProfits profits) {
        return new EndOfDayBaseline(
                profits,
                profits.getMissingInputs().isEmpty() ? null : MissingInput.summarizeInputs(profits.getMissingInputs()));
    }

    static EndOfDayBaseline ofUnavailable(String reason) {
        return new EndOfDayBaseline(null, reason);
    }

    /** Returns the profit that {@code accounts}, whose sum is {@code figures}, have made since the end of day. */
    @Nullable
    BigDecimal computeProfitSince(RiskFigures figures, List<Account> accounts) {
        BigDecimal earlier = profits == null ? null : profits.sumProfits(accounts);
        return earlier == null ? null : figures.amounts().profit().subtract(earlier);
    }
}
