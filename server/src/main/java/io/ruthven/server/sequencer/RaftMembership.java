package io.ruthven.server.sequencer;

import io.ruthven.server.security.ClusterMembership;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Publishes Raft's cluster ID to other threads. */
final class RaftMembership implements ClusterMembership {
    private final SequencerEnvironment environment;
    private final ReplicaNode raft;
    private volatile @Nullable UUID clusterId;
    private volatile @Nullable UUID finalClusterId;

    RaftMembership(SequencerEnvironment environment, ReplicaNode raft) {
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
        environment.loop().execute(() -> raft.onClusterMismatch(replicaId));
    }
}
