package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Result;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test passes only while its bug in docs/known-issues.md exists. All durations are simulated time. */
@Tag("known-issue")
class ShardKnownIssuesTest {
    private static final int SLICE_COUNT = 2;
    private static final int INSTRUMENT_ID = 1;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, SLICE_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<SimulatedShardServer> servers = cluster.getShards();
    private final LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();

    ShardKnownIssuesTest() {
        new ShardOperator(cluster).awaitServingShards();
    }

    /** The late reports after the pause lengthen the timeout, and a server answers no watch from before its start. */
    @Test
    void openingAppliesSoonAfterARestartOfCopiesThatHaveLagged() {
        servers.forEach(server -> server.getProcess().setPaused(true));
        CompletableFuture<Result> first = scenario.client.submitCommand(createOpening(1));
        cluster.runFor(Duration.ofSeconds(15));
        servers.forEach(server -> server.getProcess().setPaused(false));
        assertThat(cluster.awaitResult(first)).matches(Result::isSuccess);
        servers.forEach(SimulatedShardServer::kill);
        CompletableFuture<Result> second = scenario.client.submitCommand(createOpening(2));
        cluster.runFor(Duration.ofMillis(100));

        servers.forEach(SimulatedShardServer::start);
        new ShardOperator(cluster).awaitServingShards();
        cluster.runFor(Duration.ofSeconds(10));

        assertExpectedFailure(() -> assertThat(second.isDone()).isTrue(), "false");
        assertThat(cluster.awaitResult(second)).matches(Result::isSuccess);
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

    private static void assertExpectedFailure(ThrowingCallable assertion, String actualValue) {
        assertThatThrownBy(assertion).isInstanceOf(AssertionError.class).hasMessageContaining(actualValue);
    }
}
