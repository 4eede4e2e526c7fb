package io.ruthven.simulator.trace;

/** What only sharded simulations count. */
public enum ShardCounter {
    CHANGE_ALTERED,
    COMMAND_SKIPPED,
    WATCH_LOADED,
    ALLOWANCE_RENEWAL_STARTED,
    DAMAGED_COPY_REPORTED,
    STABLE_POSITION_ADVANCED,
    SHARD_SUPERSEDED,
    WHOLE_CUT_VERIFIED,
    PARTIAL_CUT_VERIFIED,
    CUT_WITHOUT_DOMAIN_VERIFIED
}
