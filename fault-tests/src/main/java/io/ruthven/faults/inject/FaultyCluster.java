package io.ruthven.faults.inject;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Local replica processes that reach each other through proxies. Replica K runs K position shards. */
public final class FaultyCluster implements AutoCloseable {
    /** The ports from a base port. The proxies use those above the cluster's own. */
    private static final int PORT_COUNT = 300;

    private static final int CLUSTER_PORT_COUNT = 100;

    private static final Duration VOTER_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(10);

    /** Long enough for many commits, and shorter than a replay. */
    private static final Duration BARE_MAJORITY_DURATION = Duration.ofMillis(100);

    // Each pause is shorter than the election timeout.
    private static final int THROTTLED_PAUSE_MS = 90;
    private static final int THROTTLED_RUN_MS = 10;

    private final LocalCluster cluster;
    private final ProxyNetwork network;
    private final int replicaCount;
    private final VoterReplacer voters;
    private int shardFaultCount;

    public FaultyCluster(Path directory, LocalClusterSettings settings) throws IOException {
        cluster = LocalCluster.create(directory, settings);
        network = settings.basePort() == LocalClusterSettings.FREE_PORTS
                ? new ProxyNetwork()
                : new ProxyNetwork(settings.basePort() + CLUSTER_PORT_COUNT, settings.basePort() + PORT_COUNT);
        replicaCount = settings.replicaCount();
        voters = new VoterReplacer(cluster);
    }

    /** Starts the replicas and returns an administrator's configuration, which bypasses the proxies. */
    public ClusterConfig startReplicas() throws IOException {
        for (int replicaId : cluster.getReplicaIds()) {
            writeReplicaConfig(replicaId);
        }
        cluster.start();
        return ClusterConfig.load(cluster.getConfigFile());
    }

    public Path getConfigFile() {
        return cluster.getConfigFile();
    }

