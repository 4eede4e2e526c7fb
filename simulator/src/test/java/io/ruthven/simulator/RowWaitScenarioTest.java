package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long commands wait beside one that reads rows. All durations are simulated time. */
class RowWaitScenarioTest {
    private static final int SLICE_COUNT = 2;
    private static final int INSTRUMENT_ID = 1;
    private static final int ACCOUNT_ID = 1;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, SLICE_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<SimulatedShardServer> servers = cluster.getShards();
    private final LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();

    RowWaitScenarioTest() {
        new ShardOperator(cluster).awaitServingShards();
    }

    /** The second fill reads its row, which the leader learns only when the log skips it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliedFillIsAcknowledgedWhileALaterFillOfItsFrameWaitsForRows(boolean isForwarded) {
        if (isForwarded) {
            scenario.separateClientFromLeader(true, true);
        }
        scenario.commitFills(1);
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);

        List<CompletableFuture<Result>> results = submitFrame(
                createFill("small", INSTRUMENT_ID, 1),
                createFill("large", Integer.MAX_VALUE, 1L << 53),
                createFill("later", INSTRUMENT_ID, 1));
        cluster.runFor(Duration.ofMillis(100));

        assertThat(results).extracting(CompletableFuture::isDone).containsExactly(true, false, false);
        assertAllApply(results);
    }

    @Test
    void clientResendsOnlyTheWaitingCommandsAfterAFailover() {
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);
        List<CompletableFuture<Result>> results =
                submitFrame(createFill("small", INSTRUMENT_ID, 1), createFill("large", Integer.MAX_VALUE, 1L << 53));
        cluster.awaitResult(results.get(0));

        scenario.leader.restart();

        assertAllApply(results);
    }

    /** The leader foresees the read, so it holds the batch before any of it is logged. */
    @Test
    void fillsApplyWhileALaterOpeningOfTheirBatchWaitsForRows() {
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);

        List<CompletableFuture<Result>> results = submitFrame(
                createFill("first", INSTRUMENT_ID, 1),
                createFill("second", INSTRUMENT_ID, 1),
                createOpening(2),
                createFill("later", INSTRUMENT_ID, 1));
        cluster.runFor(Duration.ofMillis(200));

        assertThat(results).extracting(CompletableFuture::isDone).containsExactly(true, true, false, false);
        assertAllApply(results);
    }

    @Test
    void fillDoesNotWaitBehindAnOpeningThatItsClientHasGivenUp() {
        SimulatedClient gateway = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(2)));
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);
        assertThat(cluster.awaitResult(gateway.submitCommand(createOpening(2))).status())
                .isEqualTo(Status.UNKNOWN);

        assertThat(cluster.awaitResult(gateway.submitCommand(createFill("fill", INSTRUMENT_ID, 1)))
                        .status())
                .isEqualTo(Status.APPLIED);
    }

    /** The late reports after the pause lengthen the timeout, and a server answers no watch from before its start. */
    @ParameterizedTest
    @CsvSource({"3, false", "2, false", "2, true"})
    void openingAppliesSoonAfterARestartOfCopiesThatHaveLagged(int startedCount, boolean hasEmptyDisk) {
        cluster.awaitResult(scenario.client.submitCommand(new CheckpointSlices(true)));
        cluster.runFor(Duration.ofSeconds(1));
        servers.forEach(server -> server.getProcess().setPaused(true));
        CompletableFuture<Result> first = scenario.client.submitCommand(createOpening(1));
        cluster.runFor(Duration.ofSeconds(15));
        servers.forEach(server -> server.getProcess().setPaused(false));
        assertThat(cluster.awaitResult(first)).matches(Result::isSuccess);
        servers.forEach(SimulatedShardServer::kill);
        if (hasEmptyDisk) {
            servers.get(0).eraseDisk();
        }
        CompletableFuture<Result> second = scenario.client.submitCommand(createOpening(2));
        cluster.runFor(Duration.ofMillis(100));

        servers.subList(0, startedCount).forEach(SimulatedShardServer::start);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(second).isCompletedWithValueMatching(Result::isSuccess);
    }

    /** Each restart replaces the watch, until it is left open for longer than the other servers need. */
    @Test
    void crashLoopOfOneServerDoesNotStarveTwoThatLag() {
        servers.get(2).kill();
        servers.subList(0, 2)
                .forEach(server -> server.getProcess()
                        .throttleThreads("row", Duration.ofMillis(300).toNanos()));
        CompletableFuture<Result> opening = scenario.client.submitCommand(createOpening(1));

        for (int count = 0; count < 25 && !opening.isDone(); count++) {
            servers.get(2).start();
            cluster.runFor(Duration.ofMillis(20));
            servers.get(2).kill();
            cluster.runFor(Duration.ofMillis(980));
        }

        assertThat(opening).isCompletedWithValueMatching(Result::isSuccess);
    }

    private List<CompletableFuture<Result>> submitFrame(Command... commands) {
        return Stream.of(commands).map(scenario.client::submitCommand).toList();
    }

    private void assertAllApply(List<CompletableFuture<Result>> results) {
        servers.forEach(SimulatedShardServer::start);
        assertThat(results).allMatch(result -> cluster.awaitResult(result).status() == Status.APPLIED);
    }

    private Fill createFill(String id, int instrumentId, long quantity) {
        return Fill.of(
                new FillId(tradeDate, 1, id), ACCOUNT_ID, instrumentId, BigDecimal.valueOf(quantity), BigDecimal.ONE);
    }

    private OpeningPosition createOpening(int accountId) {
        return new OpeningPosition(
                FillId.ofBackOffice(tradeDate, "opening-" + accountId),
                accountId,
                INSTRUMENT_ID,
                BigDecimal.TEN,
                BigDecimal.ONE,
                "opening");
    }
}
