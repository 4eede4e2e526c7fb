package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

/**
 * The memory sizes of a {@link DiskFillHistory}. None of them affects a result or the bytes of a history segment.
 *
 * @param cacheBytes the limit of the cache of the newest records, which grows to it one buffer at a time
 * @param bufferBytes the allocation unit of that cache and of the index; a multiple of 4096
 * @param memtableSlotCount a power of two; a memtable takes 8 bytes per slot and is merged when it is half full
 */
public record HistorySettings(long cacheBytes, int bufferBytes, int memtableSlotCount) {
    /** A buffer and its array header together fit 8 MiB of garbage collector regions. */
    public static final HistorySettings DEFAULT = new HistorySettings(256L << 20, (8 << 20) - BLOCK_BYTES, 1 << 22);

    /** Reaches cache eviction, cold reads and merges within a few hundred records, for tests and simulation. */
    public static final HistorySettings TINY = new HistorySettings(2 * BLOCK_BYTES, BLOCK_BYTES, 64);

    public HistorySettings {
        if (bufferBytes <= 0 || bufferBytes > 16 << 20 || bufferBytes % BLOCK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "bufferBytes " + bufferBytes + " is not a positive multiple of 4096 up to 16 MiB");
        }
        if (cacheBytes < 2L * bufferBytes) {
            throw new IllegalArgumentException("cacheBytes " + cacheBytes + " is below " + 2L * bufferBytes);
        }
        if (memtableSlotCount < 4 || Integer.bitCount(memtableSlotCount) != 1) {
            throw new IllegalArgumentException(
                    "memtableSlotCount " + memtableSlotCount + " is not a power of two of at least 4");
        }
    }

    public HistorySettings withCacheBytes(long byteCount) {
        return new HistorySettings(byteCount, bufferBytes, memtableSlotCount);
    }
}