    /**
     * Injects {@code fault}, ends it, and waits until every replica is active. Throws if one has exited by itself.
     *
     * @param leaderOffset 0 to target the leader, or the distance from its ID to that of a follower
     * @param minorityProbe called with the ID of a replica while that replica must not acknowledge anything
     * @param progressCheck called while the fault lasts, if the cluster must work despite it
     * @return the {@link System#nanoTime} of the fault's end, before the stopped processes start again
     */
    public long injectFault(
            Fault fault, int leaderOffset, Duration duration, IntConsumer minorityProbe, Runnable progressCheck)
            throws IOException, InterruptedException {
        int targetIndex = voters.getVoterIds().indexOf(cluster.waitForLeader()) + leaderOffset;
        List<LocalReplica> replicas = IntStream.range(targetIndex, targetIndex + replicaCount)
                .mapToObj(index -> cluster.getReplica(voters.getVoterIds().get(index % replicaCount)))
                .toList();
        requireAllRunning();
        LocalReplica target = replicas.get(0);
        List<LocalReplica> others = replicas.subList(1, replicaCount);
        List<LocalReplica> domain = fault.needsShards() ? selectNextDomain() : List.of();
        List<LocalReplica> successors =
                voters.findSuccessorId().stream().mapToObj(cluster::getReplica).toList();
        switch (fault) {
            case KILL_SHARD -> List.of(domain.get(0), target).forEach(LocalReplica::kill);
            case PAUSE_DOMAIN -> domain.forEach(LocalReplica::pause);
            case PARTITION_DOMAIN -> blockBothDirections(domain, listReplicas(false));
            case LOSE_DOMAIN -> {
                target.pause();
                domain.forEach(FaultyCluster::eraseDisk);
            }
            case KILL_ALL_SHARDS -> listReplicas(true).forEach(LocalReplica::kill);
            case OLD_SHARD_DISK -> revertDisk(domain.get(0), duration);
            case DAMAGED_SLICE_FILES -> {
                for (LocalReplica server : domain) {
                    ShardDiskFaults.damageFiles(server);
                }
            }
            case CLONED_SHARD_DISK -> ShardDiskFaults.runClone(cluster, domain.get(0));
            case ALTERED_FEED -> alterFeeds(domain);
            case DRAIN_SHARD -> {
                ShardDiskFaults.setDrained(cluster, domain.get(0), true);
                Thread.sleep(duration.toMillis());
                domain.get(0).kill();
            }
            case KILL -> target.kill();
            case TERMINATE -> target.stop();
            case PAUSE -> target.pause();
            case KILL_ALL -> cluster.kill();
            case EMPTY_DISK -> eraseDisk(target);
            case OLD_DISK -> revertDisk(target, duration);
            case STALE_MAJORITY -> formStaleMajority(target, others, duration, minorityProbe);
            case REPLAYING_VOTER -> commitThroughReplayingVoter(target, others);
            case REPLACE_VOTER -> voters.replaceVoter(target.getId(), () -> {});
            case REPLACE_DEAD_VOTER -> {
                target.kill();
                voters.replaceVoter(target.getId(), () -> {});
            }
            case KILL_DURING_VOTER_CHANGE -> voters.replaceVoter(target.getId(), target::kill);
            case ISOLATE_ADDED_VOTER ->
                voters.replaceVoter(target.getId(), () -> blockBothDirections(successors, replicas), () -> {
                    target.kill();
                    network.unblockAll();
                });
            case EMPTY_ADDED_VOTER -> {
                voters.replaceVoter(target.getId(), () -> {});
                successors.forEach(FaultyCluster::eraseDisk);
            }
            case KILL_IN_PREFERRED_SITE -> PreferredSiteFault.injectFault(cluster, replicas);
            case KILL_OTHERS -> others.forEach(LocalReplica::kill);
            case INBOUND_PARTITION -> blockTraffic(others, List.of(target));
            case ONE_WAY_PARTITION -> blockTraffic(List.of(target), others);
            case PARTITION ->
                blockBothDirections(
                        replicas.subList(0, replicaCount / 2), replicas.subList(replicaCount / 2, replicaCount));
            case PARTIAL_PARTITION -> blockBothDirections(List.of(target), others.subList(0, 1));
            case SLOW_LINK -> network.limitBandwidth(target.getId());
            case SLOW_PROCESS -> throttleProcess(target, duration, progressCheck);
            case LEARNER_DISKS -> {
                replaceLearnerDisks(duration);
                target.kill();
            }
            case RESTART_IN_BARE_MAJORITY -> {
                replicas.subList(0, replicaCount / 2 + 1).forEach(LocalReplica::kill);
                target.start();
                progressCheck.run();
            }
        }
        if (fault == Fault.KILL_OTHERS || fault == Fault.ONE_WAY_PARTITION || fault == Fault.PARTITION) {
            // The learners still reach the target, and would complete its quorum if they counted.
            minorityProbe.accept(target.getId());
        }
        Thread.sleep(duration.toMillis());
        if (fault.keepsMajority() && fault != Fault.KILL_ALL_SHARDS) {
            progressCheck.run();
        }
        long endNs = System.nanoTime();
        network.unblockAll();
        List<LocalReplica> stopped = switch (fault) {
            case PAUSE,
                    PARTITION,
                    ONE_WAY_PARTITION,
                    INBOUND_PARTITION,
                    PARTIAL_PARTITION,
                    SLOW_LINK,
                    SLOW_PROCESS,
                    REPLACE_VOTER,
                    ALTERED_FEED,
                    PAUSE_DOMAIN,
                    PARTITION_DOMAIN -> List.of();
            case KILL_SHARD -> List.of(domain.get(0), target);
            case LOSE_DOMAIN, DAMAGED_SLICE_FILES -> domain;
            case OLD_SHARD_DISK, CLONED_SHARD_DISK, DRAIN_SHARD -> domain.subList(0, 1);
            case KILL_ALL_SHARDS -> listReplicas(true);
            case RESTART_IN_BARE_MAJORITY -> others.subList(0, replicaCount / 2);
            case KILL,
                    TERMINATE,
                    EMPTY_DISK,
                    OLD_DISK,
                    STALE_MAJORITY,
                    REPLAYING_VOTER,
                    LEARNER_DISKS,
                    REPLACE_DEAD_VOTER,
                    KILL_DURING_VOTER_CHANGE,
                    ISOLATE_ADDED_VOTER,
                    KILL_IN_PREFERRED_SITE -> List.of(target);
            case EMPTY_ADDED_VOTER -> successors;
            case KILL_OTHERS -> others;
            case KILL_ALL ->
                cluster.getReplicaIds().stream().map(cluster::getReplica).toList();
        };
        stopped.parallelStream().forEach(LocalReplica::start);
        requireAllRunning();
        replicas.forEach(LocalReplica::resume);
        domain.forEach(LocalReplica::resume);
        if (fault == Fault.DRAIN_SHARD) {
            ShardDiskFaults.setDrained(cluster, domain.get(0), false);
        }
        cluster.waitUntilActive();
        return endNs;
    }

