package io.ruthven.consensus;

/**
 * How far a learner has come when a {@link RaftNode} takes over its log.
 *
 * @param applied the last entry that the host has applied
 * @param isLoading whether a call of {@link RaftHost#loadCheckpoint} is in progress
 * @param isServing whether it has applied a read index that it obtained after its start
 */
public record LearnerProgress(
        CheckpointMetadata applied, long commitIndex, boolean isLoaded, boolean isLoading, boolean isServing) {}
