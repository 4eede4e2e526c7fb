package io.ruthven.simulator.cluster;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.Trace;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas and clients of one simulation. Virtual time advances only inside the {@code run} and {@code await} methods. */
public final class SimulatedCluster {
    /** The virtual time within which a cluster without faults must complete anything. */
    public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    static final String CLIENT_PRINCIPAL = "operator";

    private static final int MAX_SHARD_COUNT = 4;

    private final Scheduler scheduler;
    private final Trace trace;
    private final Network network;
    private final RaftSettings raftSettings;
    private final int checkpointCommandCount;
    private final ReferenceModel model = new ReferenceModel();
    private final LogChecker logChecker;
    private final AnswerChecker answerChecker;
    private final Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
    private final List<SimulatedReplica> replicas = new ArrayList<>();

    private final List<LearnerAddress> learnerAddresses = new ArrayList<>();
    private final List<SimulatedReplica> learners = new ArrayList<>();
    private final VoterRoster roster = new VoterRoster(replicas, learners, addresses, learnerAddresses);
    private final boolean isShardedFromStart;
    private ShardTopology topology;
    private long firstShardedPosition;
    private final List<SimulatedShardServer> shards = new ArrayList<>();
    private PrincipalRegistry principals = PrincipalRegistry.EMPTY.withToken(
            new Principal(CLIENT_PRINCIPAL, Role.ADMINISTRATOR), new Token(CLIENT_PRINCIPAL));
    private @Nullable SimulatedArchive archive;
    private HistorySettings historySettings = HistorySettings.TINY;
    private long overflowAllowance = StartSharding.MAX_ALLOWANCE;
    private int maxInlineRowCount = WatchRows.MAX_INSTRUMENT_ROW_COUNT;
    private int clientCount;
    private boolean bootstrapped;

    /** Starts replicas with empty disks. Each process start draws a new shard count. */
    public SimulatedCluster(
            Scheduler scheduler, int voterCount, RaftSettings raftSettings, int checkpointCommandCount) {
        this(scheduler, voterCount, raftSettings, checkpointCommandCount, ShardTopology.UNSHARDED);
    }

    /** Also starts the shard servers of {@code topology}. */
    public SimulatedCluster(
            Scheduler scheduler,
            int voterCount,
            RaftSettings raftSettings,
            int checkpointCommandCount,
            ShardTopology topology) {
        isShardedFromStart = !topology.shards().isEmpty();
        this.topology = topology;
        this.scheduler = scheduler;
        this.raftSettings = raftSettings;
        this.checkpointCommandCount = checkpointCommandCount;
        trace = new Trace(scheduler);
        network = new Network(scheduler, AnswerChecker::checkFrame);
        logChecker = new LogChecker(model, trace, roster);
        answerChecker = new AnswerChecker(model, trace);
        for (int id = 1; id <= voterCount; id++) {
            String host = SimulatedReplica.formatHost(id);
            addresses.put(id, InetSocketAddress.createUnresolved(host, 1));
            principals = principals.withToken(Principal.ofReplica(id), new Token(host));
        }
        addresses.keySet().forEach(id -> replicas.add(new SimulatedReplica(this, id)));
        startShardServers();
    }

    /** Starts the servers of a migration. Every running process reloads its configuration. */
    public void addShardServers(ShardTopology added) {
        topology = added;
        firstShardedPosition = Long.MAX_VALUE;
        startShardServers();
    }

    public void recordDrop(long position) {
        logChecker.checkDrop(position);
        firstShardedPosition = position;
    }

    /** Returns the position from which every cut is known to have the slices of {@link #getTopology}. */
    public long getFirstShardedPosition() {
        return firstShardedPosition;
    }

    boolean hasMigration() {
        return isSharded() && !isShardedFromStart;
    }

    private void startShardServers() {
        for (ShardAddress shard : topology.shards()) {
            Principal principal = Principal.ofShard(shard.getId());
            principals = principals.withToken(principal, new Token(principal.name()));
            shards.add(new SimulatedShardServer(this, shard));
        }
    }