    @Override
    public void close() throws IOException {
        try (network) {
            cluster.close();
        }
    }

    /** Returns the shard servers, or else the voters and learners. */
    private List<LocalReplica> listReplicas(boolean selectsShards) {
        return cluster.getReplicaIds().stream()
                .filter(id -> cluster.getShardIds().contains(id) == selectsShards)
                .map(cluster::getReplica)
                .toList();
    }

    /** Returns the shard servers of each failure domain in turn. */
    private List<LocalReplica> selectNextDomain() {
        List<ShardAddress> shards = cluster.getProperties().topology().shards();
        String domain = shards.get(shardFaultCount++ % shards.size()).failureDomain();
        return shards.stream()
                .filter(shard -> shard.failureDomain().equals(domain))
                .map(shard -> cluster.getReplica(shard.getId()))
                .toList();
    }

    /** Returns once a page has been altered. */
    private void alterFeeds(List<LocalReplica> servers) {
        long pageCount = network.getAlteredPageCount();
        servers.forEach(server -> network.alterFeeds(server.getId()));
        if (!Polling.waitUntil(VOTER_TIMEOUT, () -> network.getAlteredPageCount() > pageCount)) {
            throw new IllegalStateException("no page of a feed to " + servers + " has been altered");
        }
    }

    private void formStaleMajority(LocalReplica target, List<LocalReplica> others, Duration duration, IntConsumer probe)
            throws InterruptedException {
        List<LocalReplica> stale = others.subList(0, replicaCount / 2);
        stale.forEach(LocalReplica::pause);
        Thread.sleep(duration.toMillis());
        others.subList(replicaCount / 2, others.size()).forEach(LocalReplica::pause);
        eraseDisk(target);
        stale.forEach(LocalReplica::resume);
        target.start();
        probe.accept(stale.get(0).getId());
        probe.accept(target.getId());
        requireAllRunning();
    }

    private void commitThroughReplayingVoter(LocalReplica target, List<LocalReplica> others)
            throws InterruptedException {
        LocalReplica voter = others.get(others.size() - 1);
        voter.kill();
        voter.start();
        waitUntilVoting(voter);
        blockTraffic(List.of(target), others.subList(0, replicaCount / 2));
        Thread.sleep(BARE_MAJORITY_DURATION.toMillis());
        eraseDisk(target);
    }

