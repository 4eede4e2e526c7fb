package io.ruthven.client.config;

import io.ruthven.client.file.LocalPaths;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of cluster.properties.
 *
 * @param replicas the voters in the order of their IDs. They form the cluster at its bootstrap; later its log decides
 * @param learners in the order of their IDs
 * @param credentialsDirectory relative to the file's directory
 * @param principal the identity that a client uses; replica K uses {@code replica-K} instead
 * @param serverSettings the entries {@code server.NAME} by NAME, which only a replica interprets
 */
public record ClusterProperties(
        List<ReplicaAddress> replicas,
        List<LearnerAddress> learners,
        ShardTopology topology,
        boolean tls,
        @Nullable UUID clusterId,
        String credentialsDirectory,
        String principal,
        Map<String, String> serverSettings) {
    public static final String DEFAULT_CREDENTIALS_DIRECTORY = "credentials";
    public static final String DEFAULT_PRINCIPAL = "admin";
    public static final String LEARNER_PREFIX = "learner.";
    public static final String VOTER_PREFIX = "replica.";
    private static final String SERVER_PREFIX = "server.";

    public ClusterProperties {
        Map<Integer, String> kindsById = new HashMap<>();
        replicas.forEach(voter -> registerId(kindsById, "voter", voter.id()));
        learners.forEach(learner -> registerId(kindsById, "learner", learner.getId()));
        topology.shards().forEach(shard -> registerId(kindsById, "shard server", shard.getId()));
    }

    /** Returns the voters, then the learners, then the shard servers. */
    public List<ReplicaAddress> listAllReplicas() {
        return Stream.of(
                        replicas.stream(),
                        learners.stream().map(LearnerAddress::replica),
                        topology.shards().stream().map(ShardAddress::replica))
                .flatMap(Function.identity())
                .toList();
    }

    /** Returns all IDs for a message, such as {@code 1 to 3, 5}. */
    public String formatIds() {
        int rangeLength = (int) IntStream.range(0, replicas.size())
                .takeWhile(index -> replicas.get(index).id() == index + 1)
                .count();
        return Stream.concat(
                        Stream.of("1 to " + rangeLength).filter(range -> rangeLength > 0),
                        listAllReplicas().stream().skip(rangeLength).map(replica -> String.valueOf(replica.id())))
                .collect(Collectors.joining(", "));
    }

    public static boolean requiresTls(List<ReplicaAddress> replicas) {
        return !replicas.stream().allMatch(ReplicaAddress::isLoopback);
    }

    public static ClusterProperties readFile(Path file) {
        return ReloadingFile.parseFile(file, ClusterProperties::parse);
    }

    /** Throws {@link IllegalArgumentException} if {@code text} is invalid. */
    public static ClusterProperties parse(String text) throws IOException {
        Settings settings = new Settings(text);
        List<ReplicaAddress> replicas = takeVoters(settings);
        Map<String, String> serverSettings = new TreeMap<>();
        for (String name : settings.getNames()) {
            if (name.startsWith(SERVER_PREFIX)) {
                serverSettings.put(
                        name.substring(SERVER_PREFIX.length()), settings.takeRequired(name, Function.identity()));
            }
        }
        ClusterProperties properties = new ClusterProperties(
                replicas,
                takeLearners(settings),
                takeTopology(settings),
                settings.takeOptional("tls", ClusterProperties::parseBoolean).orElse(requiresTls(replicas)),
                settings.takeOptional("cluster_id", UUID::fromString).orElse(null),
                settings.takeOptional(
                                "credentials_directory",
                                path -> LocalPaths.parsePath(path).toString())
                        .orElse(DEFAULT_CREDENTIALS_DIRECTORY),
                settings.takeOptional("principal", Function.identity()).orElse(DEFAULT_PRINCIPAL),
                serverSettings);
        settings.refuseRemaining();
        if (!properties.tls() && requiresTls(properties.listAllReplicas())) {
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
        replicas.forEach(replica -> lines.add(formatVoter(replica)));
        learners.forEach(learner -> lines.add(learner.formatText()));
        topology.shards().forEach(shard -> lines.add(shard.formatText()));
        if (!topology.shards().isEmpty()) {
            lines.add("slices=" + topology.sliceCount());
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

    /** Returns the lines that define {@code voter}. */
    public static String formatVoter(ReplicaAddress voter) {
        return formatReplica(VOTER_PREFIX, voter) + formatSite(VOTER_PREFIX, voter);
    }

    /** Returns a further line, or nothing for the default site, because release 0.3.0 refuses the setting. */
    static String formatSite(String prefix, ReplicaAddress server) {
        return server.site().equals(LearnerAddress.DEFAULT_SITE)
                ? ""
                : "\n" + prefix + server.id() + ".site=" + server.site();
    }

    static String formatReplica(String prefix, ReplicaAddress replica) {
        String text = prefix + replica.id() + ".address=" + ReplicaAddress.formatAddress(replica.address());
        InetSocketAddress httpAddress = replica.httpAddress();
        return httpAddress == null
                ? text
                : text + "\n" + prefix + replica.id() + ".http_address=" + ReplicaAddress.formatAddress(httpAddress);
    }

    private static void registerId(Map<Integer, String> kindsById, String serverKind, int id) {
        ReplicaAddress.checkId(serverKind, id);
        String otherKind = kindsById.put(id, serverKind);
        if (otherKind != null) {
            throw new IllegalArgumentException("ID " + id + " names both a " + otherKind + " and a " + serverKind);
        }
    }

    private static Stream<Integer> listIds(Settings settings, String prefix) {
        Pattern addressName = Pattern.compile(Pattern.quote(prefix) + "([1-9]\\d{0,8})\\.address");
        return settings.getNames().stream()
                .map(addressName::matcher)
                .filter(Matcher::matches)
                .map(matcher -> Integer.valueOf(matcher.group(1)))
                .sorted();
    }

    private static ShardTopology takeTopology(Settings settings) {
        List<ShardAddress> shards = listIds(settings, ShardAddress.PREFIX)
                .map(id -> new ShardAddress(
                        takeReplica(settings, ShardAddress.PREFIX, id)
                                .withSite(takeSite(settings, ShardAddress.PREFIX, id)),
                        settings.takeRequired(ShardAddress.PREFIX + id + ".failure_domain", Function.identity())))
                .toList();
        return new ShardTopology(
                shards,
                settings.takeOptional("slices", Integer::valueOf)
                        .orElse(shards.isEmpty() ? 1 : ShardTopology.DEFAULT_SLICE_COUNT));
    }

    /** Without any voter, the error names the address of the first. */
    private static List<ReplicaAddress> takeVoters(Settings settings) {
        List<Integer> ids = listIds(settings, VOTER_PREFIX).toList();
        return (ids.isEmpty() ? List.of(1) : ids)
                .stream()
                        .map(id ->
                                takeReplica(settings, VOTER_PREFIX, id).withSite(takeSite(settings, VOTER_PREFIX, id)))
                        .toList();
    }

    private static List<LearnerAddress> takeLearners(Settings settings) {
        return listIds(settings, LEARNER_PREFIX)
                .map(id -> new LearnerAddress(
                        takeReplica(settings, LEARNER_PREFIX, id),
                        takeSite(settings, LEARNER_PREFIX, id),
                        settings.takeOptional(LEARNER_PREFIX + id + ".standby_after_s", Integer::valueOf)
                                .orElse(0)))
                .toList();
    }

    private static String takeSite(Settings settings, String prefix, int id) {
        return settings.takeOptional(prefix + id + ".site", Function.identity()).orElse(LearnerAddress.DEFAULT_SITE);
    }

    private static ReplicaAddress takeReplica(Settings settings, String prefix, int id) {
        return new ReplicaAddress(
                id,
                settings.takeRequired(prefix + id + ".address", ReplicaAddress::parseAddress),
                settings.takeOptional(prefix + id + ".http_address", ReplicaAddress::parseAddress)
                        .orElse(null));
    }

    private static boolean parseBoolean(String text) {
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException("expected true or false");
        }
        return Boolean.parseBoolean(text);
    }
}
