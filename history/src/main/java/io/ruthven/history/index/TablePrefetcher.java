package io.ruthven.history.index;

import static io.ruthven.history.index.Entries.BLOCK_BITS;

import io.ruthven.protocol.Bytes;

/**
 * Loads the cache lines of a batch of probes. Addresses are computed in a pass of their own, because the CPU overlaps
 * only the cache misses that fit its instruction window together.
 */
final class TablePrefetcher {
    private static final int MAX_BATCH_SIZE = 256;

    private final int[] chunkIndexes = new int[MAX_BATCH_SIZE];
    private final int[] slotIndexes = new int[MAX_BATCH_SIZE];
    private final long[] slots = new long[MAX_BATCH_SIZE];

    /** Returns a value that the caller consumes, so that the compiler keeps the loads. */
    long prefetch(PackedTable table, long[] hashes, int hashCount) {
        int count = table.isEmpty() ? 0 : Math.min(hashCount, MAX_BATCH_SIZE);
        for (int i = 0; i < count; i++) {
            chunkIndexes[i] = table.findChunkIndex(hashes[i] >>> BLOCK_BITS);
            slotIndexes[i] = table.getChunk(chunkIndexes[i]).locateSlot(hashes[i] >>> BLOCK_BITS);
        }
        for (int i = 0; i < count; i++) {
            slots[i] = Bytes.getLong(table.getChunk(chunkIndexes[i]).getData(), slotIndexes[i]);
        }
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            chunkIndexes[passedCount] = chunkIndexes[i];
            slotIndexes[passedCount] = slotIndexes[i];
            passedCount += Chunk.passesFilter(slots[i], hashes[i] >>> BLOCK_BITS) ? 1 : 0;
        }
        long sum = 0;
        for (int i = 0; i < passedCount; i++) {
            sum += Chunk.prefetchBucket(table.getChunk(chunkIndexes[i]).getData(), slotIndexes[i]);
        }
        return sum;
    }
}
