package io.ruthven.risk.report;

import java.math.BigDecimal;

/** The worst scenarios of one profit vector. Losses are positive. */
final class LossTail {
    /** The tail size k = n x (1 - confidence), computed in decimal: in binary, 1000 x (1 - 0.9) is below 100. */
    record Size(int wholeCount, double fraction) {
        static Size of(int scenarioCount, BigDecimal confidence) {
            BigDecimal size = BigDecimal.ONE.subtract(confidence).multiply(BigDecimal.valueOf(scenarioCount));
            return new Size(size.intValue(), size.remainder(BigDecimal.ONE).doubleValue());
        }
    }

    /** Above this many candidates, insertion is faster than comparing each pair. */
    private static final int MAX_RANKED_COUNT = 24;

    private final Size varSize;
    private final Size shortfallSize;
    private final LowestValues worst;

    // The scratch memory of the seeded selection.
    private int[] candidates = {};
    private final double[] candidateProfits = new double[MAX_RANKED_COUNT];
    private final int[] ranks = new int[MAX_RANKED_COUNT];

    LossTail(Size varSize, Size shortfallSize) {
        this.varSize = varSize;
        this.shortfallSize = shortfallSize;
        worst = new LowestValues(Math.max(varSize.wholeCount(), shortfallSize.wholeCount()) + 1);
    }

    static LossTail forSettings(RiskSettings settings, int scenarioCount) {
        return new LossTail(
                Size.of(scenarioCount, settings.confidence()), Size.of(scenarioCount, settings.shortfallConfidence()));
    }

    static LossTail forProfits(RiskSettings settings, double[] profits) {
        LossTail tail = forSettings(settings, profits.length);
        tail.selectWorst(profits);
        return tail;
    }

    /** Makes this the tail of {@code profits}. */
    void selectWorst(double[] profits) {
        worst.clear();
        for (int scenario = 0; scenario < profits.length; scenario++) {
            worst.offerValue(profits[scenario], scenario);
        }
    }

    /**
     * Does the same, with few unpredictable branches. {@code seeds} has {@link #getLength} distinct scenarios from
     * {@code seedOffset} on, of which the highest profit is therefore a bound on the tail.
     */
    void selectWorst(double[] profits, int[] seeds, int seedOffset) {
        double bound = profits[seeds[seedOffset]];
        for (int offset = 1; offset < getLength(); offset++) {
            bound = Math.max(bound, profits[seeds[seedOffset + offset]]);
        }
        if (candidates.length <= profits.length) {
            candidates = new int[profits.length + 1];
        }
        int[] indexes = candidates;
        int count = 0;
        for (int scenario = 0; scenario < profits.length; scenario++) {
            indexes[count] = scenario;
            count += 1 - isLess(bound, profits[scenario]);
        }
        if (count < getLength() || !Double.isFinite(bound)) {
            selectWorst(profits);
        } else if (count <= MAX_RANKED_COUNT) {
            rankCandidates(profits, count);
        } else {
            worst.clear();
            for (int candidate = 0; candidate < count; candidate++) {
                worst.offerValue(profits[indexes[candidate]], indexes[candidate]);
            }
        }
    }

    int getLength() {
        return worst.getCapacity();
    }

    private void rankCandidates(double[] profits, int count) {
        for (int later = 0; later < count; later++) {
            double profit = profits[candidates[later]];
            int rank = later;
            for (int earlier = 0; earlier < later; earlier++) {
                int precedes = isLess(profit, candidateProfits[earlier]);
                ranks[earlier] += precedes;
                rank -= precedes;
            }
            candidateProfits[later] = profit;
            ranks[later] = rank;
        }
        worst.setRanked(candidateProfits, candidates, ranks, count);
    }

    /** Returns 1 or 0. The difference of two finite values is zero only if they are equal, and a sum is never -0.0. */
    private static int isLess(double first, double second) {
        return (int) (Double.doubleToRawLongBits(first - second) >>> 63);
    }

    /** Returns the (floor(k) + 1)-th worst loss. Subtracting from zero, unlike negating, never yields -0.0. */
    double getValueAtRisk() {
        return 0.0 - worst.getValue(varSize.wholeCount());
    }

    /**
     * Returns the mean loss of {@code profits} over this tail's worst k scenarios, the last weighted by the fraction of
     * k. For the tail's own vector that is the expected shortfall; for a summand of it, the summand's contribution.
     */
    double computeShortfall(double[] profits) {
        double sum = shortfallSize.fraction() * profits[worst.getIndex(shortfallSize.wholeCount())];
        for (int rank = 0; rank < shortfallSize.wholeCount(); rank++) {
            sum += profits[worst.getIndex(rank)];
        }
        return 0.0 - sum / (shortfallSize.wholeCount() + shortfallSize.fraction());
    }
}
