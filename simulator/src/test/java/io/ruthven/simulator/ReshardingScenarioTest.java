package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Fault scenarios F53 to F58, on six shard servers in three domains. Every read and cut is compared with the model. */
class ReshardingScenarioTest {
    private static final int SLICE_COUNT = 4;
    private static final int ACCOUNT_ID = 1;
    private static final int INSTRUMENT_ID = 1;
    private static final int SLICE = Slices.getSlice(ACCOUNT_ID, SLICE_COUNT);

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(6, 3, SLICE_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ShardOperator operator = new ShardOperator(cluster);
    private final SliceFileAudit audit = new SliceFileAudit(cluster);

    @BeforeEach
    void writeFiles() {
        operator.start();
        audit.start();
        scenario.submitCommand(new CheckpointSlices(true));
        audit.awaitDurableFiles();
    }

    /** F53: only one slice has changes, one of its servers is slow, and the copies of another server move. */
    @Test
    void idleSlicesAndASlowServerStallNoSubscriberDuringAMove() {
        CheckedBook book = new CheckedBook(cluster, SliceRange.ofAll(SLICE_COUNT), ClientSettings.DEFAULT);
        SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster, scenario.client, 0, 0).start();
        List<SimulatedShardServer> servers = listServers();
        servers.get(0).getProcess().throttleThreads("row", Duration.ofMillis(50).toNanos());
        scenario.submitCommand(new DrainShard(servers.get(1).getId(), true));

        for (int count = 0; listServers().contains(servers.get(1)); count++) {
            assertThat(count).isLessThan(200);
            scenario.submitCommand(createFill("fill-" + count, 1));
            book.awaitLogEnd();
            subscriber.awaitLogEnd();
            assertThat(cluster.awaitResult(book.takeSnapshot("snapshot-" + count))
                            .isDownloaded())
                    .isFalse();
            cluster.runFor(Duration.ofMillis(100));
        }
    }

