package io.ruthven.cli.load;

import java.util.concurrent.locks.LockSupport;

/** Spaces rows evenly in time. After a stall it catches up by a bounded burst. */
final class RateLimiter {
    private static final long MAX_BURST_NS = 100_000_000;

    private final double intervalNs;
    private final long startNs = System.nanoTime();
    private double nextOffsetNs;

    /** An infinite {@code rowsPerSecond} never waits. */
    RateLimiter(double rowsPerSecond) {
        intervalNs = 1e9 / rowsPerSecond;
    }

    void acquirePermits(int rowCount) {
        if (intervalNs == 0) {
            return;
        }
        long elapsedNs = System.nanoTime() - startNs;
        while (elapsedNs < nextOffsetNs) {
            LockSupport.parkNanos((long) (nextOffsetNs - elapsedNs));
            elapsedNs = System.nanoTime() - startNs;
        }
        nextOffsetNs = Math.max(nextOffsetNs, (double) (elapsedNs - MAX_BURST_NS)) + rowCount * intervalNs;
    }
}
