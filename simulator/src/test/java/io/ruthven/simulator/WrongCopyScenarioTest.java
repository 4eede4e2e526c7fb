package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.simulator.cluster.FeedInterceptor.Alteration;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.platform.FrameInterceptor.SentFrame;
import io.ruthven.simulator.workload.ShardOperator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No read and no snapshot shows what a wrong copy, or the wrong source of several, has. */
class WrongCopyScenarioTest {
    private static final int SLICE_COUNT = 2;
    private static final int INSTRUMENT_ID = 1;
    private static final int HANDSHAKE_FRAME_COUNT = 2;

    /** The feed interceptor alters only accounts with odd IDs. */
    private static final int ACCOUNT_ID = 1;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, SLICE_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<SimulatedShardServer> servers = cluster.getShards();
    private final LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();
    private int forgedAnswerCount;

    WrongCopyScenarioTest() {
        new ShardOperator(cluster).awaitServingShards();
    }

    /** The only running copy is wrong, so the read waits for its repair. */
    @ParameterizedTest
    @EnumSource(Alteration.class)
    void accountReadIsRight(Alteration alteration) {
        alterOnlyCopy(alteration);

        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
    }

    /** The digests of a marker come from the same source as the changes before it. */
    @ParameterizedTest
    @EnumSource(Alteration.class)
    void readOfAllRowsWithNamesIsRight(Alteration alteration) {
        alterOnlyCopy(alteration);

        assertThat(cluster.awaitResult(scenario.client.streamRows(new Query.Rows("", 0))))
                .isPresent();
    }

