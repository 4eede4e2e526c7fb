package io.ruthven.server.learner;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftLog;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;

/** The parts of a replica that either end of a feed uses. {@code loop} is the sequencer's. */
public record LearnerEnvironment(
        int replicaId,
        ClusterConfig config,
        Platform platform,
        EventLoop loop,
        Dialer dialer,
        RaftLog log,
        int maxPageBytes) {
    List<Integer> getVoterIds() {
        return config.getReplicaIds();
    }
}
