package io.ruthven.loadgen.traffic;

import java.util.SplittableRandom;

/** The arrival times of a Poisson process. They never depend on when earlier requests were sent or answered. */
public final class PoissonSchedule {
    private final SplittableRandom random;
    private final long startNs;
    private final double meanGapNs;
    private final Traffic traffic;
    private Traffic.Phase phase;
    private double elapsedNs;

    public PoissonSchedule(SplittableRandom random, long startNs, double arrivalsPerSecond, Traffic traffic) {
        this.traffic = traffic;
        phase = traffic.findPhase(startNs);
        this.random = random;
        this.startNs = startNs;
        meanGapNs = 1e9 / arrivalsPerSecond;
        advanceArrival();
    }

    public long getArrivalNs() {
        return startNs + (long) elapsedNs;
    }

    public void advanceArrival() {
        double gapAtMeanRateNs = meanGapNs * random.nextExponential();
        while (elapsedNs + gapAtMeanRateNs / phase.factor() > (double) (phase.endNs() - startNs)) {
            double phaseEndNs = (double) (phase.endNs() - startNs);
            gapAtMeanRateNs -= (phaseEndNs - elapsedNs) * phase.factor();
            elapsedNs = phaseEndNs;
            phase = traffic.findPhase(phase.endNs());
        }
        elapsedNs += gapAtMeanRateNs / phase.factor();
    }
}
