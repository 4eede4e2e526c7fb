package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        List<CompletableFuture<Result>> results = submitFrame(
                createFill("small", INSTRUMENT_ID, 1), createFill("large", Integer.MAX_VALUE, 1L << 53));
        cluster.awaitResult(results.get(0));

        scenario.leader.restart();

        assertAllApply(results);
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
