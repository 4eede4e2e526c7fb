package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.command.Resend;
import io.ruthven.protocol.wire.IntakeStatus;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.admission.InternalCommandProposer;
import io.ruthven.server.sequencer.admission.ResendTracker;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.store.StateStore;
import io.ruthven.state.catalog.SourceCatalog;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers the requests that concern this replica itself and do not go through the log. */
record ControlService(
        ReplicaNode raft,
        Applier applier,
        ResendTracker resendTracker,
        InternalCommandProposer internalCommands,
        StateStore store,
        ReplicaListener listener) {
    Response answerRequest(Request request) {
        if (request instanceof Request.GetIntakeStatus) {
            return getIntakeStatus();
        }
        if (request instanceof Request.GetActivity) {
            return new Response.Data(listener.getEncodedActivity());
        }
        if (request instanceof Request.TakeOver takeOver) {
            return raft.answerTakeover(takeOver, applier);
        }
        return request instanceof Request.GetStatus
                ? getStatus()
                : raft.getRole().answerOperatorRequest(request);
    }

    private IntakeStatus getIntakeStatus() {
        long maxHeapBytes = Runtime.getRuntime().maxMemory();
        if (!applier.isLoaded()) {
            return new IntakeStatus(maxHeapBytes, resendTracker.listResends(LocalDate.EPOCH), List.of());
        }
        SourceCatalog sources = applier.getState().getSources();
        List<Resend> resends = new ArrayList<>(sources.getResends());
        resends.addAll(resendTracker.listResends(applier.getState().getSummary().firstOpenDate()));
        return new IntakeStatus(maxHeapBytes, resends, sources.getKnownSources());
    }

    private ReplicaStatus getStatus() {
        RaftStatus status = raft.getStatus();
        String storeText = store.getStatusText();
        String raftText = status.waitingFor().isEmpty() ? "" : "waiting for " + status.waitingFor();
        String detail = Stream.concat(
                        Stream.of(raftText, storeText), raft.getRole().listDetails())
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("; "));
        return new ReplicaStatus(
                status.nodeId(),
                status.clusterId(),
                status.incarnation(),
                raft.getRole().describeRole(status),
                status.voterState() == VoterState.DAMAGED,
                status.term(),
                Math.max(0, status.leaderId()),
                status.commitIndex(),
                status.appliedIndex(),
                applier.getWatermark().position(),
                internalCommands.getCheckpointPosition(),
                detail,
                status.serving() ? applier.getState().getVersion() : 1,
                raft.getRole().assessHealth());
    }
}
