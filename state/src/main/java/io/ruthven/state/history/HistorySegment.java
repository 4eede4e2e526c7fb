package io.ruthven.state.history;

/**
 * The records between two consecutive checkpoints.
 *
 * @param startPosition the earlier checkpoint's position, exclusive; 0 for the first segment
 * @param endPosition the later checkpoint's position, inclusive, which names the segment's file
 */
public record HistorySegment(long startPosition, long endPosition) {}
