package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.MarketData.SeriesKey;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The scenarios of one cut: one per day on which an instrument that it holds has a price. Thread-safe. */
public final class ScenarioSet {
    /** A mark that is further than this fraction from a column's prices is not a price of that column. */
    private static final double MAX_RELATED_MARK_DISTANCE = 0.2;

    /** The relative difference between two vendors' closes, which is below that of a stock dividend. */
    private static final double CLOSE_TOLERANCE = 0.002;

    /** The relative price change of the smallest usual stock dividend. */
    private static final double MIN_SPLIT_JUMP = 0.01;

    private final MarketData marketData;
    private final ColumnResolver resolver;
    private final CutDates cutDates;
    private final boolean areLaterSplitsKnown;
    private final boolean areLaterBookingsKnown;
    private final Map<Integer, List<SplitHistory.Entry>> laterSplitsByColumn = new HashMap<>();
    private final ScenarioDates dates;
    private final Map<SeriesKey, Series> seriesCache;

    /** An open position that has a price column. */
    private record Holding(SeriesKey key, double mark) {}

    /**
     * Throws {@link MissingDataException} if an override names none of {@code instruments}.
     *
     * @param marks returns NaN for an instrument without a mark
     */
    public ScenarioSet(
            MarketData marketData,
            List<Instrument> instruments,
            IntPredicate isHeldByIndex,
            ToDoubleFunction<Instrument> marks,
            SplitHistory splits,
            RetiredInstruments retired,
            CutDates cutDates) {
        this.marketData = marketData;
        this.cutDates = cutDates;
        areLaterSplitsKnown = splits.coversLaterPrices();
        areLaterBookingsKnown = splits.bookedAfterCut() != null;
        resolver = new ColumnResolver(marketData, instruments, splits, retired);
        Map<Integer, List<SplitHistory.Entry>> laterSplits =
                Objects.requireNonNullElse(splits.bookedAfterCut(), List.<SplitHistory.Entry>of()).stream()
                        .collect(Collectors.groupingBy(SplitHistory.Entry::instrumentId));
        for (Instrument instrument : instruments) {
            attributeLaterSplits(instrument, laterSplits.getOrDefault(instrument.id(), List.of()));
        }
        List<Holding> holdings = IntStream.range(0, instruments.size())
                .parallel()
                .filter(isHeldByIndex)
                .mapToObj(instruments::get)
                .flatMap(instrument ->
                        findPriceSeries(instrument)
                                .map(key -> new Holding(key, marks.applyAsDouble(instrument)))
                                .stream())
                .toList();
        int[] heldColumns = holdings.stream()
                .mapToInt(holding -> holding.key().columnIndex())
                .toArray();
        ScenarioDates candidates = marketData.selectDates(heldColumns, cutDates.findLastPriceDate());
        dates = !candidates.getLastDate().isBefore(cutDates.utcDate()) && precedesLastClose(holdings, candidates)
                ? marketData.selectDates(heldColumns, candidates.getLastDate().minusDays(1))
                : candidates;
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
        Series series = seriesCache.computeIfAbsent(key, this::computeSeries);

        if (key.method() == Method.ABSOLUTE && Objects.equals(key.model().splitAdjusted(), true)) {
            requireAdjustedForNewSplits(key, mark);
        }
        if (key.method() == Method.ABSOLUTE && !Objects.equals(key.model().splitAdjusted(), false)) {
            requireCutUnits(key, mark, instrument.multiplier().compareTo(BigDecimal.ONE) == 0);
        }
        if (key.method() != Method.SUPPLIED && !Objects.equals(key.model().splitAdjusted(), true)) {
            if (!areSplitsListed(key)) {
                requireNoJumpAfterMark(new Holding(key, mark.doubleValue()));
            }
            requireNoLaterSplitInScenarios(key);
        }
        BigDecimal factor = switch (key.method()) {
            case RELATIVE -> instrument.multiplier().multiply(mark);
            case ABSOLUTE -> instrument.multiplier();
            case SUPPLIED -> BigDecimal.ONE;
        };
        return new InstrumentScenarios(
                key.method(), key.method() == Method.SUPPLIED ? "" : key.model().proxy(), factor.doubleValue(), series);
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

    /** A column that is named after another instrument has only that one's splits. */
    private void attributeLaterSplits(Instrument instrument, List<SplitHistory.Entry> splits) {
        if (!splits.isEmpty()) {
            findPriceSeries(instrument)
                    .filter(key -> key.model().proxy().equalsIgnoreCase(instrument.symbol())
                            || key.model().proxy().isEmpty()
                            || !resolver.isSymbol(key.model().proxy()))
                    .ifPresent(key -> laterSplitsByColumn
                            .computeIfAbsent(key.columnIndex(), column -> new ArrayList<>())
                            .addAll(splits));
        }
    }

    /** Returns whether the list of splits is stated to be complete, and the cluster has no other for the column of {@code key}. */
    private boolean areSplitsListed(SeriesKey key) {
        return areLaterSplitsKnown && !laterSplitsByColumn.containsKey(key.columnIndex());
    }

    /** If there is none, {@link #getScenarios} states the cause. */
    private Optional<SeriesKey> findPriceSeries(Instrument instrument) {
        try {
            return Optional.of(resolver.resolveSeries(instrument)).filter(key -> key.method() != Method.SUPPLIED);
        } catch (MissingDataException e) {
            return Optional.empty();
        }
    }

    /** Returns whether the marks are closer to the start of the last scenario than to its end, as in a night session. */
    private boolean precedesLastClose(List<Holding> holdings, ScenarioDates candidates) {
        return holdings.stream()
                        .filter(holding -> isComparable(holding, candidates))
                        .mapToDouble(holding -> computeMarkDistance(holding, candidates.getLastDate())
                                - computeMarkDistance(holding, candidates.getPreviousDate()))
                        .sum()
                > 0;
    }

    /**
     * Returns whether a holding's mark is a price of its column in the last scenario. A proxy is another instrument's column,
     * unless it has a vendor's name and exactly that mark.
     */
    private boolean isComparable(Holding holding, ScenarioDates candidates) {
        String proxy = holding.key().model().proxy();
        double distance = Math.min(
                computeMarkDistance(holding, candidates.getPreviousDate()),
                computeMarkDistance(holding, candidates.getLastDate()));
        return (proxy.isEmpty() ? distance < MAX_RELATED_MARK_DISTANCE : distance == 0 && !resolver.isSymbol(proxy))
                && holding.key().splits().entries().stream()
                        .noneMatch(split -> split.exDate().isAfter(candidates.getPreviousDate()));
    }

    /** The other marks may be those of the cut date's close, while this one precedes a jump that a split could explain. */
    private void requireNoJumpAfterMark(Holding holding) {
        if (!dates.getLastDate().isBefore(cutDates.utcDate())
                && isComparable(holding, dates)
                && precedesJump(holding)) {
            throw marketData.prices.createError(
                    "the mark precedes the price of " + dates.getLastDate()
                            + ", which may follow a split that the cut lacks; load a current mark, list all splits in --splits, or state split_adjusted yes in --model");
        }
    }

    /** Without the cluster's later splits, a small jump counts if it starts at the mark and exceeds every other daily change. */
    private boolean precedesJump(Holding holding) {
        double distance = computeMarkDistance(holding, dates.getLastDate());
        return distance >= MAX_RELATED_MARK_DISTANCE
                || (!areLaterBookingsKnown
                        && distance >= MIN_SPLIT_JUMP
                        && computeMarkDistance(holding, dates.getPreviousDate()) <= CLOSE_TOLERANCE
                        && distance > readSteps(holding.key()).computeMaxEarlierReturn());
    }

    private void requireNoLaterSplitInScenarios(SeriesKey key) {
        for (SplitHistory.Entry split : laterSplitsByColumn.getOrDefault(key.columnIndex(), List.of())) {
            if (readSteps(key).mayContainSplit(split)) {
                throw marketData.prices.createError(
                        "the prices may follow " + split.describeSplit()
                                + ", which was booked after the cut; list it in --splits with cut_status later, or state split_adjusted yes in --model");
            }
        }
    }

    private double computeMarkDistance(Holding holding, LocalDate date) {
        return Math.abs(marketData.prices.findValue(holding.key().columnIndex(), date) / holding.mark() - 1);
    }

    /**
     * A price file that is newer than the cut may be adjusted for a split that the cut lacks, which scales its differences.
     * Only the mark can exclude that: it must be one of the last two closes or, if the file ends on the cut's date, within a daily move of them.
     * A list of splits that is stated to be complete is doubted only for a large difference, and so is a file that ends earlier
     * if {@code isShare} and nothing is known of later splits: a derivative's mark can be that far from its last close.
     */
    private void requireCutUnits(SeriesKey key, BigDecimal mark, boolean isShare) {
        boolean needsClose = laterSplitsByColumn.containsKey(key.columnIndex())
                || (!areLaterSplitsKnown && marketData.prices.hasRowAfter(cutDates.findCurrentDate()));
        LocalDate lastTradeDate =
                Objects.requireNonNullElse(cutDates.openDates().floor(cutDates.utcDate()), cutDates.utcDate());
        boolean endsEarlier = !needsClose && !marketData.prices.hasRowAfter(lastTradeDate.minusDays(1));
        if ((!needsClose && !key.model().proxy().isEmpty())
                || (endsEarlier
                        && (areLaterBookingsKnown || !isShare || mark.signum() <= 0 || computeLaterRatio(key) != 1))) {
            return;
        }
        PriceSteps steps = readSteps(key);
        double convertedMark = mark.doubleValue() / computeLaterRatio(key);
        if (steps.computeDistanceToLastStep(convertedMark)
                > (areSplitsListed(key) || endsEarlier ? MAX_RELATED_MARK_DISTANCE : CLOSE_TOLERANCE)
                                * Math.abs(convertedMark)
                        + (needsClose ? 0 : steps.computeMaxDifference())) {
            throw marketData.prices.createError(
                    "the price of " + dates.getLastDate() + " differs from the mark " + mark.toPlainString()
                            + ", so the history may be adjusted for a split after the cut; state split_adjusted no in --model, or list all splits in --splits, with a column cut_status that is later for any after the cut");
        }
    }

    /** A vendor adjusts its history only on the ex-date, so {@code split_adjusted} yes may not hold yet for a later split. */
    private void requireAdjustedForNewSplits(SeriesKey key, BigDecimal mark) {
        double adjustedMark = mark.doubleValue() / computeLaterRatio(key);
        double adjustedDistance = computeMarkDistance(new Holding(key, adjustedMark), dates.getLastDate());
        for (SplitHistory.Entry split : key.splits().entries()) {
            if (!marketData.prices.hasRowAfter(split.exDate().minusDays(1))
                    && computeMarkDistance(new Holding(key, adjustedMark * split.getRatio()), dates.getLastDate())
                            < Math.min(adjustedDistance, MAX_RELATED_MARK_DISTANCE)) {
                throw marketData.prices.createError("the mark " + mark.toPlainString() + " shows that the price of "
                        + dates.getLastDate() + " is not adjusted for " + split.describeSplit()
                        + " yet; adjust the prices, or state split_adjusted no in --model");
            }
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
        PriceSteps steps = readSteps(key);
        return key.method() == Method.ABSOLUTE
                ? convertToCutUnits(steps.computeDifferences(), key)
                : new Series(steps.computeReturns());
    }

    private PriceSteps readSteps(SeriesKey key) {
        PriceSteps steps = new PriceSteps(marketData.prices, key.columnIndex(), dates);
        steps.convertUnits(key.splits().entries(), key.model());
        steps.convertPossibleSplits(key.possibleSplits(), key.model());
        return steps;
    }

    /** Converts amounts per unit after every split to amounts per unit of the cut's quantities. */
    private static Series convertToCutUnits(double[] values, SeriesKey key) {
        double ratio = computeLaterRatio(key);
        Arrays.setAll(values, s -> values[s] * ratio);
        return new Series(values);
    }

    /** Returns the combined ratio of the listed splits that the cut's quantities lack. */
    private static double computeLaterRatio(SeriesKey key) {
        return key.splits().entries().stream()
                .filter(split -> !split.isApplied())
                .mapToDouble(SplitHistory.Entry::getRatio)
                .reduce(1, (product, ratio) -> product * ratio);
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
