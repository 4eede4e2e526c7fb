package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.workload.CommandGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Once faults have ended, requires the answers that a client may be refused during them. */
public final class FinalAudit {
    private final SimulatedCluster cluster;
    private final CommandGenerator generator;

    public FinalAudit(SimulatedCluster cluster, CommandGenerator generator) {
        this.cluster = cluster;
        this.generator = generator;
    }

    /** Repeats every booking, takes a cut, and fetches a read, the history and every retained cut from every replica. */
    public void auditCluster() {
        cluster.awaitHealthyReplicas();
        List<Command> commands = new ArrayList<>(generator.getIssuedCommands());
        // A dismissal is not idempotent, so the client reports its rejection as unknown after any retry.
        commands.removeIf(DismissPending.class::isInstance);
        commands.add(generator.createFill());
        commands.add(cluster.createCutCommand("audit-" + cluster.getModel().getPosition()));
        requireDefiniteResults(commands);
        auditOldestCut();
        cluster.getReplicas().forEach(this::auditReplica);
        cluster.getLearners().forEach(this::auditReplica);
    }

    private void requireDefiniteResults(List<Command> commands) {
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        for (CompletableFuture<Result> call :
                commands.stream().map(client::submitCommand).toList()) {
            Result result = cluster.awaitResult(call);
            if (result.status() == Status.UNKNOWN && result.reason() != Reason.DATE_CLOSED) {
                throw new AssertionError("no progress: a command ended as " + result + " without a fault");
            }
        }
        client.getProcess().close();
    }

    /** Only a deletion that overtakes the request may refuse a cut at the oldest position that the cluster reports. */
    private void auditOldestCut() {
        if (cluster.getModel().isVersion1()) {
            return;
        }
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        long oldestPosition = readOldestPosition(client);
        long position = Math.max(cluster.getFirstCutPosition(), oldestPosition);
        // A released end-of-day cut does not return.
        while (cluster.getModel().findMarksVersion(position).isPresent()
                && position < cluster.getModel().getPosition()) {
            position++;
        }
        if (cluster.awaitResult(client.createCutAt("oldest-" + position, position, cluster.isSharded()))
                        .isEmpty()
                && readOldestPosition(client) <= position) {
            throw new AssertionError("no cut at position " + position + "; the oldest position is " + oldestPosition);
        }
        client.getProcess().close();
    }

    private long readOldestPosition(SimulatedClient client) {
        byte[] page = cluster.awaitResult(client.getUncheckedClient().query(new Query.Cuts(0, 0, false)))
                .value();
        long oldestPosition = CutPage.decode(new ByteReader(page)).oldestPosition();
        long maxPosition = cluster.getModel().getMaxOldestPosition();
        if (oldestPosition > maxPosition) {
            throw new AssertionError("the oldest position is " + oldestPosition + "; expected at most " + maxPosition);
        }
        return oldestPosition;
    }

    private void auditReplica(SimulatedReplica replica) {
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT.withReplica(replica.getId()));
        if (cluster.awaitResult(client.readPositions(1, 0, 0)).isEmpty()
                || (!cluster.getModel().isVersion1()
                        && cluster.awaitResult(client.streamRows(new Query.Rows("", 0)))
                                .isEmpty())) {
            throw new AssertionError("no progress: a read failed at " + replica);
        }
        ReferenceModel model = cluster.getModel();
        if (cluster.awaitResult(client.readHistory(model.getDeletablePosition() + 1, model.getPosition()))
                .isEmpty()) {
            throw new AssertionError("no progress: the fill history is unavailable at " + replica);
        }
        if (cluster.awaitResult(client.listCuts()).isEmpty()) {
            throw new AssertionError("no progress: the list of cuts is unavailable at " + replica);
        }
        for (long position : model.getCutPositions()) {
            if (cluster.awaitResult(client.fetchCut(position)).isEmpty() && !model.mayBeExpired(position)) {
                throw new AssertionError("no progress: retained cut " + position + " is unavailable at " + replica);
            }
        }
        client.getProcess().close();
    }
}
