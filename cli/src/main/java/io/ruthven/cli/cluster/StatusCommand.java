package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import picocli.CommandLine.Command;

/** {@code ruthven status}. It fails only if no replica answers. */
@Command(name = "status", description = "Show whether fills are accepted, each replica's health, and what to do.")
public final class StatusCommand extends ClientCommand {
    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        ClusterStatus status = client.getStatusWithLearners().join();
        Map<Integer, JsonObject> replicas = new TreeMap<>();
        status.replicas().forEach(replica -> replicas.put(replica.replicaId(), describeReplica(status, replica)));
        status.unreachable().forEach((id, cause) -> replicas.put(id, describeUnreachable(status, id, cause)));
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
                .put("replicas", List.copyOf(replicas.values())));
        return ExitStatus.fromSuccess(!status.replicas().isEmpty());
    }

    private static JsonObject describeReplica(ClusterStatus status, ReplicaStatus replica) {
        return new JsonObject()
                .put("id", replica.replicaId())
                .put("role", replica.role())
                .put("term", replica.term())
                .put("applied_position", replica.appliedPosition())
                .put("checkpoint_position", replica.checkpointPosition())
                .put("lag", status.isLagKnown() ? status.computeLag(replica) : null)
                .putAll(describeHealth(status, replica.replicaId()))
                .put("damaged", replica.damaged())
                .put("detail", replica.waitingFor());
    }

    private static JsonObject describeUnreachable(ClusterStatus status, int id, String cause) {
        return new JsonObject()
                .put("id", id)
                .put("role", "unreachable")
                .put("term", null)
                .put("applied_position", null)
                .put("checkpoint_position", null)
                .put("lag", null)
                .putAll(describeHealth(status, id))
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
