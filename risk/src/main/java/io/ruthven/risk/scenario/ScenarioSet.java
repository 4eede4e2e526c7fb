package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MarketData.SeriesKey;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scenarios of one cut: one per day on which an instrument that it holds has a price. Thread-safe. */
public final class ScenarioSet {
    /** The relative distance of a mark from its last price that needs an explanation if a split may be unknown. */
    private static final double MAX_UNEXPLAINED_MOVE = 0.2;

    private final MarketData marketData;
    private final SeriesIndex index;
    private final CutDates cutDates;
    private final boolean areLaterSplitsKnown;

    /** The last date that is known to have the cut's units. A cut can precede its date's splits, but that date's marks cannot. */
    private final LocalDate unitsDate;

    private final @Nullable LocalDate adjustedThrough;
    private final ScenarioDates dates;

    /** By the index of a key. It is null if the market data is unusable. */
    private final @Nullable Series[] series;

    public ScenarioSet(SeriesIndex index, CutDates cutDates, ScenarioDates dates) {
        SplitHistory splits = index.splits;
        this.index = index;
        this.dates = dates;
        marketData = index.marketData;
        this.cutDates = cutDates;
        areLaterSplitsKnown = splits.hasLaterSplits();
        boolean hasCurrentMarks =
                splits.marksDate() != null && !splits.marksDate().isBefore(cutDates.utcDate());
        unitsDate = cutDates.findCurrentDate().minusDays(hasCurrentMarks ? 0 : 1);
        adjustedThrough = MarketDataFiles.LAST_ROW.equals(marketData.files.adjustedThrough())
                ? marketData.prices.getLastFileDate()
                : marketData.files.adjustedThrough();
        series = index.keys.parallelStream().map(this::findSeries).toArray(Series[]::new);
    }

    /** Returns the date on which each scenario ends, in ascending order. */
    public List<LocalDate> getDates() {
        return dates.endDates();
    }