    @Test
    void accountReadIsRightAfterAnErrorThatOnlyTheRowDigestShows() {
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);
        servers.get(0).getFeedInterceptor().addToNextQuantity(1);
        scenario.submitCommand(createFill("fill", INSTRUMENT_ID, 1));

        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
    }

    /** The copies agree with each other and with their markers, so only the leader's own digests refuse their rows. */
    @Test
    void splitReadsNoRowsOfTheWrongSourceOfAllCopies() {
        servers.forEach(server -> imitateWrongSource(server, Alteration.QUANTITY_AND_DIGEST));
        scenario.submitCommand(createFill("fill", INSTRUMENT_ID, 1));
        cluster.runFor(Duration.ofMillis(20));
        servers.forEach(server -> server.getFeedInterceptor().setAlteration(null));

        CompletableFuture<Result> split = scenario.client.submitCommand(
                new Split(FillId.ofBackOffice(tradeDate.plusDays(1), "split"), INSTRUMENT_ID, 3, 1, "test"));
        cluster.runFor(Duration.ofSeconds(1));
        servers.forEach(SimulatedShardServer::restart);

        assertThat(cluster.awaitResult(split)).matches(Result::isSuccess);
        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
    }

    @Test
    void nameLookupIsRight() {
        alterOnlyCopy(Alteration.ACCOUNT_NAME);

        assertThat(cluster.awaitResult(scenario.client.findAccounts(List.of("renamed", "altered")))
                        .orElseThrow()
                        .value())
                .extracting(Account::name)
                .containsExactly("renamed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void readsContinueWhileOneReplicaStatesWrongDigests(int replicaIndex) {
        String wrongHost = cluster.getReplicas().get(replicaIndex).getHost();
        servers.forEach(server -> cluster.getNetwork()
                .setHostInterceptor(
                        server.getHost(),
                        (frame, socket) -> socket.accept(
                                frame.senderHost().equals(wrongHost) ? invertDigests(frame) : frame.bytes())));
        scenario.submitCommand(createFill("fill", INSTRUMENT_ID, 1));

        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
        assertThat(cluster.awaitResult(scenario.client.streamRows(new Query.Rows("", 0))))
                .isPresent();
        assertThat(forgedAnswerCount > 0)
                .isEqualTo(cluster.getReplicas().get(replicaIndex).getLeaderTerm() == 0);
    }

    @Test
    void idleCopiesAnswerWithoutReplicas() {
        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
        scenario.submitCommand(createFill("fill", INSTRUMENT_ID, 1));
        cluster.runFor(Duration.ofMillis(300));
        cluster.getReplicas().forEach(SimulatedReplica::kill);

        assertThat(cluster.awaitResult(scenario.client.readPositions(ACCOUNT_ID, 0, 0)))
                .isPresent();
    }

    @Test
    void snapshotShowsNoWrongAccountOfTheSourceOfItsBookAndTwoCopies() {
        SimulatedClient worker = cluster.startClient(ClientSettings.DEFAULT);
        FrameInterceptor wrongSource = servers.get(0).getFeedInterceptor();
        cluster.getNetwork()
                .setHostInterceptor(
                        worker.getHost(),
                        (frame, socket) -> (isFeedPage(frame) ? wrongSource : FrameInterceptor.NONE)
                                .interceptFrame(frame, socket));
        Cut start = cluster.awaitResult(worker.createCut("start", SliceRange.ofAll(SLICE_COUNT)))
                .orElseThrow();
        LiveBook book = LiveBook.start(
                worker.getUncheckedClient(),
                start,
                worker.getProcess().startWorkerPool("book", 2),
                LiveBook.Listener.NONE,
                cluster::awaitResult);
        cluster.runFor(Duration.ofMillis(200));
        servers.subList(0, 2).forEach(server -> imitateWrongSource(server, Alteration.ACCOUNT_NAME));
        scenario.submitCommand(new PutAccount(new Account(ACCOUNT_ID, "renamed", "")));
        cluster.runFor(Duration.ofMillis(50));
        servers.forEach(server -> server.getFeedInterceptor().setAlteration(null));

        BookSnapshot snapshot = cluster.awaitResult(book.createSnapshot("run"));

        assertThat(snapshot.decodeAccounts().get(0).name()).isEqualTo("renamed");
        assertThat(snapshot.isDownloaded()).isTrue();
        assertThat(cluster.awaitResult(snapshot.getConfirmation())).isNotEmpty();
    }

    /** Leaves one server running, whose feed has been altered. */
    private void alterOnlyCopy(Alteration alteration) {
        SimulatedShardServer server = servers.get(0);
        servers.subList(1, 3).forEach(SimulatedShardServer::kill);
        imitateWrongSource(server, alteration);
        scenario.submitCommand(new PutAccount(new Account(ACCOUNT_ID, "renamed", "")));
        scenario.submitCommand(createFill("fill", INSTRUMENT_ID, 1));
        cluster.runFor(Duration.ofMillis(20));
        assertThat(server.getFeedInterceptor().hasAltered()).isTrue();
        server.getFeedInterceptor().setAlteration(null);
    }

    /** Returns the frame unchanged unless it has digests, which are the only checked answers of a sharded replica. */
    private byte[] invertDigests(SentFrame frame) {
        if (frame.index() < HANDSHAKE_FRAME_COUNT) {
            return frame.bytes();
        }
        Frame original = Frame.decode(frame.bytes(), 0, frame.bytes().length);
        if (!(original.message() instanceof Response.Answer answer
                && CheckedAnswers.verifyAnswer(answer) instanceof Response.Answer checked)) {
            return frame.bytes();
        }
        forgedAnswerCount++;
        ByteWriter writer = new ByteWriter();
        writer.writeList(
                new ByteReader(checked.fragment()).readList(ByteReader::readLong),
                (digest, output) -> output.writeLong(~digest));
        ByteWriter forged = new ByteWriter();
        new Frame(original.requestId(), CheckedAnswers.createAnswer(answer.watermark(), writer)).encode(forged);
        return forged.toByteArray();
    }

    /** Gives {@code server} the feed of a replica whose change digests agree with its wrong changes. */
    private static void imitateWrongSource(SimulatedShardServer server, Alteration alteration) {
        server.getFeedInterceptor().dropChangeChecks();
        server.getFeedInterceptor().setAlteration(alteration);
    }

    private static boolean isFeedPage(SentFrame frame) {
        return frame.index() >= HANDSHAKE_FRAME_COUNT
                && frame.senderThread().startsWith("bulk")
                && Frame.decode(frame.bytes(), 0, frame.bytes().length).message() instanceof Response.Answer answer
                && !answer.isLast();
    }

    private Fill createFill(String id, int instrumentId, long quantity) {
        return Fill.of(
                new FillId(tradeDate, 1, id), ACCOUNT_ID, instrumentId, BigDecimal.valueOf(quantity), BigDecimal.ONE);
    }
}
