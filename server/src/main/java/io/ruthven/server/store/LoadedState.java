package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.history.DiskFillHistory;
import io.ruthven.state.StateMachine;
import java.util.List;

/**
 * A state machine that is ready to apply the entry after {@code metadata.index()}.
 *
 * @param checksum the checksum of its checkpoint; empty for the empty state
 * @param checkpointBytes the size of its checkpoint; 0 for the empty state
 */
public record LoadedState(
        StateMachine stateMachine,
        DiskFillHistory history,
        CheckpointMetadata metadata,
        List<Long> recentIndexes,
        String checksum,
        long checkpointBytes) {}
