package io.ruthven.storage.file;

import io.ruthven.runtime.Clock;

/**
 * Occupies the disk for a percentage of the elapsed time, for one thread. Unlike {@link IoPacer#withDutyCycle}, it
 * counts all time between steps as pause, so waiting for input or waking late on a busy core costs no throughput.
 */
public final class AveragingPacer implements IoPacer {
    /** Bounds the steps that run without a pause after an idle period. */
    private static final long MAX_CREDIT_NS = 1_000_000;

    private final Clock clock;
    private final int percent;
    private long nextStepNs;

    public AveragingPacer(Clock clock, int percent) {
        this.clock = clock;
        this.percent = percent;
        nextStepNs = clock.getMonotonicNs();
    }

    @Override
    public void runStep(Runnable step) {
        long startNs = clock.getMonotonicNs();
        long creditNs = Math.max(0, Math.min(MAX_CREDIT_NS, startNs - nextStepNs));
        step.run();
        long endNs = clock.getMonotonicNs();
        long pauseNs = IoPacer.computePauseNs(endNs - startNs, percent) - creditNs;
        nextStepNs = endNs + pauseNs;
        if (pauseNs > 0) {
            clock.sleepNs(pauseNs);
        }
    }
}
