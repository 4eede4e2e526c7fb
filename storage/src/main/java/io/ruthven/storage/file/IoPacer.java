package io.ruthven.storage.file;

import io.ruthven.runtime.Clock;

/** Spaces the steps of a bulk read, write or delete so that a log sync rarely queues behind one. */
@FunctionalInterface
public interface IoPacer {
    /** The size of one step, which bounds the delay of a log sync that does queue behind it. */
    int STEP_BYTES = 128 << 10;

    /** Runs steps without pauses. */
    IoPacer UNPACED = Runnable::run;

    /** Runs {@code step} and then pauses the calling thread. */
    void runStep(Runnable step);

    /** Returns a pacer that occupies the disk for {@code percent} of the time, whatever the speed of the disk. */
    static IoPacer withDutyCycle(Clock clock, int percent) {
        return step -> {
            long startNs = clock.getMonotonicNs();
            step.run();
            clock.sleepNs(computePauseNs(clock.getMonotonicNs() - startNs, percent));
        };
    }

    /** Returns the pause that makes a step of {@code stepNs} take {@code percent} of the time. */
    static long computePauseNs(long stepNs, int percent) {
        // A step that spans a process pause must not cause a multiple of that pause.
        long maxPauseNs = 20_000_000;
        return Math.min(maxPauseNs, stepNs * (100 - percent) / percent);
    }
}
