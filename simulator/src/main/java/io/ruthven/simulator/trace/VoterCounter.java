package io.ruthven.simulator.trace;

/** What only simulations of voter changes count. */
public enum VoterCounter {
    VOTER_ADDED,
    VOTER_REMOVED,
    LEADER_REMOVED,
    VOTER_RETIRED,
    CHANGE_ABANDONED,
    ALL_VOTERS_REPLACED
}
