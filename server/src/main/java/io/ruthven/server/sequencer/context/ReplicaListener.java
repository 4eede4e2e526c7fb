package io.ruthven.server.sequencer.context;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.protocol.command.Status;

/** Observes a replica, for metrics and for the simulator's invariants. Called on the sequencer, so it must be quick. */
public interface ReplicaListener {
    ReplicaListener NONE = new ReplicaListener() {};

    /** {@code position} is that of the last command in or before {@code entry}. */
    default void onEntryApplied(LogEntry entry, long position) {}

    /** The command at {@code position} has no result, because its client waits for rows. Precedes {@link #onEntryApplied}. */
    default void onCommandSkipped(long position) {}

    default void onCheckpointLoaded(CheckpointMetadata checkpoint) {}

    default void onStatusChanged(RaftStatus status, String description) {}

    /** Reports {@code count} results for a client of this leader. */
    default void onResults(Status status, int count) {}

    /** {@code latencyNs} runs from the arrival at this leader until the last result is decided. */
    default void onSubmissionAnswered(int commandCount, long latencyNs) {}

    /** Returns the answer to {@code GetActivity}, which is empty if this listener measures nothing. */
    default byte[] getEncodedActivity() {
        return new byte[0];
    }

    /** A sealed file is missing, unreadable or corrupt, and awaits repair. Called on the thread that finds it. */
    default void onFileDamaged(String name) {}
}
