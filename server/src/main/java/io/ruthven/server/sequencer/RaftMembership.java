package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.server.security.ClusterMembership;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Publishes Raft's cluster ID to other threads. */
final class RaftMembership implements ClusterMembership {
    private final Sequencer.Environment environment;
    private final RaftNode raft;
    private volatile @Nullable UUID clusterId;
    private volatile @Nullable UUID finalClusterId;

    RaftMembership(Sequencer.Environment environment, RaftNode raft) {
        this.environment = environment;
        this.raft = raft;
        publishClusterId();
    }

    /** Must be called on the sequencer. */
    void publishClusterId() {
        clusterId = raft.getClusterId();
        finalClusterId = raft.getFinalClusterId();
    }

    @Override
    public @Nullable UUID getClusterId() {
        return clusterId;
    }

    @Override
    public @Nullable UUID getFinalClusterId() {
        return finalClusterId;
    }

    @Override
    public void onClusterMismatch(int replicaId) {
        if (environment.voterIds().contains(replicaId)) {
            environment.loop().execute(() -> raft.onClusterMismatch(replicaId));
        }
    }
}
