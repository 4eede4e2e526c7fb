package io.ruthven.consensus;

/** How far a voter's disk is trusted, which decides the quorums that it counts in. */
public enum VoterState {
    /** This incarnation has rejoined through the log. It counts toward a majority. */
    ACTIVE,
    /** The disk may be old. The voter counts only when all voters agree. */
    RECOVERING,
    /** Recovering from a disk that was empty or corrupt. Agreement of all voters may include only a minority of these. */
    DAMAGED
}
