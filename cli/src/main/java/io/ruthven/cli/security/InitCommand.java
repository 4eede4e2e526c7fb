package io.ruthven.cli.security;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.ShardRegistration;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.server.security.ClusterInitializer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven init}. */
@Command(name = "init", description = "Create the configuration and credentials of a new cluster.")
public final class InitCommand extends BaseCommand {
    @Option(names = "--directory", paramLabel = "DIR", required = true, description = "The output directory.")
    private Path directory;

    @Option(
            names = "--addresses",
            paramLabel = "HOST:PORT[@SITE]",
            split = ",",
            required = true,
            description = "The address of each replica, in ID order. A replica serves HTTP on PORT + 1.")
    private List<String> addresses;

    @Option(
            names = "--shard-addresses",
            paramLabel = "HOST:PORT@[SITE/]DOMAIN",
            split = ",",
            description =
                    "Keep the rows on these shard servers, in at least 3 failure domains. Their IDs follow the replicas'.")
    private List<String> shardAddresses = new ArrayList<>();

    @Option(
            names = "--slices",
            paramLabel = "N",
            description = "With --shard-addresses: divide the accounts into N slices, a power of two (default: 256).")
    private @Nullable Integer sliceCount;

    @Option(names = "--tls", description = "Use TLS on loopback too. Any other address implies it.")
    private boolean tls;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            description = "Trust your own certificate authority (PEM) and generate no credentials.")
    private @Nullable Path authorityFile;

    @Override
    protected ExitStatus runCommand() throws IOException {
        List<ReplicaAddress> replicas = parseReplicas();
        ShardTopology topology =
                ShardRegistration.parseTopology(shardAddresses, sliceCount, replicas.size() + 1, replicas);
        Path configFile = authorityFile == null
                ? ClusterInitializer.createCluster(directory, replicas, topology, tls, Map.of())
                : ClusterInitializer.createClusterWithAuthority(directory, replicas, topology, authorityFile);
        ClusterProperties properties = ClusterProperties.readFile(configFile);
        printResult(new JsonObject()
                .put("config", configFile.toAbsolutePath())
                .put(
                        "credentials_directory",
                        properties.resolveCredentials(configFile).path())
                .put("tls", properties.tls()));
        return ExitStatus.SUCCESS;
    }

    private List<ReplicaAddress> parseReplicas() {
        if (!LocalClusterSettings.REPLICA_COUNTS.contains(addresses.size())) {
            throw new UsageException(
                    "--addresses has " + addresses.size() + " addresses; expected 3 or 5, or 1 for tests");
        }
        List<ReplicaAddress> replicas = new ArrayList<>();
        List<InetSocketAddress> used = new ArrayList<>();
        for (String text : addresses) {
            try {
                String[] fields = text.strip().split("@", 2);
                InetSocketAddress address = ReplicaAddress.parseAddress(fields[0]);
                InetSocketAddress http =
                        InetSocketAddress.createUnresolved(address.getHostString(), address.getPort() + 1);
                if (used.contains(address) || used.contains(http)) {
                    throw new UsageException(
                            "--addresses: " + text + " overlaps another replica, which uses PORT and PORT + 1");
                }
                used.addAll(List.of(address, http));
                replicas.add(new ReplicaAddress(
                        replicas.size() + 1,
                        address,
                        http,
                        fields.length == 2 ? fields[1] : LearnerAddress.DEFAULT_SITE));
            } catch (IllegalArgumentException e) {
                throw new UsageException("--addresses: " + e.getMessage());
            }
        }
        return replicas;
    }
}
