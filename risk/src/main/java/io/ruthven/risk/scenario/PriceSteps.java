package io.ruthven.risk.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One column's prices at the start and at the end of each scenario. Methods throw {@link MissingDataException}. */
final class PriceSteps {
    /** Just below that of a 3-for-2 split, which no real move on the ex-date is expected to cancel. */
    private static final double MIN_IMPLAUSIBLE_LOG_RETURN = 0.4;

    private final DateTable prices;
    private final ScenarioDates dates;
    private final double[] starts;
    private final double[] ends;

    PriceSteps(DateTable prices, int columnIndex, ScenarioDates dates) {
        this.prices = prices;
        this.dates = dates;
        starts = prices.getValues(columnIndex, dates.startDates());
        ends = prices.getValues(columnIndex, dates.endDates());
    }

    double[] computeDifferences() {
        return IntStream.range(0, ends.length)
                .mapToDouble(s -> ends[s] - starts[s])
                .toArray();
    }

    double computeMaxDifference() {
        return Arrays.stream(computeDifferences()).map(Math::abs).max().orElse(0);
    }

    /** Returns the largest absolute return before the last scenario. */
    double computeMaxEarlierReturn() {
        return IntStream.range(0, ends.length - 1)
                .mapToDouble(s -> Math.abs(ends[s] / starts[s] - 1))
                .max()
                .orElse(0);
    }

    /** Returns whether a scenario crosses the ex-date, and is not evidently adjusted for {@code split}. */
    boolean mayContainSplit(SplitHistory.Entry split) {
        return findStep(split) >= 0 && !inferAdjusted(split, List.of(split)).orElse(false);
    }

    /** Returns the distance of {@code price} from the nearer of the last scenario's two prices. */
    double computeDistanceToLastStep(double price) {
        return Math.min(Math.abs(price - starts[ends.length - 1]), Math.abs(price - ends[ends.length - 1]));
    }

    double[] computeReturns() {
        double[] returns = new double[ends.length];
        for (int s = 0; s < returns.length; s++) {
            if (starts[s] <= 0 || ends[s] <= 0) {
                throw prices.createError(
                        "the price of " + (starts[s] > 0 ? dates.endDates() : dates.startDates()).get(s)
                                + " is not positive and needs price_change absolute in --model");
            }
            returns[s] = ends[s] / starts[s] - 1;
        }
        return returns;
    }

    /**
     * Converts the prices before each ex-date to the units after it, unless the vendor has done so. A history may be
     * adjusted for only some of several splits, so {@code split_adjusted} no exempts a large one that the prices lack.
     */
    void convertUnits(List<SplitHistory.Entry> splits, InstrumentModel model) {
        // A return has no unit, so only a step across the ex-date depends on the split.
        List<SplitHistory.Entry> relevantSplits = splits.stream()
                .filter(split ->
                        model.absolute() ? dates.startDates().get(0).isBefore(split.exDate()) : findStep(split) >= 0)
                .toList();
        for (SplitHistory.Entry split : relevantSplits) {
            Boolean stated = model.splitAdjusted();
            boolean isAdjusted = stated == null
                    ? inferAdjusted(split, splits).orElseThrow(() -> createAmbiguityError(prices, split))
                    : stated
                            || (relevantSplits.size() > 1
                                    && Math.abs(Math.log(split.getRatio())) >= MIN_IMPLAUSIBLE_LOG_RETURN
                                    && inferAdjusted(split, splits).orElse(false));
            if (!isAdjusted) {
                convertSplit(split);
            }
        }
    }

    /**
     * Converts, if the model says so, the {@code splits} of unknown columns that these prices show as a jump. One that is
     * too small to show is ruled out only by a retired symbol that is known and no part of the proxy's name.
     */
    void convertPossibleSplits(SplitHistory splits, InstrumentModel model) {
        for (SplitHistory.Entry split : splits.entries()) {
            if (findStep(split) < 0 || Objects.equals(model.splitAdjusted(), true)) {
                continue;
            }
            Optional<Boolean> isAdjusted = inferAdjusted(split, splits.entries());
            String symbol = splits.retiredSymbols().getOrDefault(split.instrumentId(), "");
            String problem = "the proxy " + model.proxy() + " may have " + split.describeSplit()
                    + " of the retired instrument " + split.instrumentId();
            if (isAdjusted.isEmpty()
                    && model.proxy().toUpperCase(Locale.ROOT).contains(symbol.toUpperCase(Locale.ROOT))) {
                throw prices.createError(problem
                        + "; add a row with that instrument_id to --model, whose proxy is the name of its column");
            }
            if (!isAdjusted.orElse(true)) {
                if (model.splitAdjusted() == null) {
                    throw prices.createError(problem + "; state split_adjusted in --model");
                }
                convertSplit(split);
            }
        }
    }

    private void convertSplit(SplitHistory.Entry split) {
        for (int s = 0; s < ends.length; s++) {
            starts[s] /= dates.startDates().get(s).isBefore(split.exDate()) ? split.getRatio() : 1;
            ends[s] /= dates.endDates().get(s).isBefore(split.exDate()) ? split.getRatio() : 1;
        }
    }

    /** Accepts one reading of the ex-date's price only if the other implies a move beyond any other day's. */
    private Optional<Boolean> inferAdjusted(SplitHistory.Entry split, List<SplitHistory.Entry> splits) {
        int step = findStep(split);
        if (step < 0) {
            return Optional.empty();
        }
        Set<Integer> splitSteps = splits.stream().map(this::findStep).collect(Collectors.toSet());
        double largestOtherMove = IntStream.range(0, ends.length)
                .filter(s -> !splitSteps.contains(s))
                .mapToDouble(s -> Math.abs(computeLogReturn(s)))
                .max()
                .orElse(0);
        double moveIfAdjusted = Math.abs(computeLogReturn(step));
        double moveIfUnadjusted = Math.abs(computeLogReturn(step) + Math.log(split.getRatio()));
        return Math.max(moveIfAdjusted, moveIfUnadjusted)
                        > Math.max(largestOtherMove, 2 * Math.min(moveIfAdjusted, moveIfUnadjusted))
                ? Optional.of(moveIfAdjusted < moveIfUnadjusted)
                : Optional.empty();
    }

    static MissingDataException createAmbiguityError(DateTable table, SplitHistory.Entry split) {
        return table.createError("the values do not show whether they are adjusted for " + split.describeSplit()
                + "; state split_adjusted in --model");
    }

    private double computeLogReturn(int step) {
        return Math.log(ends[step] / starts[step]);
    }

    /** Returns the scenario that starts before the ex-date and does not end before it, or -1. */
    private int findStep(SplitHistory.Entry split) {
        return IntStream.range(0, ends.length)
                .filter(s -> dates.startDates().get(s).isBefore(split.exDate())
                        && !dates.endDates().get(s).isBefore(split.exDate()))
                .findFirst()
                .orElse(-1);
    }
}
