package io.ruthven.cli.local;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardTopology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven local}. */
@Command(
        name = "local",
        description = "Run a cluster on this machine.",
        subcommands = {
            LocalCommand.Start.class,
            LocalCommand.Stop.class,
            LocalCommand.Restart.class,
            LocalCommand.AddShards.class
        })
public final class LocalCommand {
    abstract static class DirectoryCommand extends BaseCommand {
        @Option(names = "--directory", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path directory;

        final ExitStatus printReplicas(LocalCluster cluster) {
            List<JsonObject> replicas = cluster.getProperties().listAllReplicas().stream()
                    .map(address -> describeReplica(cluster.getReplica(address.id()), address))
                    .toList();
            printResult(new JsonObject().put("config", cluster.getConfigFile()).put("replicas", replicas));
            return ExitStatus.SUCCESS;
        }

        private static JsonObject describeReplica(LocalReplica replica, ReplicaAddress address) {
            InetSocketAddress httpAddress = address.httpAddress();
            return new JsonObject()
                    .put("id", replica.getId())
                    .put("pid", replica.isRunning() ? replica.getPid() : null)
                    .put("address", ReplicaAddress.formatAddress(address.address()))
                    .put("http_address", httpAddress == null ? null : ReplicaAddress.formatAddress(httpAddress));
        }
    }

    @Command(
            name = "start",
            description = "Create the cluster on first use, and start each replica that is not running.")
    static final class Start extends DirectoryCommand {
        private static final int MAX_BASE_PORT = 65_535 - 99;

        @Option(names = "--replicas", paramLabel = "N", description = "On first use: 1, 3 or 5 replicas (default: 3).")
        private @Nullable Integer replicaCount;

        @Option(
                names = "--learners",
                paramLabel = "K",
                description = "On first use: K learners, with the IDs after the voters'.")
        private int learnerCount;

        @Option(
                names = "--shards",
                paramLabel = "K",
                description =
                        "On first use: keep the rows on K shard servers (3 or more), with the IDs after the learners'.")
        private int shardCount;

        @Option(
                names = "--slices",
                paramLabel = "N",
                description = "With --shards: divide the accounts into N slices, a power of two (default: 256).")
        private @Nullable Integer sliceCount;

        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "On first use: use ports P to P+99 (default: free ports).")
        private int basePort = LocalClusterSettings.FREE_PORTS;

        @Option(names = "--tls", description = "On first use: mutual TLS instead of tokens.")
        private boolean tls;

        @Option(names = "--set", paramLabel = "NAME=VALUE", description = "On first use: a server setting.")
        private Map<String, String> serverSettings = new TreeMap<>();

        @Option(names = "--only", paramLabel = "K", description = "Start replica K alone and return when it listens.")
        private @Nullable Integer onlyReplicaId;

        @Override
        protected ExitStatus runCommand() throws IOException {
            LocalClusterSettings settings = createSettings();
            if (!Files.isDirectory(directory)) {
                Files.createDirectories(directory);
            }
            // Concurrent calls would start one replica twice, and the loser would overwrite the PID file.
            try (FileChannel lockFile =
                    FileChannel.open(directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lockFile.lock();
                if (!LocalCluster.existsIn(directory)) {
                    LocalCluster.create(directory, settings);
                }
                LocalCluster cluster = LocalCluster.open(directory);
                refuseResharding(cluster);
                warnAboutIgnoredOptions(cluster);
                if (onlyReplicaId == null) {
                    cluster.start();
                } else {
                    cluster.getReplica(onlyReplicaId).start();
                }
                return printReplicas(cluster);
            }
        }

        private LocalClusterSettings createSettings() {
            int count = Objects.requireNonNullElse(replicaCount, LocalClusterSettings.DEFAULT.replicaCount());
            if (basePort < 0 || basePort > MAX_BASE_PORT) {
                throw new UsageException("--base-port must be from 1 to " + MAX_BASE_PORT + ", not " + basePort);
            }
            if (sliceCount != null && shardCount == 0) {
                throw new UsageException("--slices requires --shards");
            }
            return new LocalClusterSettings(
                    count,
                    learnerCount,
                    shardCount,
                    Objects.requireNonNullElse(sliceCount, LocalClusterSettings.DEFAULT.sliceCount()),
                    basePort,
                    tls,
                    serverSettings,
                    Map.of(),
                    List.of());
        }

        private void refuseResharding(LocalCluster cluster) {
            ShardTopology existing = cluster.getProperties().topology();
            if (shardCount != 0
                    && (shardCount != existing.shards().size()
                            || (sliceCount != null && sliceCount != existing.sliceCount()))) {
                throw new UsageException("--shards and --slices cannot change an existing cluster, and " + directory
                        + " has " + existing.shards().size() + " shard servers and a slice count of "
                        + existing.sliceCount()
                        + (existing.shards().isEmpty() ? "; run 'local add-shards' to migrate it" : ""));
            }
        }

        private void warnAboutIgnoredOptions(LocalCluster cluster) {
            ClusterProperties existing = cluster.getProperties();
            if ((replicaCount != null && replicaCount != existing.replicas().size())
                    || (basePort != LocalClusterSettings.FREE_PORTS
                            && basePort != existing.replicas().get(0).address().getPort())
                    || (learnerCount != 0 && learnerCount != existing.learners().size())
                    || (tls && !existing.tls())
                    || !existing.serverSettings().entrySet().containsAll(serverSettings.entrySet())) {
                printMessage("--replicas, --learners, --base-port, --tls and --set apply on first use only; using "
                        + cluster.getConfigFile());
            }
        }
    }

    @Command(
            name = "add-shards",
            description = "Configure and start shard servers for an unsharded cluster. Then run 'shard migrate start'.")
    static final class AddShards extends DirectoryCommand {
        @Option(
                names = "--shards",
                required = true,
                paramLabel = "K",
                description = "The number of servers (3 or more).")
        private int shardCount;

        @Option(
                names = "--slices",
                paramLabel = "N",
                description = "Divide the accounts into N slices, a power of two from 2 (default: 256).")
        private int sliceCount = ShardTopology.DEFAULT_SLICE_COUNT;

        @Override
        protected ExitStatus runCommand() throws IOException {
            LocalCluster cluster = LocalCluster.open(directory).addShards(shardCount, sliceCount);
            cluster.start();
            return printReplicas(cluster);
        }
    }

    @Command(name = "stop", description = "Stop the replicas. Their data stays.")
    static final class Stop extends DirectoryCommand {
        @Option(names = "--only", paramLabel = "K", description = "Stop replica K alone.")
        private @Nullable Integer onlyReplicaId;

        @Override
        protected ExitStatus runCommand() throws IOException {
            LocalCluster cluster = LocalCluster.open(directory);
            if (onlyReplicaId == null) {
                cluster.stop();
            } else {
                cluster.getReplica(onlyReplicaId).stop();
            }
            return printReplicas(cluster);
        }
    }

    @Command(name = "restart", description = "Restart one replica at a time, while the cluster keeps accepting fills.")
    static final class Restart extends DirectoryCommand {
        @Override
        protected ExitStatus runCommand() throws IOException {
            LocalCluster cluster = LocalCluster.open(directory);
            cluster.restartReplicasInTurn();
            return printReplicas(cluster);
        }
    }
}
