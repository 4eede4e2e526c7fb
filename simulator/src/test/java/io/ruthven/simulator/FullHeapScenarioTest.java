package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.Query;
import io.ruthven.server.sequencer.apply.HeapBudget;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fill can copy or split a page, so a replica with little free heap must limit the fills that it cannot refuse. */
class FullHeapScenarioTest extends ThreeReplicaFixture {
    private static final HeapBudget EXHAUSTED = new HeapBudget(() -> 0, 0);
    private static final Duration STALL_TIME = Duration.ofMillis(900);

    @Test
    void leaderAdmitsFewFillsWhileItsCommitsStall() {
        scenario.commitFills(1);
        a.setHeapBudget(EXHAUSTED);
        cluster.getReplicas().forEach(replica -> replica.getProcess().stallThreads("log", STALL_TIME.toNanos()));

        List<CompletableFuture<Result>> calls = submitFills(1500);
        cluster.runFor(STALL_TIME.minusMillis(100));
        cluster.getReplicas().forEach(replica -> replica.setMemoryLow(true));

        assertThat(cluster.awaitResult(calls.get(calls.size() - 1)).reason()).isEqualTo(Reason.MEMORY_FULL);
        assertThat(cluster.getModel().getPosition()).isLessThan(1000);
        cluster.getReplicas().forEach(replica -> replica.setMemoryLow(false));
    }

    @Test
    void leaderWithoutABudgetStillBooksEveryFill() {
        a.setHeapBudget(EXHAUSTED);

        assertThat(submitFills(1000).stream().map(cluster::awaitResult)).allMatch(Result::isSuccess);
    }

    @ParameterizedTest
    @ValueSource(strings = {"render", "checkpoint-writer"})
    void followerAppliesNoBacklogWhileAThreadReadsASnapshot(String threadName) {
        cluster.runFor(Duration.ofSeconds(1));
        b.setHeapBudget(EXHAUSTED);
        b.getProcess().stallThreads(threadName, STALL_TIME.toNanos());
        scenario.submitCommand(threadName.equals("render") ? new CreateCut("cut", "") : new Checkpoint());

        long lastPosition = commitBacklog();

        assertThat(getAppliedPosition(b)).isLessThan(lastPosition);
        cluster.runFor(STALL_TIME.multipliedBy(2));
        assertThat(getAppliedPosition(b)).isGreaterThanOrEqualTo(lastPosition);
    }

    @Test
    void replayWaitsForTheRenderOfAReplayedCut() {
        scenario.submitCommand(new Checkpoint());
        scenario.submitCommand(new CreateCut("cut", ""));
        long lastPosition = commitBacklog();

        b.restart();
        b.setHeapBudget(EXHAUSTED);
        b.getProcess().stallThreads("render", STALL_TIME.toNanos());
        cluster.runFor(STALL_TIME.minusMillis(100));

        assertThat(getAppliedPosition(b)).isPositive().isLessThan(lastPosition);
        cluster.awaitHealthyReplicas();
    }

    @Test
    void followerRunsOneScanOfRowsAtATimeAndAppliesNoBacklogMeanwhile() {
        scenario.commitFills(1);
        b.setHeapBudget(EXHAUSTED);
        b.getProcess().stallThreads("query", STALL_TIME.toNanos());
        Query.Rows query = new Query.Rows("", 1);
        ClientSettings settings = ClientSettings.DEFAULT.withReplica(b.getId());
        var firstScan = cluster.startClient(settings).scanRows(query);
        cluster.runFor(Duration.ofMillis(50));
        SimulatedClient reader = cluster.startClient(settings.withTimeout(Duration.ofMillis(200)));

        assertThatThrownBy(() -> cluster.awaitResult(reader.getUncheckedClient().readPositions(query, 0)))
                .hasMessageContaining("no capacity for the snapshot");
        long lastPosition = commitBacklog();

        assertThat(getAppliedPosition(b)).isLessThan(lastPosition);
        assertThat(cluster.awaitResult(firstScan)).isPresent();
    }

    /** Commits fewer fills than cause a checkpoint, and returns the position of the last. */
    private long commitBacklog() {
        List<CompletableFuture<Result>> calls = submitFills(40);
        long position = cluster.awaitResult(calls.get(calls.size() - 1)).position();
        cluster.runFor(Duration.ofMillis(200));
        return position;
    }

    private List<CompletableFuture<Result>> submitFills(int fillCount) {
        return Stream.generate(scenario::createFill)
                .limit(fillCount)
                .map(scenario.client::submitCommand)
                .toList();
    }

    private long getAppliedPosition(SimulatedReplica replica) {
        return cluster
                .awaitResult(scenario.client.callAsOperator(RuthvenClient::getStatus))
                .orElseThrow()
                .replicas()
                .stream()
                .filter(status -> status.replicaId() == replica.getId())
                .findAny()
                .orElseThrow()
                .appliedPosition();
    }
}
