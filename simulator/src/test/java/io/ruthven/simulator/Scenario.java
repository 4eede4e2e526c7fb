package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;

/** The start of a scripted test: a bootstrapped cluster with reference data. All of the simulator's checks apply. */
final class Scenario {
    static final int CHECKPOINT_COMMAND_COUNT = 100;
    private static final int SEQUENCED_SUBMIT_TYPE = 16;

    final SimulatedCluster cluster;

    /** Idle until started. */
    final Workload workload;

    final SimulatedClient client;

    /** The first leader. */
    final SimulatedReplica leader;

    final List<SimulatedReplica> followers;

    Scenario(int voterCount) {
        this(voterCount, ShardTopology.UNSHARDED);
    }

    Scenario(int voterCount, ShardTopology topology) {
        cluster = new SimulatedCluster(
                new Scheduler(1), voterCount, RaftSettings.DEFAULT, CHECKPOINT_COMMAND_COUNT, topology);
        cluster.bootstrap();
        workload = new Workload(cluster);
        client = cluster.startClient(ClientSettings.DEFAULT);
        leader = cluster.findLeader().orElseThrow();
        followers = cluster.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .toList();
    }

    Fill createFill() {
        return workload.getGenerator().createFill();
    }

    Result submitCommand(Command command) {
        return cluster.awaitResult(client.submitCommand(command));
    }

    /** Commits new fills, one log entry each. */
    List<Fill> commitFills(int fillCount) {
        List<Fill> fills = Stream.generate(this::createFill).limit(fillCount).toList();
        fills.forEach(fill -> assertThat(submitCommand(fill).isSuccess()).isTrue());
        return fills;
    }

    /** Pins and closes {@code tradeDate}, and returns the position of the pin. */
    long runEndOfDay(LocalDate tradeDate) {
        long position = submitCommand(
                        new PinEndOfDay(tradeDate, "eod-" + tradeDate, "", cluster.getCutFormat(), false, true))
                .position();
        assertThat(submitCommand(new CloseDates(tradeDate, position, "", true)).isSuccess())
                .isTrue();
        return position;
    }

    /** Closes two trade dates, deletes the history of the first and returns the last deleted position. */
    long deleteHistory() {
        long position = runEndOfDay(workload.getGenerator().getTradeDate());
        workload.getGenerator().advanceTradeDate();
        runEndOfDay(workload.getGenerator().getTradeDate());
        workload.getGenerator().advanceTradeDate();
        submitCommand(new Checkpoint());
        assertThat(submitCommand(new DeleteHistory(position)).isSuccess()).isTrue();
        cluster.runFor(Duration.ofSeconds(5));
        return position;
    }

    void assertFillsAndCutsAreRefused() {
        SimulatedClient probe = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(3)));
        for (Command command : List.of(createFill(), new CreateCut("refused", ""))) {
            assertThat(cluster.awaitResult(probe.submitCommand(command)).status())
                    .isEqualTo(Status.UNKNOWN);
        }
    }

    void separateClientFromLeader(boolean dropsRequests, boolean dropsResponses) {
        List<String> link = List.of(client.getHost(), leader.getHost());
        cluster.getNetwork()
                .setPartition((sender, recipient) -> (dropsRequests && link.equals(List.of(sender, recipient)))
                        || (dropsResponses && link.equals(List.of(recipient, sender))));
    }

    /** Passes the submissions of clients and of forwarding followers to {@code interceptor}. */
    void interceptSubmissions(FrameInterceptor interceptor) {
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            boolean isSubmission =
                    !frame.senderThread().equals("sequencer") && frame.bytes()[0] == SEQUENCED_SUBMIT_TYPE;
            (isSubmission ? interceptor : FrameInterceptor.NONE).interceptFrame(frame, socket);
        });
    }

    void auditCluster() {
        workload.stop();
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
    }
}
