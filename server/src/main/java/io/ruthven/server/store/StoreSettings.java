package io.ruthven.server.store;

import io.ruthven.consensus.HardState;
import io.ruthven.protocol.command.Status;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pacing of background I/O. A percentage is the share of time in which that activity may occupy the disk.
 *
 * @param writePercent for checkpoints, history, index files and deletions
 * @param chunkBytes the size of one request of a download, a multiple of 4096
 * @param retryIntervalNs the pause after a transfer that did not obtain every file
 * @param scrubIntervalNs the pause before each slice of the scrub
 * @param archive where cold files move; null keeps them on every replica
 * @param unitChangeResults by instrument ID, what release 0.2.0 answered to a logged change of units
 */
public record StoreSettings(
        int writePercent,
        int transferPercent,
        int scrubPercent,
        int chunkBytes,
        long retryIntervalNs,
        long scrubIntervalNs,
        @Nullable DataDirectory archive,
        Map<Integer, Status> unitChangeResults) {
    public static final StoreSettings DEFAULT = new StoreSettings(
            20, 60, 1, 128 << 10, TimeUnit.MILLISECONDS.toNanos(200), TimeUnit.MINUTES.toNanos(2), null, Map.of());

    /** Causes downloads of several chunks and frequent scrubs; for tests and simulation. */
    public static final StoreSettings TINY = new StoreSettings(
            100, 100, 100, 4096, TimeUnit.MILLISECONDS.toNanos(50), TimeUnit.SECONDS.toNanos(1), null, Map.of());

    /** Returns how much the scrub reads before it saves its cursor. */
    long getScrubSaveBytes() {
        return 16L * chunkBytes;
    }

    public StoreSettings withScrubIntervalNs(long intervalNs) {
        return new StoreSettings(
                writePercent,
                transferPercent,
                scrubPercent,
                chunkBytes,
                retryIntervalNs,
                intervalNs,
                archive,
                unitChangeResults);
    }

    public StoreSettings withScrubPercent(int percent) {
        return new StoreSettings(
                writePercent,
                transferPercent,
                percent,
                chunkBytes,
                retryIntervalNs,
                scrubIntervalNs,
                archive,
                unitChangeResults);
    }

    public StoreSettings withTransferPercent(int percent) {
        return new StoreSettings(
                writePercent,
                percent,
                scrubPercent,
                chunkBytes,
                retryIntervalNs,
                scrubIntervalNs,
                archive,
                unitChangeResults);
    }

    public StoreSettings withArchive(DataDirectory directory) {
        return new StoreSettings(
                writePercent,
                transferPercent,
                scrubPercent,
                chunkBytes,
                retryIntervalNs,
                scrubIntervalNs,
                directory,
                unitChangeResults);
    }

    public StoreSettings withUnitChangeResults(Map<Integer, Status> results) {
        return new StoreSettings(
                writePercent,
                transferPercent,
                scrubPercent,
                chunkBytes,
                retryIntervalNs,
                scrubIntervalNs,
                archive,
                results);
    }

    /** Returns the view of {@code disk} through which a store reads. */
    public VerifiedDirectory wrapDirectory(DataDirectory disk, Supplier<@Nullable HardState> owner) {
        return new VerifiedDirectory(disk, archive == null ? null : new Archive(archive, owner), 2L * chunkBytes);
    }
}
