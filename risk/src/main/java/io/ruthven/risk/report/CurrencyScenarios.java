package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.book.InstrumentTable;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.ScenarioSet;
import io.ruthven.risk.valuation.Prices;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What exchange rates do to today's value of each row, cash included. With a price change r and a rate change f, a
 * position worth V with cash C gains V r (1 + f) + (V + C) f. This is the second term; the first is part of the
 * {@link ScenarioMatrix}. Immutable.
 */
final class CurrencyScenarios {
    private final InstrumentTable instruments;

    // By currency. A fixed rate has neither.
    private final @Nullable Series[] rateReturns;
    private final @Nullable String[] missingReasons;

    private final boolean hasRateRisk;

    /** For each instrument whose rate moves, the values of one unscaled unit of quantity and of cash. */
    private final double[] unitValues;

    CurrencyScenarios(
            InstrumentTable instruments, Prices prices, ScenarioSet scenarios, Set<String> constantRateCurrencies) {
        this.instruments = instruments;
        List<String> currencies = instruments.listCurrencies();
        rateReturns = new Series[currencies.size()];
        missingReasons = new String[currencies.size()];
        for (int currency = 0; currency < currencies.size(); currency++) {
            try {
                rateReturns[currency] = scenarios.findRateReturns(
                        currencies.get(currency), prices.getCurrency(), constantRateCurrencies);
            } catch (MissingDataException e) {
                missingReasons[currency] = String.valueOf(e.getMessage());
            }
        }
        hasRateRisk = Arrays.stream(rateReturns).anyMatch(Objects::nonNull);
        unitValues = new double[hasRateRisk ? 2 * instruments.getCount() : 0];
        ParallelLoop.forEachIndex(unitValues.length / 2, index -> {
            if (findRateReturns(index) != null) {
                Instrument instrument = instruments.getInstrument(index);
                unitValues[2 * index] = prices.getQuantityValue(instrument).doubleValue();
                unitValues[2 * index + 1] = prices.getCashValue(instrument).doubleValue();
            }
        });
    }

    boolean hasRateRisk() {
        return hasRateRisk;
    }

    /** Returns null if the rate of the currency of {@code instrument} is fixed, or has no history. */
    @Nullable
    Series findRateReturns(int instrument) {
        return rateReturns[instruments.getCurrencyIndex(instrument)];
    }

    /** Returns why the currency of {@code instrument} has no history, or null if it has one or needs none. */
    @Nullable
    String findMissingReason(int instrument) {
        return missingReasons[instruments.getCurrencyIndex(instrument)];
    }

    /** Returns the value of {@code row} that is exposed to an exchange rate, in the report's currency. */
    double getExposedValue(AccountRows rows, int row) {
        if (!hasRateRisk) {
            return 0;
        }
        int offset = 2 * rows.instrumentIndexes[row];
        return rows.quantities[row] * unitValues[offset] + rows.getUnscaledCash(row) * unitValues[offset + 1];
    }

    /** Returns the mean loss of {@code exposedValue} in the currency of {@code instrument}, in the scenarios of {@code tail}. */
    double computeLoss(int instrument, double exposedValue, LossTail tail) {
        Series returns = exposedValue == 0 ? null : findRateReturns(instrument);
        return returns == null ? 0 : exposedValue * tail.computeShortfall(returns.values());
    }

    /** Adds the profits of the rows {@code start} to {@code end}. */
    void addProfits(AccountRows rows, int start, int end, double[] profits) {
        double[] exposedValues = new double[rateReturns.length];
        for (int row = start; row < end; row++) {
            exposedValues[instruments.getCurrencyIndex(rows.instrumentIndexes[row])] += getExposedValue(rows, row);
        }
        for (int currency = 0; currency < exposedValues.length; currency++) {
            Series returns = rateReturns[currency];
            if (returns != null && exposedValues[currency] != 0) {
                ScenarioMatrix.addScaled(profits, exposedValues[currency], returns.values());
            }
        }
    }
}
