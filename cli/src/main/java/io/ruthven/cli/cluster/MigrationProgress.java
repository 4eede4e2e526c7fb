package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.MigrationStatus.Phase;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.SliceStatus;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The phase in the log, together with what the log does not know: whether every copy runs and follows the voters.
 *
 * @param waitReason why the voters should not drop their rows yet; empty if they may, or without a migration
 */
record MigrationProgress(MigrationStatus status, String waitReason) {
    /** Reads wait for a copy that is behind, so one that needs longer to reach a position is not ready. */
    private static final Duration MAX_LAG = Duration.ofSeconds(1);

    static MigrationProgress readProgress(RuthvenClient client) {
        MigrationStatus status = client.getMigrationStatus().join();
        return new MigrationProgress(
                status,
                switch (status.phase()) {
                    case UNSHARDED, SHARDED -> "";
                    case COPYING ->
                        status.waitReason()
                                + describeServers(client.getStatusWithLearners().join(), client);
                    case READY -> checkCopies(client);
                });
    }

    static MigrationProgress waitUntilReady(RuthvenClient client, Duration timeout) {
        return Polling.pollUntil(timeout, progress -> !progress.isWaiting(), () -> readProgress(client));
    }

    boolean isWaiting() {
        return !waitReason.isEmpty();
    }

    JsonObject toJson() {
        Phase phase = isWaiting() ? Phase.COPYING : status.phase();
        return new JsonObject()
                .put("phase", phase.name().toLowerCase(Locale.ROOT))
                .put("slices", status.sliceCount())
                .put("start_position", status.startPosition() == 0 ? null : status.startPosition())
                .put("finish_position", status.dropPosition() == 0 ? null : status.dropPosition())
                .put("waiting_for", isWaiting() ? waitReason : null);
    }

    private static String checkCopies(RuthvenClient client) {
        SliceStatus slices = client.getSliceStatus(0, 0).join();
        ClusterStatus servers = Polling.pollUntil(
                MAX_LAG,
                current -> listLaggingIds(slices, current).isEmpty(),
                () -> client.getStatusWithLearners().join());
        long sliceCount =
                SliceHealth.queryServers(client, slices, servers).join().countUnderReplicated();
        if (sliceCount > 0) {
            return sliceCount + " slices have fewer than three serving copies" + describeServers(servers, client);
        }
        List<Integer> laggingIds = listLaggingIds(slices, servers);
        return laggingIds.isEmpty()
                ? ""
                : "shard servers " + laggingIds + " are over " + MAX_LAG.toSeconds() + " s behind the voters";
    }

    private static List<Integer> listLaggingIds(SliceStatus slices, ClusterStatus servers) {
        return servers.replicas().stream()
                .filter(server -> server.appliedPosition() < slices.watermark().position())
                .map(ReplicaStatus::replicaId)
                .filter(id -> !slices.map().listSlices(id).isEmpty())
                .toList();
    }

    /** Names the shard servers that do not answer. */
    private static String describeServers(ClusterStatus servers, RuthvenClient client) {
        return servers.unreachable().entrySet().stream()
                .filter(entry -> client.getConfig().isShard(entry.getKey()))
                .map(entry -> "; " + entry.getValue())
                .collect(Collectors.joining());
    }
}
