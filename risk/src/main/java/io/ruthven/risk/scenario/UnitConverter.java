package io.ruthven.risk.scenario;

import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;

/**
 * Converts amounts per unit between the units of two dates.
 *
 * @param splits those of one instrument
 */
record UnitConverter(List<SplitHistory.Entry> splits) {
    /**
     * Returns the factor that converts an amount of {@code date} to the units of the cut's quantities. {@code isAdjusted}
     * says whether the amount already reflects a split whose ex-date is after {@code date}.
     */
    double computeFactor(LocalDate date, Predicate<SplitHistory.Entry> isAdjusted) {
        double factor = 1;
        for (SplitHistory.Entry split : splits) {
            boolean isInAmount = !split.exDate().isAfter(date) || isAdjusted.test(split);
            if (isInAmount != split.isApplied()) {
                factor = isInAmount ? factor * split.getRatio() : factor / split.getRatio();
            }
        }
        return factor;
    }
}
