package io.ruthven.client;

import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;

/** The replicas that answered a status request, and by replica ID why each of the others did not. */
public record ClusterStatus(List<ReplicaStatus> replicas, SortedMap<Integer, String> unreachable) {
    /** Returns the highest state machine version that a serving replica has activated. */
    public OptionalInt findStateMachineVersion() {
        return replicas.stream()
                .filter(ReplicaStatus::isServing)
                .mapToInt(ReplicaStatus::stateMachineVersion)
                .max();
    }

    /** Returns the leader with the highest term, since a deposed one may not know yet. */
    public OptionalInt findLeaderId() {
        return replicas.stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
                .max(Comparator.comparingLong(ReplicaStatus::term))
                .map(replica -> OptionalInt.of(replica.replicaId()))
                .orElse(OptionalInt.empty());
    }
}
