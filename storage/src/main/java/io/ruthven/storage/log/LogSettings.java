package io.ruthven.storage.log;

import io.ruthven.storage.file.DataFile;

/**
 * The sizes of a {@link SegmentedLog}.
 *
 * @param segmentBytes the size of a preallocated segment file, a multiple of 4096
 * @param minSpareSegments the number of unused segments below which new ones are zero-filled
 * @param maxSpareSegments the number of unused segments above which compacted ones are deleted instead of recycled
 * @param trailingSegments the number of segments that compaction leaves for followers that lag behind a checkpoint
 * @param cacheBytes the memory for the newest durable entries
 * @param cacheEntryCount the limit on their number; each young collection copies them, so more lengthen its pause
 */
public record LogSettings(
        int segmentBytes,
        int minSpareSegments,
        int maxSpareSegments,
        int trailingSegments,
        long cacheBytes,
        int cacheEntryCount) {
    public static final LogSettings DEFAULT = new LogSettings(32 << 20, 3, 48, 8, 12 << 20, 1024);

    /** Causes rollover, recycling and cache misses within a few entries; for tests and simulation. */
    public static final LogSettings TINY = new LogSettings(32 << 10, 1, 2, 0, 8 << 10, 8);

    public LogSettings {
        if (segmentBytes <= 0 || segmentBytes % DataFile.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "segmentBytes " + segmentBytes + " is not a positive multiple of " + DataFile.BLOCK_BYTES);
        }
    }

    /** Returns the size at which a group commit stops adding entries. */
    int getBatchBytes() {
        return Math.max(2 * DataFile.BLOCK_BYTES, segmentBytes / 32);
    }

    /** Returns the size of one read of entries that have left the cache. */
    int getExtentBytes() {
        return Math.max(2 * DataFile.BLOCK_BYTES, segmentBytes / 128);
    }
}
