package io.ruthven.risk.report;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The figures of an account, a desk or the firm, in the report's currency. Losses are positive.
 *
 * @param topInstruments the largest contributors to the expected shortfall; for an account, only the first
 * @param topAccounts likewise; empty for an account
 */
public record RiskFigures(
        Amounts amounts,
        double valueAtRisk,
        double expectedShortfall,
        Supplier<double[]> profitsSupplier,
        List<Contributor> topInstruments,
        List<Contributor> topAccounts) {
    /** A part's mean loss in the worst scenarios of the whole. Over all parts, these add up to the whole's shortfall. */
    public record Contributor(int id, String name, double expectedShortfall) {}

    /** Returns figures without contributors, or null if {@code totals} lacks an input. */
    public static @Nullable RiskFigures ofTotals(Totals totals, RiskSettings settings) {
        return ofTotals(totals, settings, List.of(), List.of());
    }

    static @Nullable RiskFigures ofTotals(
            Totals totals, RiskSettings settings, List<Contributor> topInstruments, List<Contributor> topAccounts) {
        Amounts amounts = totals.amounts();
        if (amounts == null) {
            return null;
        }
        LossTail tail = LossTail.forProfits(settings, totals.profits());
        return new RiskFigures(
                amounts,
                tail.getValueAtRisk(),
                tail.computeShortfall(totals.profits()),
                totals::profits,
                topInstruments,
                topAccounts);
    }

    /** Returns the profit in each scenario, which the caller must not modify. An account's is computed on each call. */
    public double[] scenarioProfits() {
        return profitsSupplier.get();
    }
}
