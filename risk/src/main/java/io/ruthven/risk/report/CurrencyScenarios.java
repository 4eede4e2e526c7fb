package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.ScenarioSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What exchange rates do to today's value of each row, cash included. With a price change r and a rate change f, a
 * position worth V with cash C gains V r (1 + f) + (V + C) f. This is the second term; the first is part of the
 * {@link ScenarioMatrix}.
 */
final class CurrencyScenarios {
    private static final int FIXED_RATE = -1;

    private final Portfolio portfolio;
    private final List<Series> rateReturns = new ArrayList<>();

    // By instrument: the index into rateReturns, and the value of one unscaled unit in the report's currency.
    private final int[] rateIndexes;
    private final double[] quantityValues;
    private final double[] cashValues;

    CurrencyScenarios(
            Portfolio portfolio,
            AccountValuation valuation,
            ScenarioSet scenarios,
            Set<String> constantRateCurrencies,
            MissingInputs missing) {
        this.portfolio = portfolio;
        rateIndexes = new int[portfolio.instruments.size()];
        quantityValues = new double[rateIndexes.length];
        cashValues = new double[rateIndexes.length];
        Arrays.fill(rateIndexes, FIXED_RATE);
        Map<String, List<Integer>> instrumentsByCurrency = IntStream.range(0, rateIndexes.length)
                .filter(portfolio::hasBalance)
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> portfolio.instruments.get(index).currency(), TreeMap::new, Collectors.toList()));
        instrumentsByCurrency.forEach((currency, instruments) -> {
            try {
                Series returns = scenarios.findRateReturns(currency, valuation.getCurrency(), constantRateCurrencies);
                if (returns != null) {
                    addCurrency(returns, instruments, valuation);
                }
            } catch (MissingDataException e) {
                instruments.forEach(index -> missing.addMissingRate(index, String.valueOf(e.getMessage())));
            }
        });
    }

    boolean hasRateRisk() {
        return !rateReturns.isEmpty();
    }

    /** Returns null if the rate of the currency of {@code instrument} is fixed. */
    @Nullable
    Series findRateReturns(int instrument) {
        return rateIndexes[instrument] == FIXED_RATE ? null : rateReturns.get(rateIndexes[instrument]);
    }

    /** Returns the value of {@code row} that is exposed to an exchange rate, in the report's currency. */
    double getExposedValue(int row) {
        int instrument = portfolio.instrumentIndexes[row];
        return rateIndexes[instrument] == FIXED_RATE
                ? 0
                : portfolio.quantities[row] * quantityValues[instrument]
                        + portfolio.getUnscaledCash(row) * cashValues[instrument];
    }

    void addAccountProfits(int account, double[] profits) {
        double[] exposedValues = new double[rateReturns.size()];
        for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
            int rateIndex = rateIndexes[portfolio.instrumentIndexes[row]];
            if (rateIndex != FIXED_RATE) {
                exposedValues[rateIndex] += getExposedValue(row);
            }
        }
        for (int rateIndex = 0; rateIndex < exposedValues.length; rateIndex++) {
            if (exposedValues[rateIndex] != 0) {
                ScenarioMatrix.addScaled(
                        profits,
                        exposedValues[rateIndex],
                        rateReturns.get(rateIndex).values());
            }
        }
    }

    private void addCurrency(Series returns, List<Integer> instruments, AccountValuation valuation) {
        for (int index : instruments) {
            Instrument instrument = portfolio.instruments.get(index);
            rateIndexes[index] = rateReturns.size();
            quantityValues[index] = valuation.getQuantityValue(instrument).doubleValue();
            cashValues[index] = valuation.getCashValue(instrument).doubleValue();
        }
        rateReturns.add(returns);
    }
}
