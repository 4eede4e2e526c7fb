package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.wire.IntakeStatus;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.store.StateStore;
import java.time.LocalDate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers the requests that concern this replica itself and do not go through the log. */
record ControlService(
        ReplicatedLog raft,
        Applier applier,
        InternalCommandProposer internalCommands,
        StateStore store,
        ReplicaRole role) {
    Response answerRequest(Request request) {
        if (request instanceof Request.GetIntakeStatus) {
            LocalDate firstOpenDate =
                    applier.isLoaded() ? applier.getState().getSummary().firstOpenDate() : LocalDate.EPOCH;
            return new IntakeStatus(
                    Runtime.getRuntime().maxMemory(),
                    applier.getProposals().getResends().listResends(firstOpenDate));
        }
        return request instanceof Request.GetStatus ? getStatus() : role.answerOperatorRequest(request);
    }

    private ReplicaStatus getStatus() {
        RaftStatus status = raft.getStatus();
        String storeText = store.getStatusText();
        String raftText = status.waitingFor().isEmpty() ? "" : "waiting for " + status.waitingFor();
        String detail = Stream.concat(Stream.of(raftText, storeText), role.listDetails())
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
        return new ReplicaStatus(
                status.nodeId(),
                status.clusterId(),
                status.incarnation(),
                role.describeRole(status),
                status.voterState() == VoterState.DAMAGED,
                status.term(),
                Math.max(0, status.leaderId()),
                status.commitIndex(),
                status.appliedIndex(),
                applier.getWatermark().position(),
                internalCommands.getCheckpointPosition(),
                detail,
                status.serving() ? applier.getState().getVersion() : 1,
                role.assessHealth());
    }
}
