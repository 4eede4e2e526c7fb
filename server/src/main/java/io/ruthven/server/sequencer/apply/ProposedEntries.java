package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.state.StateMachine;

/** The log entries that this replica has proposed as the leader and not yet applied. */
public interface ProposedEntries {
    long getUnappliedBytes();

    boolean hasOutstandingEntries();

    /** Returns whether the next committed entry was made from submissions to this replica. */
    boolean isOwnEntry(LogEntry entry);

    /** Applies the prepared batches from which the next committed entry was made. Returns false if there are none. */
    boolean tryApplyOwnEntry(LogEntry entry, StateMachine state);

    /** Answers, in order, the submissions whose commands are all decided. */
    void completeDecided(Watermark applied);

    /** Abandons every proposal. Those that are in the log may still commit, so {@code failure} is retryable. */
    void failAll(Failure failure);
}
