package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MarketData.SeriesKey;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scenarios of one cut: one per day on which an instrument that it holds has a price. Thread-safe. */
public final class ScenarioSet {
    private final MarketData marketData;
    private final ColumnResolver resolver;
    private final ScenarioDates dates;
    private final Map<SeriesKey, Series> seriesCache;

    /** Throws {@link MissingDataException} if an override names none of {@code instruments}. */
    public ScenarioSet(
            MarketData marketData,
            List<Instrument> instruments,
            IntPredicate isHeldByIndex,
            SplitHistory splits,
            RetiredInstruments retired,
            LocalDate lastDate) {
        this.marketData = marketData;
        resolver = new ColumnResolver(marketData, instruments, splits, retired);
        dates = marketData.selectDates(
                IntStream.range(0, instruments.size())
                        .parallel()
                        .filter(isHeldByIndex)
                        .map(index -> findPriceColumn(instruments.get(index)))
                        .filter(column -> column >= 0)
                        .toArray(),
                lastDate);
        seriesCache = marketData.getSeriesCache(dates);
    }

    /** Returns the IDs and symbols in the market data whose instruments are retired. */
    public List<String> getRetiredOverrides() {
        return resolver.getRetiredOverrides();
    }

    /** Returns the date on which each scenario ends, in ascending order. */
    public List<LocalDate> getDates() {
        return dates.endDates();
    }

    /** Returns the scenarios of {@code instrument}, or throws {@link MissingDataException}. */
    public InstrumentScenarios getScenarios(Instrument instrument, BigDecimal mark) {
        SeriesKey key = resolver.resolveSeries(instrument);
        if (key.method() == Method.RELATIVE && mark.signum() < 0) {
            throw new MissingDataException(
                    "mark " + mark.toPlainString() + " is negative and needs price_change absolute in --model");
        }
        BigDecimal factor = switch (key.method()) {
            case RELATIVE -> instrument.multiplier().multiply(mark);
            case ABSOLUTE -> instrument.multiplier();
            case SUPPLIED -> BigDecimal.ONE;
        };
        return new InstrumentScenarios(
                key.method(),
                key.method() == Method.SUPPLIED ? "" : key.model().proxy(),
                factor.doubleValue(),
                seriesCache.computeIfAbsent(key, this::computeSeries));
    }

    /**
     * Returns the relative changes of the rate from {@code currency} to {@code reportCurrency}, or null if the rate is
     * fixed. Throws {@link MissingDataException} if it has no history.
     */
    public @Nullable Series findRateReturns(
            String currency, String reportCurrency, Set<String> constantRateCurrencies) {
        String from = ExchangeRateHistory.toMajorUnit(currency);
        String to = ExchangeRateHistory.toMajorUnit(reportCurrency);
        if (from.equals(to)
                || constantRateCurrencies.stream()
                        .map(ExchangeRateHistory::toMajorUnit)
                        .anyMatch(from::equals)) {
            return null;
        }
        return new Series(ExchangeRateHistory.computeReturns(marketData.prices, dates, from, to));
    }

    /** Returns -1 if there is none; {@link #getScenarios} then states the cause. */
    private int findPriceColumn(Instrument instrument) {
        try {
            SeriesKey key = resolver.resolveSeries(instrument);
            return key.method() == Method.SUPPLIED ? -1 : key.columnIndex();
        } catch (MissingDataException e) {
            return -1;
        }
    }

    private Series computeSeries(SeriesKey key) {
        if (!key.splits().isKnown() && !Objects.equals(key.model().splitAdjusted(), true)) {
            throw new MissingDataException(
                    "no list of splits covers it; pass --splits FILE, or for a cut without its splits file --config or --no-splits");
        }
        if (key.method() == Method.SUPPLIED) {
            return readSuppliedProfits(Objects.requireNonNull(marketData.scenarioProfits), key);
        }
        PriceSteps steps = new PriceSteps(marketData.prices, key.columnIndex(), dates);
        steps.convertUnits(key.splits().entries(), key.model());
        steps.convertPossibleSplits(key.possibleSplits(), key.model());
        return key.method() == Method.ABSOLUTE
                ? convertToCutUnits(steps.computeDifferences(), key)
                : new Series(steps.computeReturns());
    }

    /** Converts amounts per unit after every split to amounts per unit of the cut's quantities. */
    private static Series convertToCutUnits(double[] values, SeriesKey key) {
        for (SplitHistory.Entry split : key.splits().entries()) {
            if (!split.isApplied()) {
                Arrays.setAll(values, s -> values[s] * split.getRatio());
            }
        }
        return new Series(values);
    }

    /** A pricer values the unit of the day on which it runs, which is unknown if a split follows the last scenario. */
    private Series readSuppliedProfits(DateTable profits, SeriesKey key) {
        double[] values = profits.getValues(key.columnIndex(), getDates());
        Boolean adjusted = key.model().splitAdjusted();
        for (SplitHistory.Entry split : key.splits().entries()) {
            if (split.exDate().isAfter(getDates().get(values.length - 1))) {
                if (adjusted == null) {
                    throw PriceSteps.createAmbiguityError(profits, split);
                }
                double ratio = adjusted ? 1 : split.getRatio();
                Arrays.setAll(values, s -> values[s] / ratio);
            }
        }
        return convertToCutUnits(values, key);
    }
}
