package io.ruthven.shard;

import io.ruthven.protocol.slice.SliceMap;
import java.util.Comparator;
import java.util.List;

/**
 * The slices of one shard server.
 *
 * @param slices in the order of rendering: first those for which this server is the preferred copy. Two copies confirm a
 *     slice, so a cut is confirmed when each server has rendered two thirds
 */
record SliceAssignment(int shardId, int sliceCount, List<Integer> slices) {
    static SliceAssignment fromMap(SliceMap map, int shardId) {
        List<List<Integer>> rankedIds = map.rankCopies();
        return new SliceAssignment(
                shardId,
                map.getSliceCount(),
                map.listSlices(shardId).stream()
                        .sorted(Comparator.comparingInt(
                                slice -> rankedIds.get(slice).indexOf(shardId)))
                        .toList());
    }
}
