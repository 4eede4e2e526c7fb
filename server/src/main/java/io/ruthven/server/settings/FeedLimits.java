package io.ruthven.server.settings;

/**
 * The sizes by which the feed divides its work. Tests use small ones.
 *
 * @param chunkBytes a chunk ends at the first command boundary above this size, and within a command above twice that
 * @param scanPositionCount a scan ends at a multiple of this, so that late subscribers need the same chunks
 * @param tailPositionCount a subscriber this close to the applied position never waits for the scan threads
 */
public record FeedLimits(int chunkBytes, int scanPositionCount, int tailPositionCount, int scanThreadCount) {
    public static final FeedLimits DEFAULT = new FeedLimits(512 << 10, 1 << 18, 1 << 16, 4);

    /** Reaches scans, cache eviction and commands of several pages within a few hundred records. */
    public static final FeedLimits TINY = new FeedLimits(300, 64, 16, 2);

    /** A page ends with the chunk that takes it above this size. */
    public int getPageBytes() {
        return 2 * chunkBytes;
    }

    /** A scan ends early with the chunk that takes it above this size. */
    public long getScanBytes() {
        return 32L * chunkBytes;
    }

    public long getCacheBytes() {
        return 4 * getScanBytes();
    }

    /** A chunk is kept for the subscribers that are at most this many positions before it. */
    public long getSharingDistance() {
        return 8L * scanPositionCount;
    }
}
