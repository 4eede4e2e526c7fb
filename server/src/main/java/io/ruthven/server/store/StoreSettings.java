package io.ruthven.server.store;

import java.util.concurrent.TimeUnit;

/**
 * The pacing of background I/O. A percentage is the share of time in which that activity may occupy the disk.
 *
 * @param writePercent for checkpoints, history, index files and deletions
 * @param chunkBytes the size of one request of a download, a multiple of 4096
 * @param retryIntervalNs the pause after a transfer that did not obtain every file
 * @param scrubIntervalNs the pause before each scrub pass
 */
public record StoreSettings(
        int writePercent,
        int transferPercent,
        int scrubPercent,
        int chunkBytes,
        long retryIntervalNs,
        long scrubIntervalNs) {
    public static final StoreSettings DEFAULT =
            new StoreSettings(20, 60, 1, 128 << 10, TimeUnit.MILLISECONDS.toNanos(200), TimeUnit.MINUTES.toNanos(2));

    /** Causes downloads of several chunks and frequent scrubs; for tests and simulation. */
    public static final StoreSettings TINY =
            new StoreSettings(100, 100, 100, 4096, TimeUnit.MILLISECONDS.toNanos(50), TimeUnit.SECONDS.toNanos(1));

    public StoreSettings withScrubIntervalNs(long intervalNs) {
        return new StoreSettings(writePercent, transferPercent, scrubPercent, chunkBytes, retryIntervalNs, intervalNs);
    }

    public StoreSettings withTransferPercent(int percent) {
        return new StoreSettings(writePercent, percent, scrubPercent, chunkBytes, retryIntervalNs, scrubIntervalNs);
    }
}
