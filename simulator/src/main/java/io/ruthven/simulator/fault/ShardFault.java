package io.ruthven.simulator.fault;

/** The faults that {@link ShardFaultInjector} draws from. docs/simulator.md describes each. */
public enum ShardFault {
    SHARD_KILL,
    SHARD_POWER_LOSS,
    SHARD_PAUSE,
    SHARD_THREAD_STALL,
    SHARD_SLOW_LINK,
    SHARD_PARTITION,
    SHARD_CONNECTION_RESET,
    SHARD_CLOCK_JUMP,
    SHARD_EMPTY_DISK,
    SHARD_OLD_DISK,
    SHARD_DAMAGED_FILE,
    SHARD_FULL_DISK,
    SHARD_CLONE,
    SHARD_DRAIN,
    SHARD_LOSS,
    DOMAIN_LOSS,
    KILL_OF_ALL_SHARDS,
    ALTERED_FEED
}
