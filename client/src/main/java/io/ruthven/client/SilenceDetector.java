package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Tells from the answers to a status request which other servers are unlikely to answer.
 *
 * @param assessments of the voters that have answered
 */
record SilenceDetector(ClusterConfig config, List<ClusterHealth> assessments) {
    private static final long TIMEOUT_WITH_QUORUM_NS = 300_000_000;

    /** The answers may come from a minority, and the majority may be on another continent. */
    private static final long TIMEOUT_WITHOUT_QUORUM_NS = 1_000_000_000;

    static SilenceDetector fromAnswers(ClusterConfig config, Collection<ReplicaStatus> answers) {
        return new SilenceDetector(
                config,
                answers.stream()
                        .filter(answer -> config.getReplicaIds().contains(answer.replicaId()))
                        .map(ReplicaStatus::health)
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Returns how much longer to wait for a server that {@link #isSilent}. */
    long getTimeoutNs() {
        return assessments.stream().anyMatch(ClusterHealth::acceptsFills)
                ? TIMEOUT_WITH_QUORUM_NS
                : TIMEOUT_WITHOUT_QUORUM_NS;
    }

    /** Voters assess only each other, so another server is silent if all voters of its site are. */
    boolean isSilent(int serverId) {
        if (config.getReplicaIds().contains(serverId)) {
            return isSilentVoter(serverId);
        }
        List<Integer> neighbourIds = config.getReplicaIds().stream()
                .filter(id -> config.hasAddress(serverId) && config.getSite(id).equals(config.getSite(serverId)))
                .toList();
        return !neighbourIds.isEmpty() && neighbourIds.stream().allMatch(this::isSilentVoter);
    }

    private boolean isSilentVoter(int voterId) {
        return !assessments.isEmpty()
                && assessments.stream()
                        .map(health -> health.findVoter(voterId).map(ClusterHealth.Voter::condition))
                        .allMatch(Optional.of(ClusterHealth.Condition.UNREACHABLE)::equals);
    }
}
