package io.ruthven.consensus;

/** A voter's role in its current term. */
public enum RaftRole {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
}
