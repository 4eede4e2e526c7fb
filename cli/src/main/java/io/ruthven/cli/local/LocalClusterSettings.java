package io.ruthven.cli.local;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.slice.Slices;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * How to create a {@link LocalCluster}. Setting names omit the {@code server.} prefix of cluster.properties.
 *
 * @param sliceCount used only with shard servers
 * @param basePort the first port, or {@link #FREE_PORTS}
 * @param replicaSettings by replica ID, the settings that override {@code serverSettings}
 * @param jvmOptions options that override those of bin/jvm/server.options
 */
public record LocalClusterSettings(
        int replicaCount,
        int learnerCount,
        int shardCount,
        int sliceCount,
        int basePort,
        boolean tls,
        Map<String, String> serverSettings,
        Map<Integer, Map<String, String>> replicaSettings,
        List<String> jvmOptions) {
    public static final int FREE_PORTS = 0;
    /** The 100 ports of a local cluster suffice for 50 processes. */
    private static final int MAX_LEARNER_COUNT = 45;

    public static final Set<Integer> REPLICA_COUNTS = Set.of(1, 3, 5);
    public static final LocalClusterSettings DEFAULT = new LocalClusterSettings(
            3, 0, 0, ShardTopology.DEFAULT_SLICE_COUNT, FREE_PORTS, false, Map.of(), Map.of(), List.of());

    public LocalClusterSettings {
        if (!REPLICA_COUNTS.contains(replicaCount)) {
            throw new UsageException("--replicas must be 1, 3 or 5, not " + replicaCount);
        }
        if (learnerCount < 0 || learnerCount > MAX_LEARNER_COUNT) {
            throw new UsageException("--learners must be from 0 to " + MAX_LEARNER_COUNT + ", not " + learnerCount);
        }
        int maxShardCount = MAX_LEARNER_COUNT - learnerCount;
        if (shardCount != 0 && (shardCount < Slices.COPY_COUNT || shardCount > maxShardCount)) {
            throw new UsageException(
                    "--shards must be from " + Slices.COPY_COUNT + " to " + maxShardCount + ", not " + shardCount);
        }
        if (!Slices.isValidCount(sliceCount)) {
            throw new UsageException(
                    "--slices must be a power of two up to " + Slices.BUCKET_COUNT + ", not " + sliceCount);
        }
        if (sliceCount * Slices.COPY_COUNT < shardCount) {
            throw new UsageException(
                    "--slices " + sliceCount + " leaves some of " + shardCount + " shard servers without a slice");
        }
    }

    /** Returns a copy with {@code count} shard servers, or none for 0. */
    public LocalClusterSettings withShardCount(int count) {
        return copyWith(draft -> draft.shardCount = count);
    }

    public LocalClusterSettings withSliceCount(int count) {
        return copyWith(draft -> draft.sliceCount = count);
    }

    public LocalClusterSettings withReplicaCount(int count) {
        return copyWith(draft -> draft.replicaCount = count);
    }

    public LocalClusterSettings withLearnerCount(int count) {
        return copyWith(draft -> draft.learnerCount = count);
    }

    public LocalClusterSettings withTls(boolean enabled) {
        return copyWith(draft -> draft.tls = enabled);
    }

    public LocalClusterSettings withServerSetting(String name, String value) {
        return copyWith(draft -> draft.serverSettings = copyWithEntry(serverSettings, name, value));
    }

    public LocalClusterSettings withReplicaSetting(int replicaId, String name, String value) {
        Map<String, String> overrides = copyWithEntry(replicaSettings.getOrDefault(replicaId, Map.of()), name, value);
        return copyWith(draft -> draft.replicaSettings = copyWithEntry(replicaSettings, replicaId, overrides));
    }

    public LocalClusterSettings withJvmOptions(String... options) {
        return copyWith(draft -> draft.jvmOptions = List.of(options));
    }

    private LocalClusterSettings copyWith(Consumer<Draft> change) {
        Draft draft = new Draft();
        change.accept(draft);
        return new LocalClusterSettings(
                draft.replicaCount,
                draft.learnerCount,
                draft.shardCount,
                draft.sliceCount,
                basePort,
                draft.tls,
                draft.serverSettings,
                draft.replicaSettings,
                draft.jvmOptions);
    }

    /** A mutable copy of the components. */
    private final class Draft {
        int replicaCount = replicaCount();
        int learnerCount = learnerCount();
        int shardCount = shardCount();
        int sliceCount = sliceCount();
        boolean tls = tls();
        Map<String, String> serverSettings = serverSettings();
        Map<Integer, Map<String, String>> replicaSettings = replicaSettings();
        List<String> jvmOptions = jvmOptions();
    }

    private static <K extends Comparable<K>, V> Map<K, V> copyWithEntry(Map<K, V> map, K key, V value) {
        Map<K, V> copy = new TreeMap<>(map);
        copy.put(key, value);
        return copy;
    }
}
