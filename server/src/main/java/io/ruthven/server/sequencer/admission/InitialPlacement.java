package io.ruthven.server.sequencer.admission;

import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Places the copies of a new cluster's slices. */
final class InitialPlacement {
    private InitialPlacement() {}

    /** Returns the commands that follow the first genesis, which are none without shard servers. */
    static List<Command> createCommands(ShardTopology topology, long allowance) {
        if (topology.shards().isEmpty()) {
            return List.of();
        }
        List<Command> commands = new ArrayList<>(List.of(new StartSharding(topology.sliceCount(), allowance)));
        placeCopies(topology).forEach((shardId, slices) -> {
            if (!slices.isEmpty()) {
                commands.add(new AssignCopy(shardId, slices));
            }
        });
        return commands;
    }

    /**
     * Gives each copy to the server with the fewest among the sites, or else the failure domains, that its slice does not use yet. A hash
     * breaks ties, so that the slices of a failed server have their other copies on many servers.
     */
    private static Map<Integer, List<Integer>> placeCopies(ShardTopology topology) {
        Map<Integer, List<Integer>> slicesByShardId = new TreeMap<>();
        topology.shards().forEach(shard -> slicesByShardId.put(shard.getId(), new ArrayList<>()));
        Function<ShardAddress, List<Integer>> getSlices =
                shard -> Objects.requireNonNull(slicesByShardId.get(shard.getId()));
        for (int slice = 0; slice < topology.sliceCount(); slice++) {
            long seed = Slices.mixBits(slice + 1L);
            Set<String> usedSites = new HashSet<>();
            Set<String> usedDomains = new HashSet<>();
            List<ShardAddress> candidates = topology.shards().stream()
                    .sorted(Comparator.<ShardAddress>comparingInt(
                                    shard -> getSlices.apply(shard).size())
                            .thenComparingLong(shard -> Slices.mixBits(seed + shard.getId())))
                    .toList();
            while (usedDomains.size() < Slices.COPY_COUNT) {
                ShardAddress shard = candidates.stream()
                        .filter(candidate -> !usedDomains.contains(candidate.failureDomain()))
                        .min(Comparator.comparing(candidate -> usedSites.contains(candidate.getSite())))
                        .orElseThrow();
                usedSites.add(shard.getSite());
                usedDomains.add(shard.failureDomain());
                getSlices.apply(shard).add(slice);
            }
        }
        return slicesByShardId;
    }
}
