package io.ruthven.client;

import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;

/** The replicas that answered a status request, and by replica ID why each of the others did not. */
public record ClusterStatus(
        List<ReplicaStatus> replicas, SortedMap<Integer, String> unreachable, List<Integer> voterIds) {
    /** Returns the highest state machine version that a serving replica has activated. */
    public OptionalInt findStateMachineVersion() {
        return replicas.stream()
                .filter(replica -> replica.isServing() && replica.role() != ReplicaStatus.Role.SHARD)
                .mapToInt(ReplicaStatus::stateMachineVersion)
                .max();
    }

    /**
     * Returns the assessment of the leader, or else of the replica that hears the most voters. It is empty if only
     * replicas of release 0.1.0 or learners without a source answered.
     */
    public Optional<ClusterHealth> findHealth() {
        if (replicas.stream().allMatch(replica -> replica.role() == ReplicaStatus.Role.SHARD)) {
            return Optional.of(new ClusterHealth(
                    ClusterHealth.Availability.NO_QUORUM,
                    "Start the replicas, or reconnect this machine to them.",
                    List.of()));
        }
        int leaderId = findLeaderId().orElse(0);
        return replicas.stream()
                .filter(replica -> replica.health() != null && (isVoter(replica) || replica.leaderId() != 0))
                .max(Comparator.comparingInt(ClusterStatus::countAssessedReplicas)
                        .thenComparingLong(ReplicaStatus::term)
                        .thenComparing(replica -> replica.replicaId() == leaderId)
                        .thenComparingLong(ClusterStatus::countReachableVoters))
                .map(ReplicaStatus::health);
    }

    /** Returns the health of a voter, or that which a learner reports for itself. */
    public Optional<ClusterHealth.Voter> findVoter(int replicaId) {
        return findHealth()
                .flatMap(health -> health.findVoter(replicaId))
                .or(() -> replicas.stream()
                        .filter(replica -> replica.replicaId() == replicaId)
                        .findFirst()
                        .map(ReplicaStatus::health)
                        .flatMap(health -> health.findVoter(replicaId)));
    }

    /** Returns whether {@link #computeLag} compares with a voter. Learners alone may all be behind. */
    public boolean isLagKnown() {
        return replicas.stream().anyMatch(this::isVoter);
    }

    /** Returns by how many positions {@code replica} trails the most advanced replica. */
    public long computeLag(ReplicaStatus replica) {
        return replicas.stream()
                .mapToLong(other -> other.appliedPosition() - replica.appliedPosition())
                .max()
                .orElse(0);
    }

    /** Returns the leader with the highest term, since a deposed one may not know yet. */
    public OptionalInt findLeaderId() {
        return replicas.stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
                .max(Comparator.comparingLong(ReplicaStatus::term))
                .map(replica -> OptionalInt.of(replica.replicaId()))
                .orElse(OptionalInt.empty());
    }

    /** A voter assesses all voters, and a learner only itself. */
    private static int countAssessedReplicas(ReplicaStatus replica) {
        return Objects.requireNonNull(replica.health()).voters().size();
    }

    private static long countReachableVoters(ReplicaStatus replica) {
        return Objects.requireNonNull(replica.health()).voters().stream()
                .filter(voter -> voter.condition() != ClusterHealth.Condition.UNREACHABLE)
                .count();
    }

    private boolean isVoter(ReplicaStatus replica) {
        return voterIds.contains(replica.replicaId());
    }
}
