package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.storage.sealed.SealedFileNames;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Retention, the catalog file and the restoration of marks under faults. A leads at first. */
class CatalogScenarioTest extends ThreeReplicaFixture {
    @Test
    void supersededChainOfMarksIsRestoredThroughALeaderFailure() {
        loadMark("v0", "", 1, 100);
        for (int index = 1; index < 60; index++) {
            loadMark("v" + index, "v" + (index - 1), 2, index);
        }
        cluster.runUntil(
                "the catalog file",
                () -> !a.getDisk().listFiles(SealedFileNames.CATALOG).isEmpty());
        assertThat(takeCut("v3")).containsExactly(createMark(1, 100), createMark(2, 3));

        a.kill();
        loadMark("branch", "v7", 1, 101);
        a.start();

        assertThat(takeCut("")).containsExactly(createMark(1, 101), createMark(2, 7));
    }

    @Test
    void storedRequestIdsSurviveADamagedCatalogAndAReplacedDisk() {
        List<Long> positions = takeCuts("cut", 60);
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        a.kill();
        a.getDisk().listFiles(SealedFileNames.CATALOG).forEach(name -> a.flipBit(name, 100));
        assertThat(a.hasBadDisk()).isTrue();
        takeCuts("later", 40);
        a.start();
        cluster.awaitHealthyReplicas();
        b.eraseDisk();
        b.start();
        cluster.awaitHealthyReplicas();

        assertThat(takeCuts("cut", 60)).isEqualTo(positions);
    }

    /** F36 and F44: C learns of the deletion late, and B loses power during it. */
    @Test
    void everyReplicaDeletesTheSameHistory() {
        LocalDate tradeDate = scenario.commitFills(5).get(0).id().tradeDate();
        long intradayCut = takeCuts("cut", 1).get(0);
        long firstPin = scenario.runEndOfDay(tradeDate);
        scenario.runEndOfDay(tradeDate.plusDays(1));
        scenario.workload.getGenerator().advanceTradeDate();
        String segmentName = SealedFileNames.formatName(SealedFileNames.HISTORY, firstPin);
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getReplicas()).allMatch(replica -> replica.getDisk().hasFile(segmentName));

        cluster.isolateReplicas(List.of(c));
        CompletableFuture<?> exactOrRefusedCut = scenario.client.createCutAt("racing", intradayCut - 1);
        assertThat(scenario.submitCommand(new DeleteHistory(firstPin)).isSuccess())
                .isTrue();
        b.losePower();
        b.start();
        cluster.getNetwork().healPartition();

