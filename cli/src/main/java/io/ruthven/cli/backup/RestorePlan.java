package io.ruthven.cli.backup;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.Sha256;
import io.ruthven.server.sequencer.admission.RestoredPlacement;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.storage.file.DataDirectory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The new cluster, and the part of it that one run of {@code restore} writes.
 *
 * @param slicesByShardId the first slice map, which the new leader derives in the same way; empty without shard servers
 * @param directories by ID, the data directories of the voters and shard servers on this machine
 */
record RestorePlan(
        List<Integer> voterIds,
        Map<Integer, List<Integer>> slicesByShardId,
        Map<Integer, Path> directories,
        @Nullable DataDirectory archive) {
    /** Plans what {@link LocalCluster#create} configures. */
    static RestorePlan forLocalCluster(Path directory, LocalClusterSettings settings) {
        int voterCount = settings.replicaCount();
        Map<Integer, Path> directories = new TreeMap<>();
        for (int id = 1; id <= voterCount + settings.shardCount(); id++) {
            directories.put(id, directory.resolve("replica-" + id));
        }
        ShardTopology topology = ShardTopology.withDefaultDomains(
                directories.keySet().stream()
                        .skip(voterCount)
                        .map(id -> new ReplicaAddress(id, InetSocketAddress.createUnresolved("localhost", id), null))
                        .toList(),
                settings.sliceCount());
        return new RestorePlan(
                directories.keySet().stream().limit(voterCount).toList(),
                RestoredPlacement.placeCopies(topology.shards(), topology.sliceCount()),
                directories,
                null);
    }

    /** {@code sliceCount} is that of the backup, or 0 if it has no shard servers. */
    static RestorePlan forServer(ClusterConfig config, int serverId, Path dataDirectory, int sliceCount) {
        if (config.getShards().isEmpty() != (sliceCount == 0)) {
            throw new UsageException(
                    sliceCount == 0
                            ? "--config lists shard servers, but the backup is of a cluster without any, or from before the end of"
                                    + " its migration; remove the shard. and slices lines, restore, and migrate again"
                            : "the backup is of a sharded cluster, but --config lists no shard servers");
        }
        if (sliceCount != 0 && config.getSliceCount() != sliceCount) {
            throw new UsageException("--config has a slice count of " + config.getSliceCount()
                    + ", but a restore keeps that of the backup; set slices=" + sliceCount);
        }
        return new RestorePlan(
                config.getReplicaIds(),
                RestoredPlacement.placeCopies(config.getShards(), sliceCount),
                Map.of(serverId, dataDirectory),
                ReplicaSettings.parseArchive(config.getServerSettings()));
    }

    /** Returns the slices of the shard servers on this machine. */
    Set<Integer> listSlices() {
        return directories.keySet().stream()
                .flatMap(id -> slicesByShardId.getOrDefault(id, List.of()).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the end of the new cluster ID, so that neither two backups nor two slice maps can be mixed in one cluster. */
    String computeIdSuffix(BackupManifest manifest) {
        String checksum = slicesByShardId.isEmpty()
                ? manifest.checksum()
                : Sha256.computeHex((manifest.checksum() + slicesByShardId).getBytes(StandardCharsets.UTF_8));
        return String.format(Locale.ROOT, "%.8s", checksum);
    }
}