    /** Bootstraps the cluster as an operator does, and waits until every replica is ACTIVE. */
    public void bootstrap() {
        SimulatedClient operator = startClient(ClientSettings.DEFAULT);
        if (awaitResult(operator.callAsOperator(RuthvenClient::bootstrap)).isEmpty()) {
            throw new AssertionError("bootstrap failed: " + replicas);
        }
        operator.getProcess().close();
        awaitHealthyReplicas();
        bootstrapped = true;
    }

    /** Restarts every replica with a shared archive directory. */
    public void restartWithArchive() {
        archive = new SimulatedArchive();
        replicas.forEach(SimulatedReplica::restart);
    }

    public void restartWithHistorySettings(HistorySettings settings) {
        historySettings = settings;
        replicas.forEach(SimulatedReplica::restart);
    }

    /** Takes effect only before {@link #bootstrap}. */
    public void restartWithOverflowAllowance(long allowance) {
        overflowAllowance = allowance;
        replicas.forEach(SimulatedReplica::restart);
    }

    /** Makes leaders stage the actions on more than {@code rowCount} rows. */
    public void restartWithMaxInlineRowCount(int rowCount) {
        maxInlineRowCount = rowCount;
        replicas.forEach(SimulatedReplica::restart);
    }

    public Optional<SimulatedArchive> findArchive() {
        return Optional.ofNullable(archive);
    }

    public SimulatedClient startClient(ClientSettings settings) {
        clientCount++;
        return new SimulatedClient(this, answerChecker, "client-" + clientCount, settings);
    }

    /** Starts learners with empty disks. No running process is told their addresses. */
    public List<SimulatedReplica> addLearners(int count) {
        int firstId = replicas.size() + learners.size() + 1;
        for (int id = firstId; id < firstId + count; id++) {
            InetSocketAddress address = InetSocketAddress.createUnresolved(SimulatedReplica.formatHost(id), 1);
            learnerAddresses.add(
                    new LearnerAddress(new ReplicaAddress(id, address, null), LearnerAddress.DEFAULT_SITE));
            setLearnerRegistered(id, true);
        }
        List<SimulatedReplica> added = IntStream.range(firstId, firstId + count)
                .mapToObj(id -> new SimulatedReplica(this, id))
                .toList();
        learners.addAll(added);
        return added;
    }

    /** Starts learners with a voter's credential, restarts each voter with their addresses, and waits for all. */
    public List<SimulatedReplica> addFutureVoters(int count) {
        roster.allowChanges();
        List<SimulatedReplica> added = addLearners(count);
        for (SimulatedReplica voter : replicas) {
            voter.restart();
            awaitHealthyReplicas();
        }
        added.forEach(learner -> runUntil("the learners to catch up", learner::isHealthy));
        return added;
    }

    /** Issues or revokes a learner's credential, which is all that the voters know of it. */
    public void setLearnerRegistered(int id, boolean isRegistered) {
        Principal principal = roster.allowsChanges() ? Principal.ofReplica(id) : Principal.ofLearner(id);
        principals = principals.withoutCredentials(principals.getCredentials(principal.name()));
        if (isRegistered) {
            principals = principals.withToken(principal, new Token(principal.name()));
        }
    }

    public List<SimulatedReplica> getLearners() {
        return Collections.unmodifiableList(learners);
    }

    public VoterRoster getRoster() {
        return roster;
    }

    public ShardTopology getTopology() {
        return topology;
    }

    public boolean isSharded() {
        return !topology.shards().isEmpty();
    }

    public List<SimulatedShardServer> getShards() {
        return Collections.unmodifiableList(shards);
    }

    public List<SimulatedShardServer> listShards(String failureDomain) {
        return shards.stream()
                .filter(shard -> shard.getFailureDomain().equals(failureDomain))
                .toList();
    }

    /** Returns a request for a cut in the cluster's default format. */
    public CreateCut createCutCommand(String requestId) {
        return new CreateCut(requestId, "", getCutFormat());
    }

    public int getCutFormat() {
        return isSharded() ? CutRoot.FORMAT_VERSION : CreateCut.FORMAT_VERSION;
    }

    /** Returns the lowest position that can have a past cut. StartSharding follows the genesis. */
    public long getFirstCutPosition() {
        return isShardedFromStart ? 2 : 1;
    }

