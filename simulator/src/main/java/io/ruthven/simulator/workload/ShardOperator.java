package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.trace.ShardCounter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Polls the status as an operator does, and checks that only an altered feed damages a copy. It repairs nothing. */
public final class ShardOperator {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    /** Below the shortest repair. */
    private static final long DAMAGE_POLL_INTERVAL_NS = 50_000_000;

    private final Set<SimulatedProcess> damagedProcesses = new HashSet<>();
    private final SimulatedCluster cluster;
    private final SimulatedClient client;

    public ShardOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        client = cluster.startClient(ClientSettings.DEFAULT.withTimeout(POLL_INTERVAL));
    }

    public void start() {
        // A status may arrive after its process has been replaced.
        List<SimulatedProcess> processes = cluster.getShards().stream()
                .map(SimulatedShardServer::getProcess)
                .toList();
        var unused = client.callAsOperator(RuthvenClient::getStatusWithLearners)
                .thenAccept(status -> cluster.getScheduler().scheduleEvent(0, () -> {
                    status.ifPresent(value -> checkDamagedServers(value, processes));
                    cluster.getScheduler().scheduleEvent(DAMAGE_POLL_INTERVAL_NS, this::start);
                }));
    }

    /** Waits until every shard server has replayed the feed and serves all its slices. */
    public void awaitServingShards() {
        long deadlineNs = cluster.getScheduler().getNowNs() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
        while (true) {
            ClusterStatus status =
                    cluster.awaitResult(client.getUncheckedClient().getStatusWithLearners());
            if (cluster.getShards().stream()
                    .allMatch(server -> findStatus(status, server)
                            .filter(ReplicaStatus::isServing)
                            .isPresent())) {
                return;
            }
            if (cluster.getScheduler().getNowNs() > deadlineNs) {
                throw new AssertionError("no progress: a shard server does not serve: " + status);
            }
            cluster.runFor(POLL_INTERVAL);
        }
    }

    /** Cancels every drain, and waits until each slice has three serving copies in three domains and no copy moves. */
    public void awaitSettledPlacement() {
        RuthvenClient administrator =
                cluster.startClient(ClientSettings.DEFAULT).getUncheckedClient();
        cluster.awaitResult(administrator.getSliceStatus(0, 0))
                .drainedIds()
                .forEach(shardId -> cluster.awaitResult(administrator.submit(new DrainShard(shardId, false))));
        long deadlineNs = cluster.getScheduler().getNowNs() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
        SliceMap previous = SliceMap.UNSHARDED;
        while (true) {
            awaitServingShards();
            SliceMap map = cluster.awaitResult(administrator.getSliceMap()).value();
            if (map.equals(previous) && map.shardIdsBySlice().stream().allMatch(this::hasOneCopyPerDomain)) {
                return;
            }
            if (cluster.getScheduler().getNowNs() > deadlineNs) {
                throw new AssertionError("no progress: the placement does not settle: " + map);
            }
            previous = map;
            cluster.runFor(POLL_INTERVAL.multipliedBy(2));
        }
    }

    private boolean hasOneCopyPerDomain(List<Integer> shardIds) {
        return shardIds.size() == Slices.COPY_COUNT
                && cluster.getShards().stream()
                                .filter(server -> shardIds.contains(server.getId()))
                                .map(SimulatedShardServer::getFailureDomain)
                                .distinct()
                                .count()
                        == Slices.COPY_COUNT;
    }

    private void checkDamagedServers(ClusterStatus status, List<SimulatedProcess> polledProcesses) {
        for (SimulatedShardServer server : cluster.getShards()) {
            ReplicaStatus damaged = findStatus(status, server)
                    .filter(replica -> replica.damaged() && replica.waitingFor().contains("differs"))
                    .orElse(null);
            if (damaged == null || !polledProcesses.contains(server.getProcess())) {
                continue;
            }
            if (!server.getFeedInterceptor().hasAltered()) {
                throw new AssertionError("an intact copy is reported as damaged: " + damaged);
            }
            if (damagedProcesses.add(server.getProcess())) {
                cluster.getTrace().countEvent(ShardCounter.DAMAGED_COPY_REPORTED);
            }
        }
    }

    private static Optional<ReplicaStatus> findStatus(ClusterStatus status, SimulatedShardServer server) {
        return status.replicas().stream()
                .filter(replica -> replica.replicaId() == server.getId())
                .findAny();
    }
}
