package io.ruthven.shard;

import io.ruthven.server.store.StoreSettings;

/**
 * The resources of a shard server.
 *
 * @param diskReserveBytes the free space, beyond that for the next checkpoint, below which it reports a full disk
 */
public record ShardLimits(int maxConnections, StoreSettings store, long diskReserveBytes, long heapBytes) {
    /** Covers the queue of the feed and what the JVM needs without rows. */
    private static final long FIXED_HEAP_BYTES = 48 << 20;

    /** Returns the memory of rows and accounts above which it reports a full heap. The rest holds cuts and a checkpoint. */
    long getMaxCopyBytes() {
        return Math.max(heapBytes / 8, (heapBytes - FIXED_HEAP_BYTES) / 2);
    }

    /** Returns the memory for the rows of a checkpoint that are encoded and not yet written. */
    long getMaxImageBytes() {
        return heapBytes / 8;
    }
}
