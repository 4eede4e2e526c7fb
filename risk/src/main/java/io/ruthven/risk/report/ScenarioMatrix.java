package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MissingDataException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** The profit of each instrument in each scenario, per unit of unscaled quantity, in the report's currency. */
final class ScenarioMatrix {
    private final Portfolio portfolio;
    private final int scenarioCount;
    private final double[] factors;
    /** One array per instrument, because C2 vectorizes a loop over several arrays only if all use the same index. */
    private final double[][] changes;

    private final double[] largestMagnitudes;

    private final SortedMap<Integer, InstrumentScenarios> overridesByIndex = new ConcurrentSkipListMap<>();

    /** Throws {@link MissingDataException} naming every instrument that has an open position and no scenarios. */
    ScenarioMatrix(Portfolio portfolio, AccountValuation valuation, MarketData marketData) {
        this.portfolio = portfolio;
        scenarioCount = marketData.getScenarioDates().size();
        factors = new double[portfolio.instruments.size()];
        changes = new double[factors.length][];
        largestMagnitudes = new double[factors.length];
        Arrays.fill(changes, new double[scenarioCount]);
        Set<String> symbols =
                portfolio.instruments.stream().map(Instrument::symbol).collect(Collectors.toSet());
        marketData.checkOverriddenSymbols(symbols);
        SortedMap<Integer, String> failures = new ConcurrentSkipListMap<>();
        ParallelLoop.forEachIndex(factors.length, index -> {
            if (!portfolio.hasOpenPosition[index]) {
                return;
            }
            Instrument instrument = portfolio.instruments.get(index);
            try {
                InstrumentScenarios scenarios =
                        marketData.getScenarios(instrument, valuation.getMark(instrument), symbols);
                setScenarios(
                        index, scenarios, valuation.getQuantityUnit(instrument).doubleValue());
            } catch (MissingDataException e) {
                failures.put(index, instrument.symbol() + " (" + e.getMessage() + ")");
            }
        });
        if (!failures.isEmpty()) {
            throw new MissingDataException("open positions lack a usable price history", failures.values());
        }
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
        return profits;
    }

    /** Returns the share of the expected shortfall of {@code tail} that is due to {@code quantity} of one instrument. */
    double computeContribution(int instrument, double quantity, LossTail tail) {
        return quantity * factors[instrument] * tail.computeShortfall(changes[instrument]);
    }

    /** Returns an upper bound of {@link #computeContribution} that reads no scenario. */
    double boundContribution(int instrument, double quantity) {
        return Math.abs(quantity) * largestMagnitudes[instrument];
    }

    static void addScaled(double[] sums, double weight, double[] values) {
        for (int s = 0; s < sums.length; s++) {
            sums[s] += weight * values[s];
        }
    }

    private void setScenarios(int instrument, InstrumentScenarios scenarios, double quantityUnit) {
        factors[instrument] = scenarios.factor() * quantityUnit;
        changes[instrument] = scenarios.changes().values();
        largestMagnitudes[instrument] =
                Math.abs(factors[instrument]) * scenarios.changes().largestMagnitude();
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
