package io.ruthven.cli.bench;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The options of the cluster that a benchmark starts for itself; a picocli mixin. */
final class TemporaryClusterOptions {
    @Option(names = "--replicas", paramLabel = "N", description = "Replicas of the temporary cluster (default: 3).")
    private int replicaCount = LocalClusterSettings.DEFAULT.replicaCount();

    @Option(names = "--shards", paramLabel = "K", description = "Its shard servers (default: none).")
    private int shardCount;

    @Option(names = "--slices", paramLabel = "N", description = "Its slices, if it has shard servers (default: 256).")
    private int sliceCount = LocalClusterSettings.DEFAULT.sliceCount();

    @Option(names = "--tls", description = "Use mutual TLS in the temporary cluster.")
    private boolean usesTls;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Override a server setting of its replicas.")
    private Map<String, String> serverSettings = new TreeMap<>();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "Pass an option to the JVMs of its replicas.")
    private List<String> jvmOptions = new ArrayList<>();

    static TemporaryClusterOptions ofShards(int shardCount) {
        TemporaryClusterOptions options = new TemporaryClusterOptions();
        options.shardCount = shardCount;
        return options;
    }

    boolean hasOverrides() {
        return !createSettings().equals(LocalClusterSettings.DEFAULT);
    }

    /** Starts a cluster that is killed when {@code directory} is closed. */
    LocalCluster startCluster(TemporaryDirectory directory) throws IOException {
        LocalCluster cluster = LocalCluster.create(directory.getPath(), createSettings());
        directory.addStopAction(cluster::close);
        cluster.start();
        return cluster;
    }

    private LocalClusterSettings createSettings() {
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT
                .withReplicaCount(replicaCount)
                .withShardCount(shardCount)
                .withSliceCount(sliceCount)
                .withTls(usesTls)
                .withJvmOptions(jvmOptions.toArray(String[]::new));
        for (Map.Entry<String, String> setting : serverSettings.entrySet()) {
            settings = settings.withServerSetting(setting.getKey(), setting.getValue());
        }
        return settings;
    }
}
