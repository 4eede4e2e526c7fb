package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.book.InstrumentTable;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.ScenarioSet;
import io.ruthven.risk.valuation.Prices;
import io.ruthven.risk.valuation.UnitValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The profit of each instrument in each scenario, per unit of unscaled quantity, in the report's currency: a factor of the
 * instrument times a series that instruments share. It depends on no row, so cuts with equal reference data share it. Immutable.
 */
final class ScenarioMatrix {
    /** The series of zeros, which an instrument has if it lacks an input. */
    static final int ZERO_SERIES = 0;

    private static final int FACTOR_WORD = 0;
    private static final int SERIES_WORD = 1;
    private static final int QUANTITY_WORD = 2;
    private static final int CASH_WORD = 3;
    private static final int WORD_COUNT = 4;

    final InstrumentTable instruments;
    final Prices prices;
    final UnitValues unitValues;
    final ScenarioSet scenarios;
    final CurrencyScenarios currencies;
    final int scenarioCount;

    final TailSeeds seeds;

    /** What a row needs of its instrument, in adjacent words, so that it costs one cache miss. */
    private final long[] words;

    private final boolean[] lacksRate;

    /** By series. Each is an array, because C2 vectorizes a loop over several arrays only if all use the same index. */
    final double[][] changes;

    final double[] magnitudeBounds;

    private final boolean hasAllRates;

    ScenarioMatrix(
            InstrumentTable instruments,
            Prices prices,
            ScenarioSet scenarios,
            TailSeeds seeds,
            Set<String> constantRateCurrencies) {
        this.seeds = seeds;
        this.instruments = instruments;
        this.prices = prices;
        this.scenarios = scenarios;
        unitValues = new UnitValues(instruments.listInstruments(), prices);
        currencies = new CurrencyScenarios(instruments, prices, scenarios, constantRateCurrencies);
        scenarioCount = scenarios.getDates().size();
        words = new long[Math.multiplyExact(instruments.getCount(), WORD_COUNT)];
        lacksRate = new boolean[instruments.getCount()];
        ParallelLoop.forEachIndex(instruments.getCount(), this::setWords);

        List<Series> series = new ArrayList<>();
        series.add(new Series(new double[scenarioCount], 0));
        scenarios.listSeries().forEach(known -> series.add(known != null ? known : series.get(ZERO_SERIES)));
        if (currencies.hasRateRisk()) {
            addConvertedSeries(series);
        }
        changes = series.stream().map(Series::values).toArray(double[][]::new);
        magnitudeBounds = series.stream().mapToDouble(Series::magnitudeBound).toArray();
        boolean lacksAnyRate = false;
        for (boolean flag : lacksRate) {
            lacksAnyRate |= flag;
        }
        hasAllRates = !lacksAnyRate;
    }

    double getFactor(int instrument) {
        return Double.longBitsToDouble(words[instrument * WORD_COUNT + FACTOR_WORD]);
    }

    /** Returns an index into {@link #changes}. */
    int getSeriesIndex(int instrument) {
        return (int) words[instrument * WORD_COUNT + SERIES_WORD];
    }

    /** Returns the index of the series in the {@link ScenarioSet}, which no exchange rate has converted. */
    int getSourceSeriesIndex(int instrument) {
        return (int) (words[instrument * WORD_COUNT + SERIES_WORD] >>> Integer.SIZE);
    }

    long getQuantityWord(int instrument) {
        return words[instrument * WORD_COUNT + QUANTITY_WORD];
    }

    long getCashWord(int instrument) {
        return words[instrument * WORD_COUNT + CASH_WORD];
    }

    /** Returns whether an open position in {@code instrument} lacks a mark, a rate or a history. */
    boolean lacksPositionInput(int instrument) {
        return getSeriesIndex(instrument) == ZERO_SERIES;
    }

    /** Returns whether cash in {@code instrument} lacks an exchange rate or its history. */
    boolean lacksCashInput(int instrument) {
        return !hasAllRates && lacksRate[instrument];
    }

    /** Throws {@link MissingDataException} if {@code instrument} has no usable history. */
    InstrumentScenarios getScenarios(int instrument) {
        return scenarios.getScenarios(instrument, prices.getMark(instruments.getInstrument(instrument)));
    }

    /** Offers the negated share of the expected shortfall of {@code tail} that is due to a holding of one instrument. */
    void offerContribution(
            LowestValues negatedLosses, int instrument, double weight, int series, double exposedValue, LossTail tail) {
        double rateLoss = currencies.computeLoss(instrument, exposedValue, tail);
        // The bound rules out most holdings without reading their scenarios.
        if (-(rateLoss + Math.abs(weight) * magnitudeBounds[series]) < negatedLosses.getThreshold()) {
            negatedLosses.offerValue(-(rateLoss + weight * tail.computeShortfall(changes[series])), instrument);
        }
    }

    static void addScaled(double[] sums, double weight, double[] values) {
        for (int s = 0; s < sums.length; s++) {
            sums[s] += weight * values[s];
        }
    }

    private void setWords(int index) {
        Instrument instrument = instruments.getInstrument(index);
        words[index * WORD_COUNT + QUANTITY_WORD] = unitValues.getQuantityWord(index);
        words[index * WORD_COUNT + CASH_WORD] = unitValues.getCashWord(index);
        lacksRate[index] = !prices.hasRate(instrument) || currencies.findMissingReason(index) != null;
        if (!lacksRate[index] && prices.hasMark(instrument) && scenarios.hasSeries(index)) {
            try {
                double factor = getScenarios(index).factor()
                        * prices.getQuantityUnit(instrument).doubleValue();
                words[index * WORD_COUNT + FACTOR_WORD] = Double.doubleToRawLongBits(factor);
                setSeriesIndex(index, 1 + scenarios.getSeriesIndex(index));
            } catch (MissingDataException e) {
                // It keeps the series of zeros, and MissingInputs states the cause if it is held.
            }
        }
    }

    private void setSeriesIndex(int instrument, int seriesIndex) {
        words[instrument * WORD_COUNT + SERIES_WORD] =
                (long) scenarios.getSeriesIndex(instrument) << Integer.SIZE | seriesIndex;
    }

    /** Gives the instruments whose exchange rate moves one series for each pair of a price series and a currency. */
    private void addConvertedSeries(List<Series> series) {
        Map<Long, Integer> indexesByPair = new HashMap<>();
        long currencyCount = instruments.listCurrencies().size();
        for (int instrument = 0; instrument < instruments.getCount(); instrument++) {
            Series rateReturns = currencies.findRateReturns(instrument);
            int index = getSeriesIndex(instrument);
            if (rateReturns != null && index != ZERO_SERIES) {
                int converted = indexesByPair.computeIfAbsent(
                        index * currencyCount + instruments.getCurrencyIndex(instrument), pair -> {
                            series.add(series.get(index).applyRateReturns(rateReturns));
                            return series.size() - 1;
                        });
                setSeriesIndex(instrument, converted);
            }
        }
    }
}
