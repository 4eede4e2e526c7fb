package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;

/** What a {@link StateStore} needs from consensus. Called on the sequencer. */
public interface StoreHost {
    /** Reports, on any thread, a file that awaits repair. The log and the votes are intact, so the voter is not DAMAGED. */
    void onFileDamaged(String name);

    /** Throws, on any thread, if this replica must not use the state machine {@code version}. */
    default void checkVersion(int version) {}

    /** Reports that a downloaded checkpoint and its hot files are durable, before the load of its state. */
    default void onCheckpointInstalled(CheckpointMetadata checkpoint) {}

    /** Loads the newest checkpoint again and replays the log, which regenerates the open history segment. */
    void reloadState();

    /** Asks the leader for a checkpoint, so that compaction can remove a corrupt log segment. May be lost. */
    void requestCheckpoint();

    /** Returns whether downloads should prefer another source, because this replica leads or is slow. */
    boolean isBusy();
}