        cluster.runUntil(
                "the deletion",
                () -> cluster.getReplicas().stream()
                        .noneMatch(replica -> replica.getDisk().hasFile(segmentName)));
        cluster.awaitResult(exactOrRefusedCut);
        assertThat(scenario.submitCommand(new CreatePastCut("late", intradayCut)))
                .isEqualTo(Result.ofRejected(Reason.HISTORY_DELETED));
        assertThat(cluster.awaitResult(scenario.client.fetchCut(intradayCut))).isEmpty();
        assertThat(cluster.awaitResult(scenario.client.fetchCut(firstPin))).isPresent();
    }

    @Test
    void burstOfCheckpointsWaitsForTheDiskAndDelaysNoFill() {
        a.getProcess().stallThreads("checkpoint-writer", Duration.ofMillis(300).toNanos());
        SimulatedClient operator = cluster.startClient(ClientSettings.DEFAULT);
        List<CompletableFuture<Result>> results = Stream.generate(() -> operator.submitCommand(new Checkpoint()))
                .limit(50)
                .toList();
        long position = cluster.getModel().getPosition();
        cluster.runFor(Duration.ofMillis(100));
        assertThat(cluster.getModel().getPosition() - position)
                .as("2 checkpoints, each with 2 reports")
                .isEqualTo(6);

        CompletableFuture<Result> fill = scenario.client.submitCommand(scenario.createFill());
        cluster.runFor(Duration.ofMillis(100));
        assertThat(fill).isCompletedWithValueMatching(Result::isSuccess);
        assertThat(results).map(cluster::awaitResult).allMatch(Result::isSuccess);
    }

    @Test
    void slowCatalogReadDelaysOnlyItsOwnConnection() {
        takeCuts("cut", 20);
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        a.getProcess().stallThreads("prepare", Duration.ofMillis(300).toNanos());
        CompletableFuture<Result> cut =
                cluster.startClient(ClientSettings.DEFAULT).submitCommand(new CreateCut("new", ""));
        cluster.runFor(Duration.ofMillis(100));

        scenario.commitFills(3);
        assertThat(cut).isNotDone();
        assertThat(cluster.awaitResult(cut).isSuccess()).isTrue();
    }

    /** F45. */
    @Test
    void pastTimeGivesOneCutThroughAFailoverAndOnALaggingReplica() {
        cluster.isolateReplicas(List.of(c));
        scenario.commitFills(5);
        long position = cluster.getModel().getPosition();
        cluster.runFor(Duration.ofSeconds(1));
        scenario.commitFills(150);
        Instant time = EpochMicros.toInstant(cluster.awaitResult(scenario.client.createCutAt("position", position))
                .orElseThrow()
                .getHeader()
                .timestampMicros());
        a.kill();
        cluster.getNetwork().healPartition();

        assertThat(cluster.awaitResult(cluster.startClient(ClientSettings.DEFAULT.withReplica(c.getId()))
                        .fetchCut(position)))
                .isPresent();
        assertThat(cluster.awaitResult(scenario.client.createCutAt("time", time))
                        .map(Cut::getPosition))
                .contains(position);
        assertThat(cluster.awaitResult(scenario.client.createCutAt("before", time.minusNanos(1000)))
                        .orElseThrow()
                        .getPosition())
                .isLessThan(position);
        assertThat(cluster.awaitResult(scenario.client.createCutAt("future", time.plusSeconds(3600))))
                .isEmpty();
        a.start();
    }

    @Test
    void concurrentRequestsShareCutsThatIncludeTheirClientsFills() {
        List<SimulatedClient> clients = Stream.generate(() -> cluster.startClient(ClientSettings.DEFAULT))
                .limit(20)
                .toList();
        clients.forEach(client -> cluster.awaitResult(client.submitCommand(scenario.createFill())));
        List<CompletableFuture<Result>> fills = clients.stream()
                .limit(3)
                .map(client -> client.submitCommand(scenario.createFill()))
                .toList();
        List<CompletableFuture<Result>> cuts = clients.stream()
                .map(client -> client.submitCommand(new CreateCut(client.getHost(), "")))
                .toList();

        List<Long> positions =
                cuts.stream().map(cut -> cluster.awaitResult(cut).position()).toList();
        assertThat(Set.copyOf(positions)).hasSizeLessThan(10);
        for (int index = 0; index < clients.size(); index++) {
            assertThat(positions.get(index))
                    .isGreaterThan(
                            index < fills.size() ? fills.get(index).join().position() : 0);
            assertThat(scenario.submitCommand(new CreateCut(clients.get(index).getHost(), "")))
                    .isEqualTo(Result.ofDuplicate(positions.get(index)));
        }
    }

    @Test
    void fullMemoryRefusesFillsAndAllowsCuts() {
        cluster.getReplicas().forEach(replica -> replica.setMemoryLow(true));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(scenario.submitCommand(scenario.createFill())).isEqualTo(Result.ofUnknown(Reason.MEMORY_FULL));
        assertThat(takeCut("")).isEmpty();

        cluster.getReplicas().forEach(replica -> replica.setMemoryLow(false));
        scenario.commitFills(1);
    }

    private List<Long> takeCuts(String prefix, int cutCount) {
        return IntStream.range(0, cutCount)
                .mapToObj(index -> scenario.submitCommand(new CreateCut(prefix + index, ""))
                        .position())
                .toList();
    }

    private List<Mark> takeCut(String marksVersion) {
        Result result = scenario.submitCommand(new CreateCut("cut-" + marksVersion, marksVersion));
        return cluster.awaitResult(scenario.client.fetchCut(result.position()))
                .orElseThrow()
                .decodeMarks();
    }

    private void loadMark(String name, String baseVersion, int instrumentId, int price) {
        for (Command command : MarksVersion.of(name, List.of(createMark(instrumentId, price)), List.of())
                .toCommands(baseVersion, null)) {
            assertThat(scenario.submitCommand(command).isSuccess()).isTrue();
        }
    }

    private static Mark createMark(int instrumentId, int price) {
        return new Mark(instrumentId, BigDecimal.valueOf(price));
    }
}
