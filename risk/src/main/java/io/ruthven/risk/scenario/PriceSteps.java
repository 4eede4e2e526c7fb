package io.ruthven.risk.scenario;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One column's prices at the start and at the end of each scenario. Methods throw {@link MissingDataException}. */
final class PriceSteps {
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

    /** Converts the prices before each ex-date to the units after it, unless the vendor has done so. */
    void convertUnits(List<SplitHistory.Entry> splits, InstrumentModel model) {
        for (SplitHistory.Entry split : splits) {
            // A return has no unit, so only a step across the ex-date depends on the split.
            boolean affectsScenarios =
                    model.absolute() ? dates.startDates().get(0).isBefore(split.exDate()) : findStep(split) >= 0;
            Boolean stated = model.splitAdjusted();
            if (affectsScenarios && !(stated != null ? stated : inferAdjusted(split, splits))) {
                for (int s = 0; s < ends.length; s++) {
                    starts[s] /= dates.startDates().get(s).isBefore(split.exDate()) ? split.getRatio() : 1;
                    ends[s] /= dates.endDates().get(s).isBefore(split.exDate()) ? split.getRatio() : 1;
                }
            }
        }
    }

    /** Accepts one reading of the ex-date's price only if the other implies a move beyond any other day's. */
    private boolean inferAdjusted(SplitHistory.Entry split, List<SplitHistory.Entry> splits) {
        int step = findStep(split);
        if (step >= 0) {
            Set<Integer> splitSteps = splits.stream().map(this::findStep).collect(Collectors.toSet());
            double largestOtherMove = IntStream.range(0, ends.length)
                    .filter(s -> !splitSteps.contains(s))
                    .mapToDouble(s -> Math.abs(computeLogReturn(s)))
                    .max()
                    .orElse(0);
            double moveIfAdjusted = Math.abs(computeLogReturn(step));
            double moveIfUnadjusted = Math.abs(computeLogReturn(step) + Math.log(split.getRatio()));
            if (Math.max(moveIfAdjusted, moveIfUnadjusted)
                    > Math.max(largestOtherMove, 2 * Math.min(moveIfAdjusted, moveIfUnadjusted))) {
                return moveIfAdjusted < moveIfUnadjusted;
            }
        }
        throw createAmbiguityError(prices, split);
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
