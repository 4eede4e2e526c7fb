package io.ruthven.faults.inject;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.VoterRegistration;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.wire.MembershipChange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Replaces voters with learners. It edits no configuration, so clients and restarted replicas must learn the voters. */
final class VoterReplacer {
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(1);
    private static final long POLL_INTERVAL_NS = 100_000;

    private final LocalCluster cluster;
    private final List<Integer> learnerIds;
    private List<Integer> voterIds;

    VoterReplacer(LocalCluster cluster) {
        this.cluster = cluster;
        voterIds = cluster.getProperties().replicas().stream()
                .map(ReplicaAddress::id)
                .toList();
        learnerIds = new ArrayList<>(cluster.getProperties().learners().stream()
                .map(LearnerAddress::getId)
                .toList());
    }

    List<Integer> getVoterIds() {
        return voterIds;
    }

    /** Returns the learners that have never been voters. */
    List<Integer> getLearnerIds() {
        return learnerIds;
    }

    /** Runs {@code onAppended} as soon as the leader has appended the addition, or at once if no learner is left. */
    void replaceVoter(int voterId, Runnable onAppended) throws IOException {
        replaceVoter(voterId, onAppended, () -> {});
    }

    /** Returns the learner that the next replacement adds. */
    OptionalInt findSuccessorId() {
        return learnerIds.isEmpty() ? OptionalInt.empty() : OptionalInt.of(learnerIds.get(learnerIds.size() - 1));
    }

    /** Also runs {@code onAdded} between the commit of the addition and the removal. */
    void replaceVoter(int voterId, Runnable onAppended, Runnable onAdded) throws IOException {
        if (learnerIds.isEmpty()) {
            onAppended.run();
            onAdded.run();
            return;
        }
        int learnerId = learnerIds.remove(learnerIds.size() - 1);
        VoterRegistration.grantVoterRole(cluster.getConfigFile(), learnerId);
        ClusterConfig config = ClusterConfig.load(cluster.getConfigFile());
        try (RuthvenClient client = RuthvenClient.connect(config, ClientSettings.DEFAULT.withTimeout(CHANGE_TIMEOUT))) {
            CompletableFuture<List<Integer>> addition = client.changeMembership(MembershipChange.addVoter(learnerId));
            while (!addition.isDone() && !config.getReplicaIds().contains(learnerId)) {
                LockSupport.parkNanos(POLL_INTERVAL_NS);
            }
            onAppended.run();
            addition.join();
            onAdded.run();
            voterIds = client.changeMembership(MembershipChange.removeVoter(voterId))
                    .join();
        }
    }
}