    /** Returns the scenarios of the instrument at {@code instrumentIndex}, or throws {@link MissingDataException}. */
    public InstrumentScenarios getScenarios(int instrumentIndex, BigDecimal mark) {
        Instrument instrument = index.instruments.get(instrumentIndex);
        int keyIndex = index.keyIndexes[instrumentIndex];
        // Repeating a step that has failed throws its cause, which is too large to keep for every instrument.
        SeriesKey key = keyIndex == SeriesIndex.UNRESOLVED
                ? index.resolver.resolveSeries(instrument)
                : index.keys.get(keyIndex);
        if (key.method() == Method.RELATIVE && mark.signum() < 0) {
            throw new MissingDataException(
                    "mark " + mark.toPlainString() + " is negative and needs price_change absolute in --model");
        }
        Series known = series[keyIndex];
        Series changes = known != null ? known : computeSeries(key);

        if (key.method() != Method.SUPPLIED) {
            requireNoUnknownSplit(key, instrument, mark.doubleValue());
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
                changes);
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

    private @Nullable Series findSeries(SeriesKey key) {
        try {
            return computeSeries(key);
        } catch (MissingDataException e) {
            return null;
        }
    }

    /** Returns the distinct series; null for one whose market data is unusable. */
    public List<@Nullable Series> listSeries() {
        return Arrays.asList(series);
    }

    /** Returns false only if {@link #getScenarios} fails for any mark. */
    public boolean hasSeries(int instrumentIndex) {
        int keyIndex = index.keyIndexes[instrumentIndex];
        return keyIndex != SeriesIndex.UNRESOLVED && series[keyIndex] != null;
    }

    /** Returns the index of the series of an instrument for which {@link #getScenarios} succeeds. */
    public int getSeriesIndex(int instrumentIndex) {
        return index.keyIndexes[instrumentIndex];
    }

    /** The prices may reflect a split that followed the cut. A cluster lists only those that are booked. */
    private void requireNoUnknownSplit(SeriesKey key, Instrument instrument, double mark) {
        Boolean isStatedAdjusted = key.model().splitAdjusted();
        boolean isAbsolute = key.method() == Method.ABSOLUTE;
        boolean isStatedUnadjusted = Objects.equals(isStatedAdjusted, false);
        // A vendor adjusts the history of a share, but not that of a contract.
        boolean mayBeAdjusted = isAbsolute
                && !isStatedUnadjusted
                && adjustedThrough == null
                && instrument.multiplier().compareTo(BigDecimal.ONE) <= 0;
        boolean hasOwnPrices = key.model().proxy().isEmpty() && mark > 0;
        boolean hasLaterRows = marketData.prices.getLastFileDate().isAfter(cutDates.findCurrentDate());
        if (mayBeAdjusted
                && (!areLaterSplitsKnown
                        || (hasLaterRows && hasOwnPrices && isFarFromMark(key, dates.getLastDate(), mark)))) {
            throw marketData.prices.createError(
                    "the price differences may be adjusted for a split after the cut; pass --adjusted-through with none, last-row or a date"
                            + (areLaterSplitsKnown
                                    ? ""
                                    : ", or --config, or --splits with a column cut_status and every split after the cut"));
        }
        if (areLaterSplitsKnown || isAdjustedThroughout(key)) {
            return;
        }
        LocalDate lastAdjustedDate = isStatedAdjusted == null && adjustedThrough != null
                ? adjustedThrough
                : marketData.prices.getLastFileDate();
        String remedy =
                " a split after the cut; pass --config, or --splits with a column cut_status and every split after the cut";
        if (isAbsolute && !isStatedUnadjusted && lastAdjustedDate.isAfter(unitsDate)) {
            throw marketData.prices.createError("the price differences may be adjusted for" + remedy);
        }
        if (dates.getLastDate().isAfter(unitsDate)) {
            throw marketData.prices.createError(
                    "the price of " + dates.getLastDate() + " may be newer than the marks, and follow" + remedy);
        }
        if (!dates.getLastDate().isBefore(cutDates.utcDate())
                && hasOwnPrices
                && isFarFromMark(key, dates.getLastDate(), mark)
                && !isFarFromMark(key, dates.startDates().get(dates.getScenarioCount() - 1), mark)) {
            throw marketData.prices.createError(
                    "the price of " + dates.getLastDate() + " is far from the mark, and may reflect" + remedy);
        }
    }

    private boolean isFarFromMark(SeriesKey key, LocalDate date, double mark) {
        double factor = new UnitConverter(key.splits().entries())
                .computeFactor(date, split -> findAdjusted(key, split).orElse(false));
        return Math.abs(marketData.prices.findValue(key.columnIndex(), date) * factor / mark - 1)
                >= MAX_UNEXPLAINED_MOVE;
    }

    private Series computeSeries(SeriesKey key) {
        if (!key.splits().isKnown() && !isAdjustedThroughout(key)) {
            throw new MissingDataException(
                    "no list of splits covers it, or two lists disagree; pass --splits FILE, with the cut_status applied or later for each of its splits, or for a cut without its splits file --config or --no-splits");
        }
        if (key.method() == Method.SUPPLIED) {
            return readSuppliedProfits(Objects.requireNonNull(marketData.scenarioProfits), key);
        }
        for (SplitHistory.Entry split : key.possibleSplits().entries()) {
            if (dates.crossesDate(split.exDate()) && !findAdjusted(key, split).orElse(false)) {
                throw marketData.prices.createError(
                        "the proxy " + key.model().proxy() + " may have " + split.describeSplit()
                                + " of the retired instrument " + split.instrumentId()
                                + "; add a row with that instrument_id to --model, whose proxy is the name of its column, or state split_adjusted yes for an index");
            }
        }
        boolean isAbsolute = key.method() == Method.ABSOLUTE;
        // A return has no unit, so only a step across the ex-date depends on the split.
        UnitConverter converter = new UnitConverter(key.splits().entries().stream()
                .filter(split -> isAbsolute || dates.crossesDate(split.exDate()))
                .toList());
        double[] starts = readPrices(key, dates.startDates(), converter);
        double[] ends = readPrices(key, dates.endDates(), converter);
        return new Series(
                isAbsolute
                        ? IntStream.range(0, ends.length)
                                .mapToDouble(s -> ends[s] - starts[s])
                                .toArray()
                        : marketData.prices.computeReturns(dates, starts, ends));
    }

    /** Returns prices in the units of the cut's quantities. */
    private double[] readPrices(SeriesKey key, List<LocalDate> priceDates, UnitConverter converter) {
        double[] prices = marketData.prices.getValues(key.columnIndex(), priceDates);
        for (int s = 0; s < prices.length && !converter.splits().isEmpty(); s++) {
            prices[s] *= converter.computeFactor(
                    priceDates.get(s),
                    split -> findAdjusted(key, split)
                            .orElseThrow(() -> marketData.prices.createError(
                                    "nothing states whether the prices are adjusted for " + split.describeSplit()
                                            + "; pass --adjusted-through with none, last-row or a date")));
        }
        return prices;
    }

    /** Returns whether the prices before the ex-date are in the units after {@code split}, if the user has stated it. */
    private Optional<Boolean> findAdjusted(SeriesKey key, SplitHistory.Entry split) {
        Boolean stated = key.model().splitAdjusted();
        // A file that ends before the ex-date may have been downloaded before or after the adjustment.
        if (stated != null && (!stated || !split.exDate().isAfter(marketData.prices.getLastFileDate()))) {
            return Optional.of(stated);
        }
        return Optional.ofNullable(adjustedThrough).map(date -> !split.exDate().isAfter(date));
    }

    /** Returns whether no split can distort a return. Amounts per unit also depend on the splits that the cut has. */
    private boolean isAdjustedThroughout(SeriesKey key) {
        Boolean stated = key.model().splitAdjusted();
        return key.method() == Method.RELATIVE
                && (stated != null
                        ? stated
                        : adjustedThrough != null && !adjustedThrough.isBefore(dates.getLastDate()));
    }

    /** A pricer values the unit of the day on which it runs, which is unknown if a split follows the last scenario. */
    private Series readSuppliedProfits(DateTable profits, SeriesKey key) {
        double factor = new UnitConverter(key.splits().entries())
                .computeFactor(
                        dates.getLastDate(),
                        split -> Optional.ofNullable(key.model().splitAdjusted())
                                .orElseThrow(
                                        () -> profits.createError("nothing states whether the values are adjusted for "
                                                + split.describeSplit() + "; state split_adjusted in --model")));
        return new Series(Arrays.stream(profits.getValues(key.columnIndex(), getDates()))
                .map(value -> value * factor)
                .toArray());
    }
}
