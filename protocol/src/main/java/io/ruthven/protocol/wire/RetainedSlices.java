package io.ruthven.protocol.wire;

import io.ruthven.protocol.slice.SliceMap;
import java.util.List;

/**
 * The slice files that a backup holds.
 *
 * @param historyStart the history rebuilds every file above this position, and none at or below it
 * @param checkpoints the retained ones in ascending order, each with its confirmed files of any slice
 */
public record RetainedSlices(SliceMap map, long historyStart, List<SliceStatus.Checkpoint> checkpoints) {}
