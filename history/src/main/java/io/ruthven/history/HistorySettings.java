package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.index.IndexSettings;
import io.ruthven.protocol.Slabs;

/**
 * The memory sizes of a {@link DiskFillHistory}. None of them affects a result or the bytes of a history segment.
 *
 * @param cacheBytes the limit of the cache of the newest records, which grows to it one buffer at a time
 * @param bufferBytes the allocation unit of that cache and of the index; a multiple of 4096
 * @param memtableSlotCount a power of two; a memtable takes 8 bytes per slot and is merged when it is half full
 * @param maxBlockPointerCount the largest index whose entries point to history blocks. In a larger one they point to
 *     runs in the index files, which saves 2 bytes per entry and costs two more disk reads per key found
 */
public record HistorySettings(long cacheBytes, int bufferBytes, int memtableSlotCount, long maxBlockPointerCount) {
    private static final long MIN_CONVERSION_ENTRY_COUNT = 1L << 27;

    /** The conversion to run pointers re-encodes the table. See journal/bugs/index-merge-pauses-apply.md. */
    private static final long MAX_CONVERSION_ENTRY_COUNT = 1L << 29;

    /** Entries with block pointers have 6 bytes each, and may take a sixth of the heap. */
    private static final int HEAP_BYTES_PER_BLOCK_POINTER = 36;

    /** A buffer and its array header together fit 8 MiB of garbage collector regions. */
    public static final HistorySettings DEFAULT = new HistorySettings(256L << 20, (8 << 20) - BLOCK_BYTES, 1 << 22);

    /** Reaches cache eviction, cold reads, merges and run pointers within a few hundred records, for tests. */
    public static final HistorySettings TINY = new HistorySettings(2 * BLOCK_BYTES, BLOCK_BYTES, 64, 128);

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

    /** Uses block pointers up to 134 million entries. There the buckets double, so the table is re-encoded anyway. */
    public HistorySettings(long cacheBytes, int bufferBytes, int memtableSlotCount) {
        this(cacheBytes, bufferBytes, memtableSlotCount, MIN_CONVERSION_ENTRY_COUNT - 1);
    }

    public HistorySettings withCacheBytes(long byteCount) {
        return new HistorySettings(byteCount, bufferBytes, memtableSlotCount, maxBlockPointerCount);
    }

    /** Keeps block pointers up to 268 million entries if {@code heapBytes} is at least 9 GiB, and 537 million from 18 GiB. */
    public HistorySettings withBlockPointersForHeap(long heapBytes) {
        long entryCount = Long.highestOneBit(heapBytes / HEAP_BYTES_PER_BLOCK_POINTER);
        entryCount = Math.max(MIN_CONVERSION_ENTRY_COUNT, Math.min(entryCount, MAX_CONVERSION_ENTRY_COUNT));
        return new HistorySettings(cacheBytes, bufferBytes, memtableSlotCount, entryCount - 1);
    }

    /** Returns the size of each range of {@link DiskFillHistory#openParallelCursors}: 512 KiB by default. */
    int getBlocksPerCursor() {
        return bufferBytes / BLOCK_BYTES / 16 + 1;
    }

    IndexSettings toIndexSettings() {
        return new IndexSettings(memtableSlotCount, Slabs.roundUpLength(bufferBytes), maxBlockPointerCount);
    }
}
