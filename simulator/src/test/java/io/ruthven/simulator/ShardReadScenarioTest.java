package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.NameResolver;
import io.ruthven.client.Versioned;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.cluster.FeedInterceptor.Alteration;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardReadScenarioTest {
    private static final int INSTRUMENT_ID = 1;
    private static final Query.Rows INSTRUMENT_ROWS = new Query.Rows("", INSTRUMENT_ID);
    private static final int FIRST_HOLDER_ID = 1000;

    /** With their long names, they fill four pages of each slice. */
    private static final int HOLDER_COUNT = 4000;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(4, 3, 2));
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedClient client = scenario.client;
    private int bookingCount;

    @BeforeEach
    void awaitShards() {
        new ShardOperator(cluster).awaitServingShards();
    }

    /** Fault scenario F52. The servers of one domain are at another position than the rest throughout. */
    @Test
    void transfersAcrossSlicesShowBothLegsOrNeitherWhileADomainIsLost() {
        SimulatedClient reader = cluster.startClient(ClientSettings.DEFAULT);
        for (SimulatedShardServer server : cluster.getShards()) {
            setDomainIsolated(server.getFailureDomain(), true);
            List<CompletableFuture<Optional<Versioned<List<PositionRow>>>>> scans = new ArrayList<>();
            List<CompletableFuture<Optional<Versioned<List<PositionRow>>>>> reads = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                int accountId = 1 + index % 9;
                var unused = client.submitCommand(new Transfer(
                        createId(0),
                        accountId,
                        accountId + 1,
                        INSTRUMENT_ID,
                        BigDecimal.valueOf(1 + index),
                        BigDecimal.TEN,
                        "test"));
                scans.add(reader.scanRows(INSTRUMENT_ROWS));
                reads.add(client.readPositions(accountId, 0, 0));
                cluster.runFor(Duration.ofMillis(index % 4 * 5L));
            }
            reads.forEach(read -> assertThat(cluster.awaitResult(read)).isPresent());
            for (var scan : scans) {
                List<PositionRow> rows = cluster.awaitResult(scan).orElseThrow().value();
                assertThat(rows.stream().map(PositionRow::quantity).reduce(BigDecimal.ZERO, BigDecimal::add))
                        .isZero();
            }
            assertThat(cluster.awaitResult(scans.get(39)).orElseThrow().value()).hasSize(10);
            setDomainIsolated(server.getFailureDomain(), false);
            cluster.runFor(Duration.ofSeconds(3));
        }
    }

    @Test
    void slowStreamKeepsItsPositionWhileCopiesFail() {
        loadHolders();
        ReadStream<NamedRow> stream = openStream();
        List<NamedRow> rows = new ArrayList<>(cluster.awaitResult(stream.readBatch()));
        scenario.submitCommand(createFill(FIRST_HOLDER_ID + HOLDER_COUNT - 1));
        cluster.runFor(Duration.ofSeconds(25));
        cluster.getShards().get(0).kill();
        cluster.getNetwork().setHostIsolated(cluster.getShards().get(1).getHost(), true);

        while (rows.addAll(cluster.awaitResult(stream.readBatch()))) {
            assertThat(rows).hasSizeLessThanOrEqualTo(HOLDER_COUNT);
        }

        assertThat(rows.stream().map(named -> named.row().accountId()))
                .containsExactlyElementsOf(IntStream.range(FIRST_HOLDER_ID, FIRST_HOLDER_ID + HOLDER_COUNT)
                        .boxed()
                        .toList());
        assertThat(rows)
                .allMatch(named -> named.row().quantity().compareTo(BigDecimal.ONE) == 0
                        && named.accountName().equals(createName(named.row().accountId())));
    }

    @Test
    void streamFailsOnceEveryCopyHasLostIt() {
        loadHolders();
        ReadStream<NamedRow> stream = openStream();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getShards().forEach(SimulatedShardServer::restart);

        RequestFailedException failure = cluster.awaitResult(
                drainStream(stream).handle((unused, error) -> RequestFailedException.fromCause(error)));

        assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(failure).hasMessageContaining("does not keep page");
    }

    @Test
    void accountReadsContinueWithoutVotersAndAfterAnElection() {
        scenario.submitCommand(createFill(1));
        assertThat(cluster.awaitResult(client.readPositions(1, 0, 0))).isPresent();
        cluster.getReplicas().forEach(replica -> replica.kill());
        assertThat(cluster.awaitResult(client.readPositions(1, 0, 0))
                        .orElseThrow()
                        .value())
                .hasSize(1);

        cluster.getReplicas().forEach(replica -> replica.start());
        long position = cluster.awaitResult(
                        cluster.startClient(ClientSettings.DEFAULT).submitCommand(createFill(1)))
                .position();

        assertThat(cluster.awaitResult(client.readPositions(1, 0, position))
                        .orElseThrow()
                        .value()
                        .get(0)
                        .quantity())
                .isEqualTo(BigDecimal.valueOf(2));
    }

    @Test
    void copiesThatDifferFromTheDigestDoNotAnswerAScan() {
        cluster.getShards()
                .subList(0, 2)
                .forEach(server -> server.getFeedInterceptor().setAlteration(Alteration.QUANTITY));
        IntStream.rangeClosed(1, 9).forEach(accountId -> scenario.submitCommand(createFill(accountId)));

        assertThat(cluster.awaitResult(client.scanRows(INSTRUMENT_ROWS))
                        .orElseThrow()
                        .value())
                .hasSize(9)
                .allMatch(row -> row.quantity().compareTo(BigDecimal.ONE) == 0);
    }

    @Test
    void numericNamesNeedShardServersOnlyOnceOneExists() {
        NameResolver names = new NameResolver(client.getUncheckedClient());
        cluster.getShards().forEach(SimulatedShardServer::kill);
        assertThat(cluster.awaitResult(names.listNumericAccounts())).isEmpty();

        Account numeric = new Account(FIRST_HOLDER_ID, "7", "");
        scenario.submitCommand(new PutAccount(numeric));
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getReplicas().forEach(replica -> replica.restart());
        cluster.getShards().forEach(SimulatedShardServer::start);

        assertThat(cluster.awaitResult(names.listNumericAccounts())).containsExactly(numeric);
    }

    private void loadHolders() {
        for (int id = FIRST_HOLDER_ID; id < FIRST_HOLDER_ID + HOLDER_COUNT; id++) {
            var unusedAccount = client.getUncheckedClient().submit(new PutAccount(new Account(id, createName(id), "")));
        }
        for (int id = FIRST_HOLDER_ID; id < FIRST_HOLDER_ID + HOLDER_COUNT; id++) {
            var unusedFill = client.getUncheckedClient().submit(createFill(id));
        }
    }

    private ReadStream<NamedRow> openStream() {
        return cluster.awaitResult(client.getUncheckedClient().openPositions(INSTRUMENT_ROWS, 0));
    }

    private static CompletableFuture<Boolean> drainStream(ReadStream<NamedRow> stream) {
        return stream.readBatch()
                .thenCompose(batch -> batch.isEmpty() ? CompletableFuture.completedFuture(true) : drainStream(stream));
    }

    private void setDomainIsolated(String domain, boolean isIsolated) {
        cluster.listShards(domain)
                .forEach(server -> cluster.getNetwork().setHostIsolated(server.getHost(), isIsolated));
    }

    private Fill createFill(int accountId) {
        return Fill.of(createId(1), accountId, INSTRUMENT_ID, BigDecimal.ONE, BigDecimal.TEN);
    }

    private FillId createId(int source) {
        return new FillId(scenario.workload.getGenerator().getTradeDate(), source, "read-" + bookingCount++);
    }

    private static String createName(int accountId) {
        return "a".repeat(240) + accountId;
    }
}
