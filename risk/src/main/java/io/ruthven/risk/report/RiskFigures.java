package io.ruthven.risk.report;

import java.util.List;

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
        double[] scenarioProfits,
        List<Contributor> topInstruments,
        List<Contributor> topAccounts) {
    /** A part's mean loss in the worst scenarios of the whole. Over all parts, these add up to the whole's shortfall. */
    public record Contributor(int id, String name, double expectedShortfall) {}
}
