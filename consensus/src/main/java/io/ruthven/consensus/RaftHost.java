package io.ruthven.consensus;

/** What a {@link RaftNode} needs from its replica. These methods may call only the node's getters. */
public interface RaftHost {
    /** This many bytes before the {@code offset} of {@link #send} are free for a header of the host. */
    int HEADER_BYTES = 1;

    /** Sends one frame to a peer's {@link RaftNode#onMessage}, or drops it. {@code frame} is reused after the call. */
    void send(int peerId, byte[] frame, int offset, int length);

    /**
     * Starts to replace the state machine with a checkpoint whose index is at least {@code minIndex}, from the local
     * disk or from any peer; if {@code minIndex} is 0, the empty state qualifies. Once the checkpoint and every file
     * that it refers to are durable, the host calls {@link RaftNode#onCheckpointLoaded}.
     *
     * <p>Called by the first tick, and whenever the leader has compacted entries that this voter lacks. At most one
     * load is in progress, and no entry is delivered meanwhile.
     */
    void loadCheckpoint(long minIndex);

    /** Replaces the {@code minIndex} of the load in progress with a lower one. */
    void lowerCheckpointIndex(long minIndex);

    /** Reports a change of role, leader or voter state, with a sentence for the operator's log that gives its cause. */
    void onStatusChanged(String description);
}
