package io.ruthven.risk.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The additive figures of some rows.
 *
 * @param amounts null if a row lacks an input, in which case {@code profits} has no meaning
 * @param profits by scenario
 */
public record Totals(@Nullable Amounts amounts, double[] profits) {
    /** Adds in the order of {@code summands}, which decides the rounding. */
    public static Totals addTotals(List<Totals> summands, int scenarioCount) {
        Amounts amounts = Amounts.ZERO;
        double[] profits = new double[scenarioCount];
        for (Totals summand : summands) {
            amounts = amounts == null || summand.amounts == null ? null : amounts.add(summand.amounts);
            ScenarioMatrix.addScaled(profits, 1, summand.profits);
        }
        return new Totals(amounts, profits);
    }
}
