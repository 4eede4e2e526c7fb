package io.ruthven.server.sequencer.admission;

import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.StartSharding;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The first slice map of a restored cluster, which {@code restore} and the new leader both derive from the configuration. */
public final class RestoredPlacement {
    private RestoredPlacement() {}

    /** Returns the slices of each server that has any, by ID. */
    public static SortedMap<Integer, List<Integer>> placeCopies(List<ShardAddress> shards, int sliceCount) {
        SortedMap<Integer, List<Integer>> slicesByShardId = new TreeMap<>();
        createCommands(shards, sliceCount)
                .forEach(assignment -> slicesByShardId.put(assignment.shardId(), assignment.slices()));
        return slicesByShardId;
    }

    static List<AssignCopy> createCommands(List<ShardAddress> shards, int sliceCount) {
        ShardTopology topology = shards.isEmpty() ? ShardTopology.UNSHARDED : new ShardTopology(shards, sliceCount);
        return InitialPlacement.createCommands(topology, StartSharding.MAX_ALLOWANCE).stream()
                .filter(AssignCopy.class::isInstance)
                .map(AssignCopy.class::cast)
                .toList();
    }
}
