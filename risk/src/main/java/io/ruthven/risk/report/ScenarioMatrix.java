package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.ScenarioSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The profit of each instrument in each scenario, per unit of unscaled quantity, in the report's currency. */
final class ScenarioMatrix {
    private final Portfolio portfolio;
    private final CurrencyScenarios currencies;
    private final int scenarioCount;
    private final double[] factors;
    /** One array per instrument, because C2 vectorizes a loop over several arrays only if all use the same index. */
    private final double[][] changes;

    private final double[] magnitudeBounds;

    private final SortedMap<Integer, InstrumentScenarios> overridesByIndex = new ConcurrentSkipListMap<>();

    /** Adds to {@code missing} every instrument that has an open position and no scenarios. */
    ScenarioMatrix(
            Portfolio portfolio,
            AccountValuation valuation,
            ScenarioSet scenarios,
            CurrencyScenarios currencies,
            MissingInputs missing) {
        this.portfolio = portfolio;
        this.currencies = currencies;
        scenarioCount = scenarios.getDates().size();
        factors = new double[portfolio.instruments.size()];
        changes = new double[factors.length][];
        magnitudeBounds = new double[factors.length];
        Arrays.fill(changes, new double[scenarioCount]);
        ParallelLoop.forEachIndex(factors.length, index -> {
            if (!portfolio.hasOpenPosition[index]) {
                return;
            }
            Instrument instrument = portfolio.instruments.get(index);
            try {
                setScenarios(
                        index,
                        scenarios.getScenarios(instrument, valuation.getMark(instrument)),
                        valuation.getQuantityUnit(instrument).doubleValue());
            } catch (MissingDataException e) {
                missing.addMissingPrice(index, String.valueOf(e.getMessage()));
            }
        });
    }

    Map<Instrument, InstrumentScenarios> getOverrides() {
        Map<Instrument, InstrumentScenarios> overrides = new LinkedHashMap<>();
        overridesByIndex.forEach((index, scenarios) -> overrides.put(portfolio.instruments.get(index), scenarios));
        return overrides;
    }

    double[] computeAccountProfits(int account) {
        double[] profits = new double[scenarioCount];
        int row = portfolio.firstRows[account];
        int endRow = portfolio.firstRows[account + 1];
        for (; row + 4 <= endRow; row += 4) {
            addFourRows(profits, row);
        }
        for (; row < endRow; row++) {
            addScaled(profits, getWeight(row), getChanges(row));
        }
        if (currencies.hasRateRisk()) {
            currencies.addAccountProfits(account, profits);
        }
        return profits;
    }

    /** Offers the negated share of the expected shortfall of {@code tail} that is due to a holding of one instrument. */
    void offerContribution(
            LowestValues negatedLosses, int instrument, double quantity, double exposedValue, LossTail tail) {
        Series rateReturns = exposedValue == 0 ? null : currencies.findRateReturns(instrument);
        double rateLoss = rateReturns == null ? 0 : exposedValue * tail.computeShortfall(rateReturns.values());
        // The bound rules out most holdings without reading their scenarios.
        if (-(rateLoss + Math.abs(quantity) * magnitudeBounds[instrument]) < negatedLosses.getThreshold()) {
            negatedLosses.offerValue(
                    -(rateLoss + quantity * factors[instrument] * tail.computeShortfall(changes[instrument])),
                    instrument);
        }
    }

    static void addScaled(double[] sums, double weight, double[] values) {
        for (int s = 0; s < sums.length; s++) {
            sums[s] += weight * values[s];
        }
    }

    private void setScenarios(int instrument, InstrumentScenarios scenarios, double quantityUnit) {
        factors[instrument] = scenarios.factor() * quantityUnit;
        Series rateReturns = currencies.findRateReturns(instrument);
        Series series =
                rateReturns == null ? scenarios.changes() : scenarios.changes().applyRateReturns(rateReturns);
        changes[instrument] = series.values();
        magnitudeBounds[instrument] = Math.abs(factors[instrument]) * series.magnitudeBound();
        if (!scenarios.isDefault()) {
            overridesByIndex.put(instrument, scenarios);
        }
    }

    /** Loads and stores {@code profits} once for four rows, and keeps four streams of cache misses in flight. */
    private void addFourRows(double[] profits, int row) {
        double weight0 = getWeight(row);
        double weight1 = getWeight(row + 1);
        double weight2 = getWeight(row + 2);
        double weight3 = getWeight(row + 3);
        double[] changes0 = getChanges(row);
        double[] changes1 = getChanges(row + 1);
        double[] changes2 = getChanges(row + 2);
        double[] changes3 = getChanges(row + 3);
        for (int s = 0; s < profits.length; s++) {
            profits[s] +=
                    (weight0 * changes0[s] + weight1 * changes1[s]) + (weight2 * changes2[s] + weight3 * changes3[s]);
        }
    }

    private double getWeight(int row) {
        return portfolio.quantities[row] * factors[portfolio.instrumentIndexes[row]];
    }

    private double[] getChanges(int row) {
        return changes[portfolio.instrumentIndexes[row]];
    }
}
