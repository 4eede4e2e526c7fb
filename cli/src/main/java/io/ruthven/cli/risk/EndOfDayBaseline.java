package io.ruthven.cli.risk;

import io.ruthven.protocol.command.Account;
import io.ruthven.risk.partial.CombinedReport;
import io.ruthven.risk.partial.DeskBaselines;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskReport.DeskRisk;
import io.ruthven.risk.report.SliceReport;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The profits at the last end of day, and the reason why a report lacks some or all of them.
 *
 * @param combined has them by desk for a report without accounts
 */
record EndOfDayBaseline(
        @Nullable EndOfDayProfits profits,
        @Nullable CombinedReport combined,
        @Nullable String unavailableReason) {
    static final EndOfDayBaseline NONE = ofUnavailable("no end of day precedes this cut");

    static EndOfDayBaseline of(EndOfDayProfits profits) {
        return new EndOfDayBaseline(
                profits,
                null,
                profits.getMissingInputs().isEmpty() ? null : MissingInput.summarizeInputs(profits.getMissingInputs()));
    }

    static EndOfDayBaseline ofUnavailable(String reason) {
        return new EndOfDayBaseline(null, null, reason);
    }

    static EndOfDayBaseline ofCombined(CombinedReport combined) {
        return new EndOfDayBaseline(null, combined, combined.baselines().unavailableReason());
    }

    /** Like the next two methods, returns the profit since the end of day. */
    @Nullable
    BigDecimal computeFirmProfit(RiskReport report) {
        return subtractBaseline(
                report.firm(), combined != null ? combined.firmBaseline() : sumProfits(report.listAccounts()));
    }

    @Nullable
    BigDecimal computeDeskProfit(DeskRisk desk) {
        return subtractBaseline(
                desk.figures(),
                combined != null ? combined.baselines().profitsByDesk().get(desk.desk()) : sumProfits(desk.accounts()));
    }

    @Nullable
    BigDecimal computeAccountProfit(Account account, @Nullable RiskFigures figures) {
        return profits == null ? null : subtractBaseline(figures, sumProfits(List.of(account)));
    }

    DeskBaselines sumDesks(SliceReport report) {
        Map<String, BigDecimal> profitsByDesk = new TreeMap<>();
        report.accountsByDesk().forEach((desk, accounts) -> {
            BigDecimal sum = sumProfits(accounts);
            if (sum != null) {
                profitsByDesk.put(desk, sum);
            }
        });
        return new DeskBaselines(profitsByDesk, unavailableReason);
    }

    private @Nullable BigDecimal sumProfits(List<Account> accounts) {
        return profits == null ? null : profits.sumProfits(accounts);
    }

    private static @Nullable BigDecimal subtractBaseline(@Nullable RiskFigures figures, @Nullable BigDecimal baseline) {
        return figures == null || baseline == null
                ? null
                : figures.amounts().profit().subtract(baseline);
    }
}
