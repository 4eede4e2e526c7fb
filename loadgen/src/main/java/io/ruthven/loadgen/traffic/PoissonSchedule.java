package io.ruthven.loadgen.traffic;

import java.util.SplittableRandom;

/** The arrival times of a Poisson process. They never depend on when earlier requests were sent or answered. */
public final class PoissonSchedule {
    private final SplittableRandom random;
    private final long startNs;
    private final double meanGapNs;
    private double elapsedNs;

    public PoissonSchedule(SplittableRandom random, long startNs, double arrivalsPerSecond) {
        this.random = random;
        this.startNs = startNs;
        meanGapNs = 1e9 / arrivalsPerSecond;
        advanceArrival();
    }

    public long getArrivalNs() {
        return startNs + (long) elapsedNs;
    }

    public void advanceArrival() {
        elapsedNs += meanGapNs * random.nextExponential();
    }
}
