package io.ruthven.client.config;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The contents of cluster.properties.
 *
 * @param replicas the voters, with IDs from 1 in order
 * @param credentialsDirectory relative to the file's directory
 * @param principal the identity that a client uses; replica K uses {@code replica-K} instead
 * @param serverSettings the entries {@code server.NAME} by NAME, which only a replica interprets
 */
public record ClusterProperties(
        List<ReplicaAddress> replicas,
        boolean tls,
        @Nullable UUID clusterId,
        String credentialsDirectory,
        String principal,
        Map<String, String> serverSettings) {
    public static final String DEFAULT_CREDENTIALS_DIRECTORY = "credentials";
    public static final String DEFAULT_PRINCIPAL = "admin";
    private static final String SERVER_PREFIX = "server.";

    public static boolean requiresTls(List<ReplicaAddress> replicas) {
        return !replicas.stream().allMatch(ReplicaAddress::isLoopback);
    }

    public static ClusterProperties readFile(Path file) {
        return ReloadingFile.parseFile(file, ClusterProperties::parse);
    }

    static ClusterProperties parse(String text) throws IOException {
        Settings settings = new Settings(text);
        List<ReplicaAddress> replicas = new ArrayList<>();
        do {
            replicas.add(takeReplica(settings, replicas.size() + 1));
        } while (settings.getNames().contains("replica." + (replicas.size() + 1) + ".address"));
        Map<String, String> serverSettings = new TreeMap<>();
        for (String name : settings.getNames()) {
            if (name.startsWith(SERVER_PREFIX)) {
                serverSettings.put(
                        name.substring(SERVER_PREFIX.length()), settings.takeRequired(name, Function.identity()));
            }
        }
        ClusterProperties properties = new ClusterProperties(
                replicas,
                settings.takeOptional("tls", ClusterProperties::parseBoolean).orElse(requiresTls(replicas)),
                settings.takeOptional("cluster_id", UUID::fromString).orElse(null),
                settings.takeOptional("credentials_directory", Function.identity())
                        .orElse(DEFAULT_CREDENTIALS_DIRECTORY),
                settings.takeOptional("principal", Function.identity()).orElse(DEFAULT_PRINCIPAL),
                serverSettings);
        settings.refuseRemaining();
        if (!properties.tls() && requiresTls(replicas)) {
            throw new IllegalArgumentException("tls=false is allowed only if every address is a loopback address");
        }
        return properties;
    }

    /** Returns the credentials directory, given the {@code file} that these properties were read from. */
    public CredentialsDirectory resolveCredentials(Path file) {
        return new CredentialsDirectory(
                file.toAbsolutePath().resolveSibling(credentialsDirectory).normalize());
    }

    public String formatText() {
        List<String> lines = new ArrayList<>();
        for (ReplicaAddress replica : replicas) {
            lines.add("replica." + replica.id() + ".address=" + ReplicaAddress.formatAddress(replica.address()));
            InetSocketAddress httpAddress = replica.httpAddress();
            if (httpAddress != null) {
                lines.add("replica." + replica.id() + ".http_address=" + ReplicaAddress.formatAddress(httpAddress));
            }
        }
        lines.add("tls=" + tls);
        if (clusterId != null) {
            lines.add("cluster_id=" + clusterId);
        }
        lines.add("credentials_directory=" + credentialsDirectory);
        lines.add("principal=" + principal);
        new TreeMap<>(serverSettings).forEach((name, value) -> lines.add(SERVER_PREFIX + name + "=" + value));
        return String.join("\n", lines) + "\n";
    }

    private static ReplicaAddress takeReplica(Settings settings, int id) {
        return new ReplicaAddress(
                id,
                settings.takeRequired("replica." + id + ".address", ReplicaAddress::parseAddress),
                settings.takeOptional("replica." + id + ".http_address", ReplicaAddress::parseAddress)
                        .orElse(null));
    }

    private static boolean parseBoolean(String text) {
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException("expected true or false");
        }
        return Boolean.parseBoolean(text);
    }
}