    private void waitUntilVoting(LocalReplica replica) throws InterruptedException {
        long deadlineNs = System.nanoTime() + VOTER_TIMEOUT.toNanos();
        try (RuthvenClient client =
                RuthvenClient.connect(ClusterConfig.load(cluster.getConfigFile()), ClientSettings.DEFAULT)) {
            while (client.getStatus().join().replicas().stream()
                    .noneMatch(status -> status.replicaId() == replica.getId() && status.role() != Role.RECOVERING)) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new IllegalStateException(
                            replica + " does not vote after " + VOTER_TIMEOUT.toSeconds() + " s");
                }
                Thread.sleep(STATUS_INTERVAL.toMillis());
            }
        }
    }

    private static void eraseDisk(LocalReplica replica) {
        replica.kill();
        TemporaryDirectory.deleteRecursively(replica.getDataDirectory());
    }

    /** Leaves {@code replica} stopped, with the disk that it had before it last voted for {@code duration}. */
    private void revertDisk(LocalReplica replica, Duration duration) throws IOException, InterruptedException {
        Path directory = replica.getDataDirectory();
        Path copy = directory.resolveSibling("old-disk");
        replica.kill();
        ShardDiskFaults.copyDirectory(directory, copy);
        replica.start();
        cluster.waitUntilActive();
        Thread.sleep(duration.toMillis());
        eraseDisk(replica);
        Files.move(copy, directory);
    }

    private void replaceLearnerDisks(Duration duration) throws IOException, InterruptedException {
        for (int learnerId : voters.getLearnerIds()) {
            LocalReplica learner = cluster.getReplica(learnerId);
            if (learner.getId() == replicaCount + 1) {
                revertDisk(learner, duration);
            } else {
                eraseDisk(learner);
            }
            learner.start();
        }
    }

    /** Lasts for {@code duration}, and then until {@code progressCheck} returns. */
    private static void throttleProcess(LocalReplica replica, Duration duration, Runnable progressCheck)
            throws InterruptedException {
        CompletableFuture<Void> progress = CompletableFuture.runAsync(
                progressCheck, CompletableFuture.delayedExecutor(duration.toMillis(), TimeUnit.MILLISECONDS));
        while (!progress.isDone()) {
            replica.pause();
            Thread.sleep(THROTTLED_PAUSE_MS);
            replica.resume();
            Thread.sleep(THROTTLED_RUN_MS);
        }
        progress.join();
    }

    private void blockBothDirections(List<LocalReplica> firstSide, List<LocalReplica> secondSide) {
        blockTraffic(firstSide, secondSide);
        blockTraffic(secondSide, firstSide);
    }

    private void blockTraffic(List<LocalReplica> senders, List<LocalReplica> receivers) {
        senders.forEach(from -> receivers.forEach(to -> network.blockDirection(from.getId(), to.getId())));
    }

    private void requireAllRunning() {
        for (int replicaId : cluster.getReplicaIds()) {
            LocalReplica replica = cluster.getReplica(replicaId);
            if (!replica.isRunning()) {
                throw new IllegalStateException(replica + " has exited by itself; see " + replica.getLogFile());
            }
        }
    }

    private ReplicaAddress openRoute(int fromId, ReplicaAddress peer) throws IOException {
        int port = peer.address().getPort();
        InetSocketAddress address = InetSocketAddress.createUnresolved(
                peer.address().getHostString(),
                peer.id() == fromId
                        ? port
                        : network.startProxy(
                                fromId, peer.id(), port, cluster.getShardIds().contains(fromId)));
        return new ReplicaAddress(peer.id(), address, peer.httpAddress());
    }

    private void writeReplicaConfig(int replicaId) throws IOException {
        ClusterProperties shared = cluster.getProperties();
        List<ReplicaAddress> addresses = new ArrayList<>();
        for (ReplicaAddress peer : shared.replicas()) {
            addresses.add(openRoute(replicaId, peer));
        }
        List<LearnerAddress> learners = new ArrayList<>();
        for (LearnerAddress learner : shared.learners()) {
            learners.add(new LearnerAddress(openRoute(replicaId, learner.replica()), learner.site()));
        }
        Map<String, String> settings = new TreeMap<>(shared.serverSettings());
        settings.put("shards", Integer.toString(replicaId));
        ClusterProperties own = new ClusterProperties(
                addresses,
                learners,
                shared.topology(),
                shared.tls(),
                shared.clusterId(),
                shared.credentialsDirectory(),
                shared.principal(),
                settings);
        Files.writeString(cluster.getReplica(replicaId).getOwnConfigFile(), own.formatText());
    }
}
