package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code ruthven status}. It fails only if no replica answers. */
@Command(name = "status", description = "Show whether fills are accepted, each replica's health, and what to do.")
public final class StatusCommand extends ClientCommand {
    private static final int SLICE_MAP_TIMEOUT_S = 2;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        ClusterStatus status = client.getStatusWithLearners().join();
        ClusterConfig config = client.getConfig();
        SliceHealth slices = findSliceHealth(client, status);
        IntFunction<JsonObject> describer = id -> new JsonObject()
                .put("site", config.hasAddress(id) ? config.getSite(id) : null)
                .putAll(config.isShard(id) ? describeShardHealth(slices, id) : describeHealth(status, id));
        Map<Integer, JsonObject> replicas = new TreeMap<>();
        status.replicas()
                .forEach(replica -> replicas.put(
                        replica.replicaId(), describeReplica(status, replica, describer.apply(replica.replicaId()))));
        status.unreachable()
                .forEach((id, cause) -> replicas.put(id, describeUnreachable(id, cause, describer.apply(id))));
        Map<Integer, String> sites = new TreeMap<>();
        replicas.keySet().stream().filter(config::hasAddress).forEach(id -> sites.put(id, config.getSite(id)));
        OptionalInt leaderId = status.findLeaderId();
        OptionalInt version = status.findStateMachineVersion();
        Optional<ClusterHealth> health = status.findHealth();
        printResult(new JsonObject()
                .put("leader", leaderId.isPresent() ? leaderId.getAsInt() : null)
                .put("accepts_fills", health.map(ClusterHealth::acceptsFills).orElse(null))
                .put("reason", health.map(ClusterHealth::getReason).orElse(null))
                .put(
                        "action",
                        health.map(ClusterHealth::action)
                                .filter(text -> !text.isEmpty())
                                .orElse(null))
                .put("cluster_id", client.getClusterId())
                .put("state_machine_version", version.isPresent() ? version.getAsInt() : null)
                .put("voters", status.voterIds())
                .put("preferred_site", findPreferredSite(config))
                .putAll(config.getShards().isEmpty() ? new JsonObject() : describeSlices(slices))
                .put("replicas", List.copyOf(replicas.values()))
                .put(
                        "remedies",
                        new Remedies(status, sites, !config.getShards().isEmpty())
                                .listRemedies().stream()
                                        .map(Remedies.Remedy::toJson)
                                        .toList()));
        return ExitStatus.fromSuccess(
                status.replicas().stream().anyMatch(replica -> !config.isShard(replica.replicaId())));
    }

    private static @Nullable String findPreferredSite(ClusterConfig config) {
        ClusterDirectory directory = config.getDirectory();
        return directory == null || directory.preferredSite().isEmpty() ? null : directory.preferredSite();
    }

    /** Returns null without shard servers, and if the map, which needs a quorum, is unavailable. */
    private static @Nullable SliceHealth findSliceHealth(RuthvenClient client, ClusterStatus status) {
        if (client.getConfig().getShards().isEmpty()
                || client.getSettings().isPinned()
                || status.findLeaderId().isEmpty()) {
            return null;
        }
        return client.getSliceStatus(0, 0)
                .orTimeout(SLICE_MAP_TIMEOUT_S, TimeUnit.SECONDS)
                .thenCompose(slices -> SliceHealth.queryServers(client, slices, status))
                .exceptionally(failure -> null)
                .join();
    }

    private static JsonObject describeSlices(@Nullable SliceHealth slices) {
        return new JsonObject()
                .put(
                        "slices",
                        slices == null
                                ? null
                                : new JsonObject()
                                        .put("count", slices.getMap().getSliceCount())
                                        .put("under_replicated", slices.countUnderReplicated())
                                        .put("unavailable", slices.countUnavailable())
                                        .put("stable_position", slices.status().stablePosition()));
    }

    private static JsonObject describeShardHealth(@Nullable SliceHealth slices, int id) {
        return new JsonObject()
                .put("condition", null)
                .put("safe_to_stop", slices == null ? null : slices.isSafeToStop(id))
                .put("safe_to_replace", slices == null ? null : slices.isSafeToReplace(id))
                .put(
                        "slices",
                        slices == null ? null : slices.getMap().listSlices(id).size());
    }

    private static JsonObject describeReplica(ClusterStatus status, ReplicaStatus replica, JsonObject health) {
        return new JsonObject()
                .put("id", replica.replicaId())
                .put("role", replica.role())
                .put("term", replica.term())
                .put("applied_position", replica.appliedPosition())
                .put("checkpoint_position", replica.checkpointPosition())
                .put("lag", status.isLagKnown() ? status.computeLag(replica) : null)
                .putAll(health)
                .put("damaged", replica.damaged())
                .put("detail", replica.waitingFor());
    }

    private static JsonObject describeUnreachable(int id, String cause, JsonObject health) {
        return new JsonObject()
                .put("id", id)
                .put("role", "unreachable")
                .put("term", null)
                .put("applied_position", null)
                .put("checkpoint_position", null)
                .put("lag", null)
                .putAll(health)
                .put("damaged", null)
                .put("detail", cause);
    }

    private static JsonObject describeHealth(ClusterStatus status, int id) {
        Optional<ClusterHealth.Voter> voter = status.findVoter(id);
        return new JsonObject()
                .put("condition", voter.map(ClusterHealth.Voter::condition).orElse(null))
                .put(
                        "safe_to_stop",
                        voter.map(ClusterHealth.Voter::isSafeToStop).orElse(null))
                .put(
                        "safe_to_replace",
                        voter.map(ClusterHealth.Voter::isSafeToReplace).orElse(null));
    }
}
