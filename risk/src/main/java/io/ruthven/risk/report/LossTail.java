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

    private final Size varSize;
    private final Size shortfallSize;
    private final LowestValues worst;

    LossTail(Size varSize, Size shortfallSize) {
        this.varSize = varSize;
        this.shortfallSize = shortfallSize;
        worst = new LowestValues(Math.max(varSize.wholeCount(), shortfallSize.wholeCount()) + 1);
    }

    static LossTail forSettings(RiskSettings settings, int scenarioCount) {
        return new LossTail(
                Size.of(scenarioCount, settings.confidence()), Size.of(scenarioCount, settings.shortfallConfidence()));
    }

    /** Makes this the tail of {@code profits}. */
    void selectWorst(double[] profits) {
        worst.clear();
        for (int scenario = 0; scenario < profits.length; scenario++) {
            worst.offerValue(profits[scenario], scenario);
        }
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
