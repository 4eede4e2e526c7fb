package io.ruthven.cli.local;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.server.security.CredentialStore;
import io.ruthven.server.security.Principal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds the first shard servers to cluster.properties and the credentials, and removes them again. */
public final class ShardRegistration {
    private static final Pattern SHARD_LINE = Pattern.compile("\\s*(shard\\.|slices\\s*[=:\\s]).*");

    private ShardRegistration() {}

    /** Parses the values of {@code --shard-addresses} and {@code --slices}. The IDs begin at {@code firstId}. */
    public static ShardTopology parseTopology(
            List<String> addresses, @Nullable Integer sliceCount, int firstId, List<ReplicaAddress> otherServers) {
        Set<InetSocketAddress> used = new HashSet<>();
        otherServers.forEach(server -> Collections.addAll(used, server.address(), server.httpAddress()));
        List<ShardAddress> shards = new ArrayList<>();
        try {
            for (String text : addresses) {
                String[] fields = text.strip().split("@", -1);
                if (fields.length != 2) {
                    throw new IllegalArgumentException("expected host:port@failure-domain, found '" + text + "'");
                }
                InetSocketAddress address = ReplicaAddress.parseAddress(fields[0]);
                if (!used.add(address)) {
                    throw new IllegalArgumentException(fields[0] + " is used by another server");
                }
                String[] location = fields[1].split("/", 2);
                String site = location.length == 2 ? location[0] : LearnerAddress.DEFAULT_SITE;
                shards.add(new ShardAddress(
                        new ReplicaAddress(firstId + shards.size(), address, null, site),
                        location[location.length - 1]));
            }
            return new ShardTopology(
                    shards,
                    Objects.requireNonNullElse(sliceCount, shards.isEmpty() ? 1 : ShardTopology.DEFAULT_SLICE_COUNT));
        } catch (IllegalArgumentException e) {
            throw new UsageException("--shard-addresses and --slices: " + e.getMessage());
        }
    }

    /** Returns the ID of the first shard server, which {@code configFile} has or would give it. */
    public static int findFirstId(Path configFile) throws IOException {
        List<ShardAddress> shards =
                ClusterProperties.readFile(configFile).topology().shards();
        return shards.isEmpty()
                ? LearnerRegistration.findNextId(configFile)
                : shards.get(0).getId();
    }

    /**
     * Appends {@code topology} to {@code configFile} and registers a credential for each server, unless the file has it.
     *
     * @param certificateFiles one per server from the firm's own authority; empty to generate credentials
     */
    public static void addShards(Path configFile, ShardTopology topology, List<Path> certificateFiles)
            throws IOException {
        ShardTopology existing = ClusterProperties.readFile(configFile).topology();
        if (existing.equals(topology)) {
            return;
        }
        if (!existing.shards().isEmpty()) {
            throw new ConfigException(
                    configFile + " already has " + existing.shards().size() + " shard servers and "
                            + existing.sliceCount() + " slices; use 'shard add' for a further server");
        }
        if (topology.sliceCount() < 2) {
            throw new UsageException("--slices must be at least 2 for a migration, not " + topology.sliceCount());
        }
        String text = LearnerRegistration.appendLines(
                configFile,
                topology.shards().stream()
                                .map(shard -> shard.formatText() + "\n")
                                .collect(Collectors.joining()) + "slices=" + topology.sliceCount());
        try (CredentialStore store = new CredentialStore(configFile, parseProperties(text))) {
            // An invalid certificate is refused before any other is registered.
            for (int index = 0; index < certificateFiles.size(); index++) {
                store.readCertificate(
                        Principal.ofShard(topology.shards().get(index).getId()), certificateFiles.get(index));
            }
            // The configuration is written last, so an interrupted call leaves only credentials, which are replaced.
            for (int index = 0; index < topology.shards().size(); index++) {
                int shardId = topology.shards().get(index).getId();
                store.reissueCredential(
                        Principal.ofShard(shardId), certificateFiles.isEmpty() ? null : certificateFiles.get(index));
            }
            LearnerRegistration.replaceText(configFile, text);
        }
    }

    /** Revokes the credentials of all shard servers, and deletes their lines from {@code configFile}. */
    public static void removeShards(Path configFile) throws IOException {
        try (CredentialStore store = new CredentialStore(configFile)) {
            for (ShardAddress shard :
                    ClusterProperties.readFile(configFile).topology().shards()) {
                LearnerRegistration.revokeCredentials(store, shard.getId());
            }
            LearnerRegistration.replaceText(
                    configFile,
                    Files.readAllLines(configFile).stream()
                            .filter(SHARD_LINE.asMatchPredicate().negate())
                            .collect(Collectors.joining("\n", "", "\n")));
        }
    }

    private static ClusterProperties parseProperties(String text) throws IOException {
        try {
            return ClusterProperties.parse(text);
        } catch (IllegalArgumentException e) {
            throw new UsageException("cannot add the shard servers: " + e.getMessage());
        }
    }
}
