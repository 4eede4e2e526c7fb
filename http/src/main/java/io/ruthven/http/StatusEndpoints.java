package io.ruthven.http;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Health, readiness, recent activity and the status of all replicas. Any role may read them. */
final class StatusEndpoints {
    private static final ClientSettings PEER_SETTINGS = ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(2));

    record ClusterBody(
            @Nullable UUID clusterId,
            int replicaId,
            @Nullable Integer leader,
            List<ReplicaBody> replicas) {}

    record ReplicaBody(
            int id,
            @Nullable String url,
            String role,
            @Nullable Long term,
            @Nullable Long appliedPosition,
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
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, status.waitingFor().isEmpty() ? "no leader is known" : status.waitingFor());
        }
        getHealth(call);
    }

    static boolean isReady(ReplicaStatus status) {
        return status.isServing() && status.leaderId() != 0;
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

    void getClusterStatus(ApiCall call) throws IOException {
        ClusterStatus cluster = LocalSession.awaitResult(openClient().getStatus());
        List<ReplicaBody> replicas = new ArrayList<>();
        for (ReplicaStatus status : cluster.replicas()) {
            int id = status.replicaId();
            replicas.add(new ReplicaBody(
                    id,
                    formatUrl(config, id),
                    status.role().getLabel(),
                    status.term(),
                    status.appliedPosition(),
                    status.waitingFor()));
        }
        cluster.unreachable()
                .forEach((id, cause) ->
                        replicas.add(new ReplicaBody(id, formatUrl(config, id), "unreachable", null, null, cause)));
        replicas.sort(Comparator.comparingInt(ReplicaBody::id));
        Integer leaderId = cluster.findLeaderId().stream().boxed().findFirst().orElse(null);
        call.sendJson(
                new ClusterBody(call.getStatus().clusterId(), call.getStatus().replicaId(), leaderId, replicas));
    }

    synchronized void close() {
        if (client != null) {
            client.close();
        }
    }

    private synchronized RuthvenClient openClient() {
        if (client == null) {
            client = RuthvenClient.connect(config, PEER_SETTINGS);
        }
        return client;
    }
}
