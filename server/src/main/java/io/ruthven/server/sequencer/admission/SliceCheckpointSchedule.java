package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceCheckpoint;
import io.ruthven.state.catalog.SliceDurability;
import org.jspecify.annotations.Nullable;

/** Decides when the leader proposes a slice checkpoint; see journal/design/slice-checkpoints.md. */
final class SliceCheckpointSchedule {
    /** A checkpoint follows this fraction of the rows in changes, which bounds both its cost per change and the replay. */
    private static final int ROWS_PER_CHANGE = 4;

    /** One checkpoint is retained per this many minimum intervals, which by default are about 500 million commands. */
    private static final int RETAINED_INTERVAL_COUNT = 64;

    /** A bulk load counts as ended after this pause. */
    private static final long BULK_LOAD_PAUSE_NS = 5_000_000_000L;

    /** Two slow or absent copies delay the next checkpoint by at most this. */
    private static final long CONFIRMATION_TIMEOUT_NS = 60_000_000_000L;

    /** The shortest interval, as a multiple of the time that the previous checkpoint took to be confirmed. */
    private static final int MIN_INTERVAL_PER_WRITE = 3;

    private final long minChangeCount;
    private long observedPosition;
    private long startNs;
    private long nextAllowedNs;
    private boolean isConfirmed;
    private long rowCount;
    private long observedBulkCount;
    private long bulkLoadEndNs;

    SliceCheckpointSchedule(long minChangeCount, long nowNs) {
        this.minChangeCount = minChangeCount;
        nextAllowedNs = nowNs;
        bulkLoadEndNs = nowNs;
    }

    /** Returns the command if it is due at the applied {@code position}, and otherwise null. */
    @Nullable
    CheckpointSlices pollCommand(ShardCatalog shards, long position, long nowNs) {
        SliceDurability durability = shards.getDurability();
        observeState(durability, nowNs);
        if (shards.getMigration().isInProgress() && durability.findRetainedPosition(position) == 0) {
            return shards.hasCopies() ? new CheckpointSlices(true) : null;
        }
        boolean isLoading = nowNs - bulkLoadEndNs < 0;
        long changeCount = durability.countChanges(position);
        // During a bulk load the rows double between two checkpoints, so all of them write at most twice the load.
        long dueCount = isLoading
                ? Math.max(ROWS_PER_CHANGE * minChangeCount, rowCount)
                : Math.max(minChangeCount, rowCount / ROWS_PER_CHANGE);
        if (changeCount < dueCount || nowNs - nextAllowedNs < 0) {
            return null;
        }
        long retainedPosition = durability.findRetainedPosition(position);
        return new CheckpointSlices(
                retainedPosition == 0 || position - retainedPosition >= RETAINED_INTERVAL_COUNT * minChangeCount);
    }

    private void observeState(SliceDurability durability, long nowNs) {
        if (durability.getBulkChangeCount() > observedBulkCount) {
            bulkLoadEndNs = nowNs + BULK_LOAD_PAUSE_NS;
        }
        observedBulkCount = durability.getBulkChangeCount();
        SliceCheckpoint newest = durability.findNewestCheckpoint();
        if (newest == null) {
            return;
        }
        if (newest.getPosition() != observedPosition) {
            observedPosition = newest.getPosition();
            isConfirmed = false;
            startNs = nowNs;
            nextAllowedNs = nowNs + CONFIRMATION_TIMEOUT_NS;
        }
        if (!isConfirmed && newest.isConfirmed()) {
            isConfirmed = true;
            rowCount = newest.countRows();
            nextAllowedNs = startNs + Math.min(CONFIRMATION_TIMEOUT_NS, MIN_INTERVAL_PER_WRITE * (nowNs - startNs));
        }
    }
}
