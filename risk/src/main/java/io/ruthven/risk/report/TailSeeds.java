package io.ruthven.risk.report;

import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import io.ruthven.risk.scenario.ScenarioSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The worst scenarios of a long and of a short position in each series. An account's profits in those of its riskiest row
 * bound its own tail tightly, so that {@link LossTail} sorts few candidates. They change no figure. Immutable.
 */
final class TailSeeds {
    /** A longer tail is selected without seeds, because the sort of its candidates is quadratic. */
    private static final int MAX_TAIL_LENGTH = 32;

    /** Zero if there are no seeds. */
    final int tailLength;

    final int[] scenarioIndexes;

    TailSeeds(ScenarioSet scenarios, RiskSettings settings) {
        int scenarioCount = scenarios.getDates().size();
        int length = LossTail.forSettings(settings, scenarioCount).getLength();
        tailLength = length <= MAX_TAIL_LENGTH ? length : 0;
        List<@Nullable Series> series = scenarios.listSeries();
        scenarioIndexes = new int[Math.multiplyExact(2 * series.size(), tailLength)];
        ParallelLoop.forEachIndex(
                tailLength == 0 ? 0 : series.size(), () -> new LowestValues(length), (worst, index) -> {
                    Series known = series.get(index);
                    for (int sign = 1; known != null && sign >= -1; sign -= 2) {
                        worst.clear();
                        for (int scenario = 0; scenario < scenarioCount; scenario++) {
                            worst.offerValue(sign * known.values()[scenario], scenario);
                        }
                        for (int rank = 0; rank < worst.getCount(); rank++) {
                            scenarioIndexes[getOffset(index, sign) + rank] = worst.getIndex(rank);
                        }
                    }
                });
    }

    /** Returns where the scenarios of a position with {@code weight} in a series of the {@link ScenarioSet} start. */
    int getOffset(int seriesIndex, double weight) {
        return (2 * seriesIndex + (int) (Double.doubleToRawLongBits(weight) >>> 63)) * tailLength;
    }
}