    /** F54, and the late request of F55. */
    @Test
    void retryAndAmendmentsFindTheirFillsAfterEveryCopyHasMoved() {
        Fill fill = createFill("unanswered", 5);
        Fill lateFill = createFill("late", 7);
        assertThat(scenario.submitCommand(new Cancel(createId("early-cancel"), lateFill.id()))
                        .reason())
                .isEqualTo(Reason.PENDING);
        SimulatedClient gateway = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofMillis(300)));
        cluster.awaitResult(gateway.submitCommand(createFill("first", 1)));
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(gateway.getHost()));
        CompletableFuture<Result> lost = gateway.submitCommand(fill);
        assertThat(cluster.awaitResult(lost).status()).isEqualTo(Status.UNKNOWN);
        cluster.getNetwork().healPartition();

        List<SimulatedShardServer> oldServers = moveSlice();

        assertThat(cluster.awaitResult(gateway.submitCommand(fill)).status()).isEqualTo(Status.DUPLICATE);
        assertThat(readQuantities()).containsExactly(6);
        scenario.submitCommand(new Cancel(createId("cancel"), fill.id()));
        scenario.submitCommand(lateFill);
        assertThat(readQuantities()).containsExactly(1);
        SliceMap map = audit.readStatus(0).map();
        assertThat(cluster.awaitResult(gateway.getUncheckedClient()
                                .submit(new DrainShard(oldServers.get(0).getId(), true)))
                        .status())
                .isEqualTo(Status.DUPLICATE);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(audit.readStatus(0).map()).isEqualTo(map);
    }

    /** F56. */
    @Test
    void subscribersResumeAfterTwoMovesWithoutTheOldServers() {
        CheckedBook book = new CheckedBook(cluster, SliceRange.ofAll(SLICE_COUNT), ClientSettings.DEFAULT);
        SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster, book.client, 0, 0).start();
        scenario.commitFills(5);
        subscriber.awaitLogEnd();
        book.client.getProcess().setPaused(true);

        moveSlice().forEach(server -> scenario.submitCommand(new DrainShard(server.getId(), false)));
        scenario.commitFills(5);
        moveSlice().forEach(SimulatedShardServer::losePower);
        scenario.commitFills(5);
        book.client.getProcess().setPaused(false);

        subscriber.awaitLogEnd();
        book.awaitLogEnd();
        assertThat(cluster.awaitResult(book.takeSnapshot("resumed")).isDownloaded())
                .isFalse();
    }

    /** F57: a running copy, one from an earlier file and one from a peer's must write the same confirmed file. */
    @Test
    void retiredRowDoesNotReturnFromAnEarlierFile() {
        List<SimulatedShardServer> servers = listServers();
        scenario.submitCommand(createFill("buy", 3));
        audit.awaitDurableFiles();
        servers.get(0).saveDisk();
        scenario.submitCommand(createFill("sell", -3));
        scenario.runEndOfDay(getTradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.runEndOfDay(getTradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.submitCommand(
                new Retirement(FillId.ofBackOffice(getTradeDate(), "retirement"), INSTRUMENT_ID, false, "test"));
        assertThat(readQuantities()).isEmpty();
        audit.awaitDurableFiles();
        scenario.submitCommand(createFill("again", 2));

        servers.get(0).restoreOldDisk();
        servers.get(1).eraseDisk();
        servers.forEach(SimulatedShardServer::start);
        operator.awaitServingShards();
        audit.awaitDurableFiles();

        for (SimulatedShardServer server : servers) {
            servers.forEach(other -> other.getProcess().setPaused(!other.equals(server)));
            assertThat(readQuantities()).containsExactly(2);
        }
    }

    /** F58: the peers replace the files that an empty server is loading, and that server loses power at each step. */
    @Test
    void loadThatIsInterruptedAndOvertakenAppliesNoChangeTwice() {
        SimulatedShardServer server = listServers().get(0);
        for (int delayMs = 0; delayMs < 400; delayMs += 40) {
            server.eraseDisk();
            server.start();
            for (int step = 0; step < 3; step++) {
                scenario.submitCommand(createFill("fill-" + delayMs + "-" + step, 1));
                scenario.submitCommand(new CheckpointSlices(false));
                cluster.runFor(Duration.ofMillis(delayMs / 3));
            }
            server.losePower();
            server.start();
            operator.awaitServingShards();
            audit.awaitDurableFiles();
        }
        scenario.auditCluster();
    }

    /** Drains the servers of {@link #SLICE}, and returns them once they have no copies. */
    private List<SimulatedShardServer> moveSlice() {
        List<SimulatedShardServer> oldServers = listServers();
        oldServers.forEach(server -> scenario.submitCommand(new DrainShard(server.getId(), true)));
        for (SimulatedShardServer server : oldServers) {
            for (int count = 0; !audit.readStatus(server.getId()).copies().isEmpty(); count++) {
                assertThat(count)
                        .as("polls until %s has no copies", server.getHost())
                        .isLessThan(600);
                cluster.runFor(Duration.ofMillis(100));
            }
        }
        return oldServers;
    }

    private List<SimulatedShardServer> listServers() {
        List<Integer> shardIds = audit.readStatus(0).map().getShardIds(SLICE);
        return cluster.getShards().stream()
                .filter(server -> shardIds.contains(server.getId()))
                .toList();
    }

    private List<Integer> readQuantities() {
        return cluster
                .awaitResult(scenario.client.readPositions(
                        ACCOUNT_ID, 0, cluster.getModel().getPosition()))
                .orElseThrow()
                .value()
                .stream()
                .map(PositionRow::quantity)
                .map(BigDecimal::intValueExact)
                .toList();
    }

    private Fill createFill(String id, int quantity) {
        return Fill.of(createId(id), ACCOUNT_ID, INSTRUMENT_ID, BigDecimal.valueOf(quantity), BigDecimal.ONE);
    }

    private FillId createId(String id) {
        return new FillId(getTradeDate(), 1, id);
    }

    private LocalDate getTradeDate() {
        return scenario.workload.getGenerator().getTradeDate();
    }
}
