package io.ruthven.cli.risk;

import io.ruthven.protocol.command.Account;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.RiskFigures;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The profits at the last end of day, or the reason why a report does not have them. */
record EndOfDayBaseline(
        @Nullable EndOfDayProfits profits, @Nullable String unavailableReason) {
    static final EndOfDayBaseline NONE = ofUnavailable("no end of day precedes this cut");

    static EndOfDayBaseline of(EndOfDayProfits profits) {
        return new EndOfDayBaseline(profits, null);
    }

    static EndOfDayBaseline ofUnavailable(String reason) {
        return new EndOfDayBaseline(null, reason);
    }

    /** Returns the profit that {@code accounts}, whose sum is {@code figures}, have made since the end of day. */
    @Nullable
    BigDecimal computeProfitSince(RiskFigures figures, List<Account> accounts) {
        return profits == null ? null : figures.amounts().profit().subtract(profits.sumProfits(accounts));
    }
}
