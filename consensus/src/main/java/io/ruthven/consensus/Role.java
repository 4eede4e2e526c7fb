package io.ruthven.consensus;

import io.ruthven.consensus.Message.VoteRequest;

/** The state and behavior of a voter between two changes of role. */
sealed interface Role permits Follower, Candidate, Leader {
    RaftRole getKind();

    /** Returns the ID of the leader that is believed to be running, or {@link RaftNode#NO_NODE}. */
    int getLeaderId();

    /** Handles timeouts and completed writes, and sends what has accumulated since the previous call. */
    void tick();

    /** Handles a message of the current term. */
    void onMessage(int peerId, Envelope envelope);

    /**
     * Returns whether to grant a pre-vote {@link VoteRequest}. {@code logComparison} is positive if the requester's log
     * is more up to date than this voter's, and negative if it is less so.
     */
    boolean onPreVoteRequest(int peerId, int logComparison);

    default void onPeerConnected(int peerId, boolean restarted) {}

    default void onPeerDisconnected(int peerId) {}

    default void onMembershipChanged() {}
}
