package io.ruthven.consensus;

import java.util.List;

/** The body of an {@link Envelope}. */
sealed interface Message {
    /** Asks for a vote in the sender's term or, as a pre-vote, whether one would be granted in the next term. */
    record VoteRequest(boolean preVote, long lastIndex, long lastTerm) implements Message {}

    record VoteResponse(boolean preVote, boolean granted) implements Message {}

    /**
     * Carries entries, a heartbeat or only a commit index.
     *
     * @param round the leader's latest leadership check. A follower responds to a new round and to a completed write, so
     *     a message that only raises {@code commitIndex} has no response.
     * @param atBase whether {@code previousIndex} is the leader's base index, so that it cannot send earlier entries
     */
    record AppendRequest(
            long round, long previousIndex, long previousTerm, boolean atBase, long commitIndex, List<LogEntry> entries)
            implements Message {}

    /** The follower's log equals the leader's through {@code matchIndex}, and is durable through {@code durableIndex}. */
    record AppendAccepted(long round, long matchIndex, long durableIndex) implements Message {}

    /** The logs can match only at or below {@code hintIndex}, at an entry whose term is at most {@code hintTerm}. */
    record AppendRejected(long round, long hintIndex, long hintTerm) implements Message {}

    /** Tells the target of a leadership transfer to campaign without a pre-vote. */
    record TimeoutNow() implements Message {}

    record JoinRequest() implements Message {}

    record Proposal(byte[] payload) implements Message {}

    /** Asks for a read index on behalf of the sender's reads numbered up to {@code sequence}. */
    record ReadIndexRequest(long sequence) implements Message {}

    record ReadIndexResponse(long sequence, long readIndex) implements Message {}
}
