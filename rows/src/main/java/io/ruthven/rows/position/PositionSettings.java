package io.ruthven.rows.position;

/**
 * Local tuning of a {@link PositionStore}. No result, cut or checkpoint depends on it.
 *
 * @param queueCapacity deltas that one shard may lag before the sequencer drains it; a power of two
 * @param batchSize deltas that accumulate before a worker is woken
 */
public record PositionSettings(int shardCount, int queueCapacity, int batchSize) {
    public static final int MAX_SHARD_COUNT = 64;

    public PositionSettings {
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("shardCount must be 1 to " + MAX_SHARD_COUNT + ", got " + shardCount);
        }
        if (Integer.bitCount(queueCapacity) != 1 || batchSize < 1 || batchSize > queueCapacity) {
            throw new IllegalArgumentException("queueCapacity " + queueCapacity
                    + " must be a power of two, and batchSize " + batchSize + " must be 1 to queueCapacity");
        }
    }

    public static PositionSettings createDefault(int shardCount) {
        return new PositionSettings(shardCount, 65_536, 1024);
    }

    /** Returns settings that allocate almost nothing and fill the queues quickly, for tests and simulation. */
    public static PositionSettings createSmall(int shardCount) {
        return new PositionSettings(shardCount, 16, 4);
    }
}
