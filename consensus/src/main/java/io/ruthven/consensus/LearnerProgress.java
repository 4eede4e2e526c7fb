package io.ruthven.consensus;

import org.jspecify.annotations.Nullable;

/**
 * How far a learner has come when a {@link RaftNode} takes over its log.
 *
 * @param applied the last entry that the host has applied; null unless its state is loaded
 * @param isLoading whether a call of {@link RaftHost#loadCheckpoint} is in progress
 * @param isServing whether it has applied a read index that it obtained after its start
 */
public record LearnerProgress(
        @Nullable CheckpointMetadata applied, long commitIndex, boolean isLoading, boolean isServing) {}
