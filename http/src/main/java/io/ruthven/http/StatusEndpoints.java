package io.ruthven.http;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Health, readiness, recent activity and the status of all replicas. Any role may read them. */
final class StatusEndpoints {
    private static final ClientSettings PEER_SETTINGS = ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(2));

    private static final long MAX_READY_LAG_MS = 1000;

    record ReadinessBody(
            String role, boolean acceptsFills, @Nullable String reason, boolean safeToStop) {}

    record ClusterBody(
            @Nullable UUID clusterId,
            int replicaId,
            @Nullable Integer leader,
            @Nullable Boolean acceptsFills,
            @Nullable String reason,
            @Nullable String action,
            List<ReplicaBody> replicas) {}

    record ReplicaBody(
            int id,
            boolean isShardServer,
            @Nullable String url,
            String role,
            @Nullable Long term,
            @Nullable Long appliedPosition,
            @Nullable Long lag,
            @Nullable String condition,
            @Nullable Boolean safeToStop,
            @Nullable Boolean safeToReplace,
            String detail) {}

    private final ClusterConfig config;
    private final ReplicaMetrics metrics;
    private @Nullable RuthvenClient client;

    StatusEndpoints(ClusterConfig config, ReplicaMetrics metrics) {
        this.config = config;
        this.metrics = metrics;
    }

    /** Every call starts by asking the sequencer for its status, so any answer shows that the sequencer runs. */
    static void getHealth(ApiCall call) throws IOException {
        call.sendJson(Map.of("role", call.getStatus().role().getLabel()));
    }

    static void getReadiness(ApiCall call) throws IOException {
        ReplicaStatus status = call.getStatus();
        if (!isReady(status)) {
            String cause = !status.isServing() || status.leaderId() == 0
                    ? status.waitingFor()
                    : "this replica is " + getOwnHealth(status).lagMs() + " ms behind the leader";
            throw new ApiException(ErrorCode.UNAVAILABLE, cause);
        }
        ClusterHealth health = getClusterHealth(status);
        call.sendJson(new ReadinessBody(
                status.role().getLabel(),
                health.acceptsFills(),
                health.getReason(),
                getOwnHealth(status).isSafeToStop()));
    }

    /** A full disk or heap leaves a replica ready, because it still answers reads and cuts. */
    static boolean isReady(ReplicaStatus status) {
        return status.isServing()
                && status.leaderId() != 0
                && getOwnHealth(status).lagMs() < MAX_READY_LAG_MS;
    }

    /** {@code status} is that of this process, so it has an assessment. */
    static ClusterHealth getClusterHealth(ReplicaStatus status) {
        return Objects.requireNonNull(status.health());
    }

    static ClusterHealth.Voter getOwnHealth(ReplicaStatus status) {
        return getClusterHealth(status).findVoter(status.replicaId()).orElseThrow();
    }

    static @Nullable String formatUrl(ClusterConfig config, int replicaId) {
        InetSocketAddress address = config.getHttpAddress(replicaId);
        return address == null
                ? null
                : (config.isTls() ? "https://" : "http://") + ReplicaAddress.formatAddress(address);
    }

    void getActivity(ApiCall call) throws IOException {
        call.sendJson(Map.of("samples", metrics.getSamples()));
    }

    void getLeaderActivity(ApiCall call) throws IOException {
        ReplicaStatus status = call.getStatus();
        List<ReplicaMetrics.Sample> samples = metrics.getSamples();
        if (status.leaderId() == 0) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "this replica knows no leader");
        } else if (status.leaderId() != status.replicaId()) {
            if (!Feature.LEADER_ACTIVITY.isActiveIn(status.stateMachineVersion())) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "until all replicas are upgraded, only the leader's own page has this");
            }
            Response.Data data =
                    LocalSession.awaitResult(openClient(status.clusterId()).getActivity(status.leaderId()));
            samples = data.length() == 0
                    ? List.of()
                    : new ByteReader(data.array(), data.offset(), data.length())
                            .readList(ReplicaMetrics.Sample::decode);
        }
        call.sendJson(Map.of("leader", status.leaderId(), "samples", samples));
    }

    void getClusterStatus(ApiCall call) throws IOException {
        ClusterStatus cluster = LocalSession.awaitResult(
                openClient(call.getStatus().clusterId()).getStatusWithLearners());
        List<ReplicaBody> replicas = new ArrayList<>();
        cluster.replicas()
                .forEach(status ->
                        replicas.add(describeReplica(cluster, status.replicaId(), status, status.waitingFor())));
        cluster.unreachable().forEach((id, cause) -> replicas.add(describeReplica(cluster, id, null, cause)));
        replicas.sort(Comparator.comparingInt(ReplicaBody::id));
        Optional<ClusterHealth> health = cluster.findHealth();
        call.sendJson(new ClusterBody(
                call.getStatus().clusterId(),
                call.getStatus().replicaId(),
                cluster.findLeaderId().stream().boxed().findFirst().orElse(null),
                health.map(ClusterHealth::acceptsFills).orElse(null),
                health.map(ClusterHealth::getReason).orElse(null),
                health.map(ClusterHealth::action)
                        .filter(text -> !text.isEmpty())
                        .orElse(null),
                replicas));
    }

    private ReplicaBody describeReplica(ClusterStatus cluster, int id, @Nullable ReplicaStatus status, String detail) {
        Optional<ClusterHealth.Voter> voter = cluster.findVoter(id);
        return new ReplicaBody(
                id,
                config.isShard(id),
                formatUrl(config, id),
                status == null ? "unreachable" : status.role().getLabel(),
                status == null ? null : status.term(),
                status == null ? null : status.appliedPosition(),
                status == null || !cluster.isLagKnown() ? null : cluster.computeLag(status),
                voter.map(health -> health.condition().getLabel()).orElse(null),
                voter.map(ClusterHealth.Voter::isSafeToStop).orElse(null),
                voter.map(ClusterHealth.Voter::isSafeToReplace).orElse(null),
                ErrorText.omitClassNames(detail));
    }

    synchronized void close() {
        if (client != null) {
            client.close();
        }
    }

    /** A takeover changes the cluster ID, which the client has pinned. */
    private synchronized RuthvenClient openClient(@Nullable UUID clusterId) {
        if (client != null
                && client.getClusterId() != null
                && !client.getClusterId().equals(clusterId)) {
            client.close();
            client = null;
        }
        if (client == null) {
            client = RuthvenClient.connect(config, PEER_SETTINGS);
        }
        return client;
    }
}