    /** Returns the voters. */
    public List<SimulatedReplica> getReplicas() {
        return Collections.unmodifiableList(replicas);
    }

    /** Returns the running replica that leads the highest term. */
    public Optional<SimulatedReplica> findLeader() {
        return replicas.stream()
                .filter(replica -> replica.getLeaderTerm() > 0)
                .max(Comparator.comparingLong(SimulatedReplica::getLeaderTerm));
    }

    /** Replaces any partition with one between {@code side} and the other replicas. Clients reach both sides. */
    public void isolateReplicas(List<SimulatedReplica> side) {
        Map<String, Boolean> sides = new HashMap<>();
        Stream.concat(replicas.stream(), learners.stream())
                .forEach(replica -> sides.put(replica.getHost(), side.contains(replica)));
        network.setPartition((sender, recipient) -> sides.containsKey(sender)
                && sides.containsKey(recipient)
                && !sides.get(sender).equals(sides.get(recipient)));
    }

    public void runFor(Duration duration) {
        scheduler.runUntil(() -> false, duration.toNanos());
    }

    /** Fails, naming {@code goal}, unless {@code condition} holds within {@link #PROGRESS_TIMEOUT}. */
    public void runUntil(String goal, BooleanSupplier condition) {
        if (!scheduler.runUntil(condition, PROGRESS_TIMEOUT.toNanos())) {
            StringJoiner message = new StringJoiner("\n  ").add("no progress: timed out waiting for " + goal);
            replicas.forEach(replica -> message.add(replica.toString()));
            throw new AssertionError(message);
        }
    }

    public <T> T awaitResult(CompletableFuture<T> call) {
        runUntil("a client's call", call::isDone);
        return call.join();
    }

    public void awaitHealthyReplicas() {
        for (SimulatedReplica replica : List.copyOf(replicas)) {
            runUntil("every replica to be ACTIVE and repaired", replica::isHealthy);
            replica.updateDiskCondition();
        }
    }

    /** Lets the scrub find what no read has found, and waits for every repair. */
    public void awaitRepairs() {
        awaitScrub();
        if (replicas.stream().anyMatch(SimulatedReplica::hasCorruptUnsealedFile)) {
            awaitResult(startClient(ClientSettings.DEFAULT).submitCommand(new Checkpoint()));
            runUntil(
                    "the corrupt files to be sealed",
                    () -> replicas.stream().noneMatch(SimulatedReplica::hasCorruptUnsealedFile));
            awaitScrub();
        }
    }

    private void awaitScrub() {
        if (replicas.stream().anyMatch(SimulatedReplica::hasBadDisk)) {
            runFor(Duration.ofNanos(2 * StoreSettings.TINY.scrubIntervalNs()));
            replicas.forEach(replica -> runUntil("the repair of " + replica.getHost(), replica::isRepaired));
        }
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SplittableRandom getRandom() {
        return scheduler.getRandom();
    }

    public Network getNetwork() {
        return network;
    }

    public Trace getTrace() {
        return trace;
    }

    public ReferenceModel getModel() {
        return model;
    }

    boolean isBootstrapped() {
        return bootstrapped;
    }

    LogChecker getLogChecker() {
        return logChecker;
    }

    PrincipalRegistry getPrincipals() {
        return principals;
    }

    /** A principal's token is its name. */
    ClusterConfig createConfig(String principalName) {
        ClusterProperties properties = roster.createProperties(topology);
        IdentityHashMap<ShardTopology, ClusterProperties> reloaded = new IdentityHashMap<>();
        return ClusterConfig.of(
                () -> reloaded.computeIfAbsent(topology, current -> VoterRoster.replaceTopology(properties, current)),
                new Token(principalName));
    }

    ReplicaSettings createSettings() {
        return ReplicaSettings.createSmall(
                        raftSettings,
                        getRandom().nextInt(MAX_SHARD_COUNT) + 1,
                        checkpointCommandCount,
                        archive == null ? StoreSettings.TINY : StoreSettings.TINY.withArchive(archive),
                        historySettings,
                        isSharded() && getRandom().nextInt(4) > 0 ? FeedLimits.TINY : FeedLimits.DEFAULT)
                .withRowLimits(overflowAllowance, maxInlineRowCount);
    }
}
