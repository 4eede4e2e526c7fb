package io.ruthven.server.sequencer;

import io.ruthven.consensus.Membership;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Makes a learner a voter of a new cluster, with its own log. Learners hold prefixes of one committed log, and the first
 * election needs every voter (rule 3), so the longest prefix wins and reaches the others by ordinary replication.
 */
record Takeover(SequencerEnvironment environment, ReplicaNode node, Applier applier) {
    /** A repetition is answered with {@link Response.Done}. */
    Response answerRequest(Request.TakeOver request) {
        List<Integer> voterIds = request.voterIds().stream().sorted().distinct().toList();
        if (!node.isLearnerNode()) {
            return request.clusterId().equals(node.getClusterId())
                    ? new Response.Done()
                    : refuse("has taken part in the consensus of cluster " + node.getClusterId()
                            + ", so its log may hold uncommitted entries; use a backup of its disk");
        }
        Failure failure = findObstacle(request.clusterId(), voterIds);
        if (failure != null) {
            return failure;
        }
        if (request.isCheckOnly()) {
            node.expectTakeover();
        } else {
            node.startCluster(request.clusterId(), voterIds);
        }
        return new Response.Done();
    }

    private @Nullable Failure findObstacle(UUID newClusterId, List<Integer> voterIds) {
        UUID clusterId = node.getClusterId();
        if (voterIds.size() < Membership.MIN_VOTER_COUNT
                || voterIds.size() > Membership.MAX_VOTER_COUNT
                || !voterIds.contains(environment.replicaId())) {
            return refuse("cannot form a cluster of the voters " + voterIds);
        }
        if (environment.config().getReplicaIds().size() == 1) {
            return refuse("follows a cluster of one voter, which grows only by a restore");
        }
        if (clusterId != null
                && (clusterId.equals(newClusterId) || !ClusterIds.haveSameLineage(clusterId, newClusterId))) {
            return refuse("belongs to cluster " + clusterId + ", which cannot become " + newClusterId);
        }
        if (node.getSourceId() != 0) {
            return postpone("still reaches a leader through replica " + node.getSourceId());
        }
        if (!applier.isLoaded()) {
            return postpone("has not loaded its state");
        }
        if (applier.getState().isSharded() || !environment.config().getShards().isEmpty()) {
            return refuse("belongs to a sharded cluster, which does not support takeover");
        }
        for (int id : voterIds) {
            if (!environment.config().hasAddress(id)
                    || !environment.hasVoterCredential().test(id)) {
                return postpone("lacks the address of replica " + id
                        + ", or its credential with the role replica; distribute the configuration");
            }
        }
        return null;
    }

    private Failure refuse(String cause) {
        return new Failure(ErrorCode.FAILED_PRECONDITION, "replica " + environment.replicaId() + " " + cause);
    }

    private Failure postpone(String cause) {
        return new Failure(ErrorCode.UNAVAILABLE, "replica " + environment.replicaId() + " " + cause);
    }
}
