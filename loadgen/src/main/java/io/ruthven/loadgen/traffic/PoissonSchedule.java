package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.measure.Interval;
import java.util.SplittableRandom;

/** The arrival times of a Poisson process. They never depend on when earlier requests were sent or answered. */
public final class PoissonSchedule {
    private final SplittableRandom random;
    private final long startNs;
    private final double meanGapNs;
    private final Traffic traffic;
    private Traffic.Phase phase;
    private double elapsedNs;
    private Interval burst = new Interval(0, 0);
    private double burstFactor = 1;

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

    /** Multiplies the rate by {@code factor} during {@code interval}. The next arrival keeps its time. */
    void setBurst(Interval interval, double factor) {
        burst = interval;
        burstFactor = factor;
        phase = findPhase(getArrivalNs());
    }

    private Traffic.Phase findPhase(long timeNs) {
        Traffic.Phase base = traffic.findPhase(timeNs);
        if (burstFactor == 1 || timeNs >= burst.endNs()) {
            return base;
        }
        return timeNs < burst.startNs()
                ? new Traffic.Phase(Math.min(base.endNs(), burst.startNs()), base.factor())
                : new Traffic.Phase(Math.min(base.endNs(), burst.endNs()), base.factor() * burstFactor);
    }

    public void advanceArrival() {
        double gapAtMeanRateNs = meanGapNs * random.nextExponential();
        while (elapsedNs + gapAtMeanRateNs / phase.factor() > (double) (phase.endNs() - startNs)) {
            double phaseEndNs = (double) (phase.endNs() - startNs);
            gapAtMeanRateNs -= (phaseEndNs - elapsedNs) * phase.factor();
            elapsedNs = phaseEndNs;
            phase = findPhase(phase.endNs());
        }
        elapsedNs += gapAtMeanRateNs / phase.factor();
    }
}
