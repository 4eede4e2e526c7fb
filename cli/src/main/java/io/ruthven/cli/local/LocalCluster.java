package io.ruthven.cli.local;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.server.security.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replica and shard server processes of one directory. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final String BOOTSTRAP_MARKER_NAME = "bootstrap.pending";

    private final Path configFile;
    private final ClusterProperties properties;
    private final List<LocalReplica> replicas;
    private final ServerCommandLine commandLine;

    private LocalCluster(Path directory, ServerCommandLine commandLine) throws IOException {
        if (!existsIn(directory)) {
            throw new UsageException(
                    directory + " is not a local cluster: it has no " + ClusterInitializer.CONFIG_FILE_NAME);
        }
        Path file = directory.toRealPath().resolve(ClusterInitializer.CONFIG_FILE_NAME);
        configFile = file;
        this.commandLine = commandLine;
        properties = ClusterProperties.readFile(file);
        replicas = properties.listAllReplicas().stream()
                .map(replica -> new LocalReplica(
                        replica.id(),
                        replica.address().getPort(),
                        file,
                        commandLine.createCommand(properties, replica.id())))
                .toList();
    }

    /** Writes the configuration and credentials of a new cluster. Replicas that the result starts end with this JVM. */
    public static LocalCluster create(Path directory, LocalClusterSettings settings) throws IOException {
        if (existsIn(directory) || Files.exists(directory.resolve("replica-1.log"))) {
            throw new UsageException("cannot create a cluster in " + directory + ": it has the files of another");
        }
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
        }
        Files.writeString(directory.resolve(BOOTSTRAP_MARKER_NAME), "");
        int voterCount = settings.replicaCount();
        int replicaCount = voterCount + settings.learnerCount();
        List<ReplicaAddress> addresses =
                LoopbackPorts.assignAddresses(replicaCount + settings.shardCount(), settings.basePort());
        ShardTopology topology = createTopology(addresses, replicaCount + 1, settings.sliceCount());
        Path configFile = ClusterInitializer.createCluster(
                directory, addresses.subList(0, voterCount), topology, settings.tls(), settings.serverSettings());
        for (ReplicaAddress address : addresses.subList(voterCount, replicaCount)) {
            LearnerRegistration.addLearner(configFile, new LearnerAddress(address, LearnerAddress.DEFAULT_SITE), null);
        }
        LocalCluster cluster = new LocalCluster(directory, new ServerCommandLine(settings.jvmOptions(), true));
        for (Map.Entry<Integer, Map<String, String>> overrides :
                settings.replicaSettings().entrySet()) {
            cluster.overrideSettings(overrides.getKey(), overrides.getValue());
        }
        return cluster;
    }

    /** Opens an existing cluster. Replicas that the result starts outlive this JVM. */
    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(directory, ServerCommandLine.DETACHED);
    }

    /** Returns null unless {@code configFile} is that of a local cluster that has started the replica and still lists it. */
    public static @Nullable LocalReplica findProcess(Path configFile, int replicaId) throws IOException {
        Path directory = configFile.resolveSibling(".");
        if (!existsIn(directory) || !Files.exists(directory.resolve("replica-" + replicaId + ".pid"))) {
            return null;
        }
        LocalCluster cluster = open(directory);
        return cluster.getReplicaIds().contains(replicaId) ? cluster.getReplica(replicaId) : null;
    }

    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(ClusterInitializer.CONFIG_FILE_NAME));
    }

    /** Returns an administrator's configuration. */
    public Path getConfigFile() {
        return configFile;
    }

    public ClusterProperties getProperties() {
        return properties;
    }

    /** Returns the IDs of the voters, then of the learners, then of the shard servers. */
    public List<Integer> getReplicaIds() {
        return replicas.stream().map(LocalReplica::getId).toList();
    }

    public List<Integer> getShardIds() {
        return properties.topology().shards().stream().map(ShardAddress::getId).toList();
    }

    /** Returns the process of a voter, learner or shard server. */
    public LocalReplica getReplica(int replicaId) {
        return replicas.stream()
                .filter(replica -> replica.getId() == replicaId)
                .findFirst()
                .orElseThrow(() -> new UsageException(
                        "replica " + replicaId + " does not exist; the IDs are " + properties.formatIds()));
    }

    /** Gives one replica its own values of some server settings, from its next start. */
    public void overrideSettings(int replicaId, Map<String, String> overrides) throws IOException {
        Map<String, String> serverSettings = new TreeMap<>(properties.serverSettings());
        serverSettings.putAll(overrides);
        ClusterProperties overridden = new ClusterProperties(
                properties.replicas(),
                properties.learners(),
                properties.topology(),
                properties.tls(),
                properties.clusterId(),
                properties.credentialsDirectory(),
                properties.principal(),
                serverSettings);
        Files.writeString(getReplica(replicaId).getOwnConfigFile(), overridden.formatText());
    }

    /** Configures shard servers on the ports after the replicas', and returns the cluster with them. They do not run yet. */
    public LocalCluster addShards(int shardCount, int sliceCount) throws IOException {
        int firstId = ShardRegistration.findFirstId(configFile);
        ReplicaAddress voter = properties.replicas().get(0);
        int basePort = voter.address().getPort() - voter.id() + 1;
        if (shardCount < Slices.COPY_COUNT || firstId + shardCount - 1 > LoopbackPorts.MAX_SERVER_COUNT) {
            throw new UsageException("--shards must be from " + Slices.COPY_COUNT + " to "
                    + (LoopbackPorts.MAX_SERVER_COUNT - firstId + 1) + ", not " + shardCount);
        }
        // A repeated call keeps the addresses.
        List<ReplicaAddress> addresses = getShardIds().size() == shardCount
                ? properties.topology().shards().stream()
                        .map(ShardAddress::replica)
                        .toList()
                : LoopbackPorts.assignFurtherAddresses(firstId, shardCount, basePort);
        try {
            ShardRegistration.addShards(configFile, createTopology(addresses, firstId, sliceCount), List.of());
        } catch (IllegalArgumentException e) {
            throw new UsageException("--slices: " + e.getMessage());
        }
        return new LocalCluster(configFile.resolveSibling("."), commandLine);
    }

    private static ShardTopology createTopology(List<ReplicaAddress> addresses, int firstShardId, int sliceCount) {
        return ShardTopology.withDefaultDomains(
                addresses.stream()
                        .filter(address -> address.id() >= firstShardId)
                        .map(shard -> new ReplicaAddress(shard.id(), shard.address(), null))
                        .toList(),
                sliceCount);
    }

    /**
     * Starts each replica that is not running, bootstraps a new cluster, and returns when there is a leader and the
     * started replicas are active. Only then does the cluster tolerate the next failure.
     */
    public void start() throws IOException {
        Path bootstrapMarker = configFile.resolveSibling(BOOTSTRAP_MARKER_NAME);
        if (replicas.stream()
                .anyMatch(replica -> Files.exists(replica.getLogFile()) && !Files.exists(replica.getDataDirectory()))) {
            // The operator may have bootstrapped by hand, and a deleted data directory never makes a new cluster.
            Files.deleteIfExists(bootstrapMarker);
        }
        Map<LocalReplica, Process> started = new LinkedHashMap<>();
        for (LocalReplica replica : replicas) {
            if (!replica.isRunning()) {
                started.put(replica, replica.spawnProcess());
            }
        }
        started.forEach(LocalReplica::waitUntilListening);
        if (Files.exists(bootstrapMarker)) {
            bootstrapCluster();
            Files.delete(bootstrapMarker);
        }
        Collection<LocalReplica> expected = omitIdleShards(started.keySet(), replicas);
        waitForStatus(
                replicas,
                status -> hasQuorum(status)
                        && status.replicas().stream()
                                .filter(replica -> isVoter(status, replica))
                                .allMatch(ReplicaStatus::isServing)
                        && areActive(status, expected));
    }

    /** Returns the ID of a leader that a majority follows. */
    public int waitForLeader() {
        return waitForStatus(List.of(), this::hasQuorum).findLeaderId().orElseThrow();
    }

    /** Waits until there is a leader and every running replica is active. */
    public void waitUntilActive() {
        List<LocalReplica> running =
                replicas.stream().filter(LocalReplica::isRunning).toList();
        Collection<LocalReplica> expected = omitIdleShards(running, running);
        waitForStatus(running, status -> hasQuorum(status) && areActive(status, expected));
    }

    /** Restarts one replica at a time, the leader last, and waits after each until all are active. */
    public void restartReplicasInTurn() throws IOException {
        start();
        waitUntilActive();
        int leaderId = waitForLeader();
        for (int offset = 0; offset < replicas.size(); offset++) {
            LocalReplica replica = replicas.get((leaderId + offset) % replicas.size());
            replica.stop();
            replica.start();
            waitUntilActive();
        }
    }

    /** Stops all replicas with SIGTERM. */
    public void stop() {
        replicas.forEach(LocalReplica::requestStop);
        replicas.forEach(LocalReplica::waitUntilStopped);
    }

    /** Stops all replicas with SIGKILL. */
    public void kill() {
        replicas.forEach(LocalReplica::requestKill);
        replicas.forEach(LocalReplica::waitUntilStopped);
    }

    /** Kills the replicas and keeps the directory. */
    @Override
    public void close() {
        kill();
    }

    private void bootstrapCluster() {
        ClusterStatus status =
                waitForStatus(replicas, current -> current.unreachable().isEmpty());
        if (status.replicas().stream().allMatch(replica -> replica.term() == 0)) {
            try (RuthvenClient client = RuthvenClient.connect(ClusterConfig.load(configFile), ClientSettings.DEFAULT)) {
                client.bootstrap().join();
            } catch (CompletionException e) {
                // A replica that fails late in its start closes its connections just before it exits. Its log has the
                // cause.
                Polling.waitUntil(STATUS_TIMEOUT, () -> !replicas.stream().allMatch(LocalReplica::isRunning));
                replicas.forEach(LocalReplica::checkRunning);
                throw e;
            }
        }
    }

    /** Shard servers become active only once a migration has started. */
    private Collection<LocalReplica> omitIdleShards(
            Collection<LocalReplica> servers, List<LocalReplica> expectedRunning) {
        if (!getShardIds().isEmpty()) {
            waitForStatus(expectedRunning, this::hasQuorum);
            ClientSettings settings = ClientSettings.DEFAULT.withTimeout(READY_TIMEOUT);
            try (RuthvenClient client = RuthvenClient.connect(ClusterConfig.load(configFile), settings)) {
                if (client.getMigrationStatus().join().phase() == MigrationStatus.Phase.UNSHARDED) {
                    return servers.stream()
                            .filter(server -> !getShardIds().contains(server.getId()))
                            .toList();
                }
            }
        }
        return servers;
    }

    private boolean hasQuorum(ClusterStatus status) {
        int leaderId = status.findLeaderId().orElse(-1);
        return status.replicas().stream()
                        .filter(replica ->
                                isVoter(status, replica) && replica.isServing() && replica.leaderId() == leaderId)
                        .count()
                > status.voterIds().size() / 2;
    }

    private static boolean isVoter(ClusterStatus status, ReplicaStatus replica) {
        return status.voterIds().contains(replica.replicaId());
    }

    /** The status omits a removed voter. */
    private static boolean areActive(ClusterStatus status, Collection<LocalReplica> expected) {
        List<Integer> expectedIds = expected.stream().map(LocalReplica::getId).toList();
        return expectedIds.stream().noneMatch(id -> status.unreachable().containsKey(id))
                && status.replicas().stream()
                        .allMatch(replica -> replica.isServing() || !expectedIds.contains(replica.replicaId()));
    }

    private static String describeStatus(ClusterStatus status) {
        return Stream.concat(
                        status.replicas().stream()
                                .map(replica -> ("replica " + replica.replicaId() + " is "
                                                + replica.role().getLabel() + " " + replica.waitingFor())
                                        .strip()),
                        status.unreachable().values().stream())
                .collect(Collectors.joining("; "));
    }

    /** Polls until {@code condition} holds, and fails at once if one of {@code expectedRunning} exits. */
    private ClusterStatus waitForStatus(List<LocalReplica> expectedRunning, Predicate<ClusterStatus> condition) {
        ClientSettings settings = ClientSettings.DEFAULT.withTimeout(STATUS_TIMEOUT);
        try (RuthvenClient client = RuthvenClient.connect(ClusterConfig.load(configFile), settings)) {
            ClusterStatus status = Polling.pollUntil(READY_TIMEOUT, condition, () -> {
                expectedRunning.forEach(LocalReplica::checkRunning);
                return client.getStatusWithLearners().join();
            });
            if (!condition.test(status)) {
                throw new CommandFailedException("the cluster is not ready after " + READY_TIMEOUT.toSeconds() + " s: "
                        + describeStatus(status));
            }
            return status;
        }
    }
}
