package io.ruthven.cli.cluster;

import io.ruthven.client.ClusterStatus;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** How many copies of each slice serve. */
record SliceHealth(SliceMap map, Set<Integer> servingIds) {
    /** The equal reports that confirm a slice of a cut. */
    private static final int REQUIRED_COPY_COUNT = 2;

    static SliceHealth fromStatus(SliceMap map, ClusterStatus status) {
        return new SliceHealth(
                map,
                status.replicas().stream()
                        .filter(ReplicaStatus::isServing)
                        .map(ReplicaStatus::replicaId)
                        .collect(Collectors.toSet()));
    }

    long countUnderReplicated() {
        return countSlicesBelow(Slices.COPY_COUNT);
    }

    /** Returns the number of slices that keep cuts from being confirmed. */
    long countUnavailable() {
        return countSlicesBelow(REQUIRED_COPY_COUNT);
    }

    /** Returns whether every slice of {@code shardId} has enough serving copies without it. */
    boolean isSafeToStop(int shardId) {
        return map.listSlices(shardId).stream()
                .allMatch(slice ->
                        countServing(map.getShardIds(slice)) - countServing(List.of(shardId)) >= REQUIRED_COPY_COUNT);
    }

    private long countSlicesBelow(int copyCount) {
        return map.shardIdsBySlice().stream()
                .filter(shardIds -> countServing(shardIds) < copyCount)
                .count();
    }

    private long countServing(List<Integer> shardIds) {
        return shardIds.stream().filter(servingIds::contains).count();
    }
}
