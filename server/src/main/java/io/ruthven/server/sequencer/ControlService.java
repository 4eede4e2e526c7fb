package io.ruthven.server.sequencer;

import io.ruthven.consensus.Incarnation;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.store.StateStore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers the requests that concern this replica itself and do not go through the log. */
record ControlService(
        RaftNode raft, Applier applier, InternalCommandProposer internalCommands, StateStore store, Peers peers) {
    Response answerRequest(Request request) {
        try {
            if (request instanceof Request.Bootstrap bootstrap) {
                raft.bootstrap(bootstrap.clusterId());
            } else if (request instanceof Request.ForceQuorum force) {
                raft.forceQuorum(force.voters().stream()
                        .map(voter -> new Incarnation(voter.replicaId(), voter.incarnation()))
                        .toList());
            } else if (request instanceof Request.TransferLeadership transfer) {
                return transferLeadership(transfer.replicaId());
            } else {
                return getStatus();
            }
            return new Response.Done();
        } catch (IllegalStateException | IllegalArgumentException e) {
            return new Response.Failure(ErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()));
        }
    }

    private Response transferLeadership(int targetId) {
        if (!raft.isLeader()) {
            return new Response.Failure(ErrorCode.NOT_LEADER, "this replica is not the leader");
        }
        if (targetId == raft.getLeaderId() || raft.transferLeadership(targetId == 0 ? RaftNode.NO_NODE : targetId)) {
            return new Response.Done();
        }
        String subject = targetId == 0 ? "no replica is" : "replica " + targetId + " is not";
        return new Response.Failure(ErrorCode.FAILED_PRECONDITION, subject + " a connected, active follower");
    }

    private ReplicaStatus getStatus() {
        RaftStatus status = raft.getStatus();
        String storeText = store.getStatusText();
        String raftText = status.waitingFor().isEmpty() ? "" : "waiting for " + status.waitingFor();
        String detail = Stream.concat(Stream.of(raftText, storeText), peers.listWarnings())
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
        return new ReplicaStatus(
                status.nodeId(),
                status.clusterId(),
                status.incarnation(),
                toRole(status),
                status.voterState() == VoterState.DAMAGED,
                status.term(),
                Math.max(0, status.leaderId()),
                status.commitIndex(),
                status.appliedIndex(),
                applier.getWatermark().position(),
                internalCommands.getCheckpointPosition(),
                detail,
                status.serving() ? applier.getState().getVersion() : 1,
                peers.assessHealth().toClusterHealth());
    }

    private static Role toRole(RaftStatus status) {
        if (status.voterState() != VoterState.ACTIVE) {
            return Role.RECOVERING;
        }
        if (!status.serving()) {
            return Role.REPLAYING;
        }
        return switch (status.role()) {
            case LEADER -> Role.LEADER;
            case FOLLOWER -> Role.FOLLOWER;
            case PRE_CANDIDATE, CANDIDATE -> Role.CANDIDATE;
        };
    }
}
