package io.ruthven.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.FrameInterceptor;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A live book, each of whose states is compared with the model. */
class LiveBookScenarioTest extends ThreeReplicaFixture implements LiveBook.Listener {
    private final List<Long> reloadPositions = new ArrayList<>();
    private final Cut firstCut = takeCut("first");
    private final SimulatedClient reader = cluster.startClient(ClientSettings.DEFAULT);
    private final Executor workers = reader.getProcess().startWorkerPool("book", 2);
    private CompletableFuture<Boolean> workersResumed = CompletableFuture.completedFuture(true);
    private final LiveBook book = startBook(firstCut, this);
    private long lastPosition;
    private long receivedByteCount;

    @Test
    void equalsTheModelAndEachCutThroughRandomFaults() {
        FaultInjector faults = new FaultInjector(cluster, scenario.workload);
        scenario.workload.start(Duration.ofMillis(10));
        for (int round = 0; round < 3; round++) {
            faults.start();
            cluster.runFor(Duration.ofSeconds(1));
            CompletableFuture<Cut> duringFaults = book.createCut("during-" + round, "");
            faults.stop();
            cluster.awaitHealthyReplicas();
            long position =
                    cluster.awaitResult(book.createCut("after-" + round, "")).getPosition();
            assertThat(duringFaults).isDone();
            if (book.getVerifiedPosition() < position) {
                // A book that is still behind downloads a cut. It must catch up, and then verify the next one.
                assertThat(book.getPosition()).isLessThan(position);
                cluster.runFor(Duration.ofSeconds(1));
                position = cluster.awaitResult(book.createCut("caught-up-" + round, ""))
                        .getPosition();
            }
            assertThat(book.getVerifiedPosition()).isEqualTo(position);
        }
        assertThat(reloadPositions).isEmpty();
    }

    @Test
    void answersNothingOnceItsClientIsClosed() {
        reader.getUncheckedClient().close();

        assertThatThrownBy(() -> book.readPositions(1)).hasMessageContaining("is closed");
    }

    @Test
    void followsARetirementThroughTheChangeStream() {
        LocalDate date = scenario.workload.getGenerator().getTradeDate();
        scenario.submitCommand(new PutInstrument(new Instrument(1000, "OPTION", BigDecimal.ONE)));
        scenario.submitCommand(Fill.of(new FillId(date, 1, "option"), 1, 1000, BigDecimal.ONE, BigDecimal.TEN));
        scenario.submitCommand(new Expiry(FillId.ofBackOffice(date, "expiry"), 1000, BigDecimal.ONE, "expiry"));
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.runEndOfDay(date.plusDays(1));
        scenario.submitCommand(new Retirement(FillId.ofBackOffice(date.plusDays(1), "retire"), 1000, true, "expired"));

        Cut cut = cluster.awaitResult(book.createCut("retired", ""));
        assertThat(Row.decodeRows(cut))
                .containsExactly(new Row(1, Integer.MAX_VALUE - 1, BigDecimal.ZERO, BigDecimal.valueOf(-9)));
        assertThat(book.getVerifiedPosition()).isEqualTo(cut.getPosition());
        assertThat(reloadPositions).isEmpty();
    }

    @Test
    void rendersACutWithNewInstrumentsAndThenDownloadsNoRows() {
        LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();
        IntStream.range(1000, 1170).forEach(id -> {
            scenario.submitCommand(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
            scenario.submitCommand(new PutAccount(new Account(id, "account-" + id, "")));
        });
        IntStream.range(0, 20)
                .forEach(group -> scenario.submitCommand(new Group(IntStream.range(0, 1000)
                        .map(index -> index * 20 + group)
                        .mapToObj(row -> new Fill(
                                new FillId(tradeDate, 1, "r" + row),
                                new Execution(
                                        1000 + row / 170,
                                        1000 + row % 170,
                                        BigDecimal.valueOf(row + 1),
                                        new BigDecimal("1.25"),
                                        0)))
                        .toList())));
        assertThat(cluster.awaitResult(book.createCut("new-instruments", "")).getChunkCount())
                .isEqualTo(2);

        commitAndAwaitFills();
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            receivedByteCount += frame.bytes().length;
            FrameInterceptor.NONE.interceptFrame(frame, socket);
        });
        Cut cut = cluster.awaitResult(book.createCut("rendered", ""));
        assertThat(receivedByteCount).isLessThan(cut.getManifest().getFileLength() / 10);
        assertThat(cut.getChecksum())
                .isEqualTo(cluster.awaitResult(
                                reader.getUncheckedClient().getCutClient().getCut(cut.getPosition()))
                        .getChecksum());
        assertThat(book.getVerifiedPosition()).isEqualTo(cut.getPosition());
        assertThat(reloadPositions).isEmpty();
    }

    /** F43. */
    @Test
    void discardsAnOlderCutAndTheChangesBelowAnInstalledOne() {
        scenario.commitFills(3);
        workersResumed = new CompletableFuture<>();
        scenario.commitFills(3);
        Cut older = takeCut("older");
        scenario.commitFills(3);
        Cut newer = takeCut("newer");
        book.reload(newer);
        book.reload(older);
        workersResumed.complete(true);
        commitAndAwaitFills();
        assertThat(reloadPositions).containsExactly(newer.getPosition());
        assertThat(cluster.awaitResult(book.createCut("older", "")).getChecksum())
                .isEqualTo(older.getChecksum());
        commitAndAwaitFills();
    }

    @Test
    void reloadsWhenItsHistoryIsDeleted() {
        disconnectReader();
        scenario.commitFills(3);
        scenario.deleteHistory();
        cluster.getNetwork().healPartition();
        commitAndAwaitFills();
        commitAndAwaitFills();
        assertThat(reloadPositions).hasSize(1);
    }

    /** A cut file of a history that was rolled back has the cluster's ID, and possibly the position of a new cut. */
    @Test
    void refusesACutThatTheLogDoesNotRecord() {
        CutHeader logged = firstCut.getHeader();
        for (long position : List.of(logged.position() - 1, logged.position(), logged.position() + 1_000_000)) {
            CutHeader header = new CutHeader(
                    logged.clusterId(),
                    position,
                    logged.timestampMicros() + 1,
                    0,
                    logged.marksVersion(),
                    logged.entryCounts());
            List<CutPart> parts = IntStream.range(0, header.getPartCount())
                    .mapToObj(index -> index == 0 ? header.toPart() : firstCut.copyPart(index))
                    .toList();
            Cut foreign = new Cut(CutManifest.of(header, parts), parts, null);

            assertThatThrownBy(() -> startBook(foreign, this)).hasMessageContaining("another history");
            assertThatThrownBy(() -> book.reload(foreign)).hasMessageContaining("another history");
        }
        commitAndAwaitFills();
    }

    @Test
    void downloadsWhileTheStreamIsStalledAndReloadsWhenFarBehind() {
        scenario.commitFills(3);
        String changesQuery = new String(encodeQuerySuffix(), ISO_8859_1);
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            if (!new String(frame.bytes(), ISO_8859_1).endsWith(changesQuery)) {
                socket.accept(frame.bytes());
            }
        });
        cluster.runFor(Duration.ofMillis(200));
        scenario.commitFills(3);
        long startNs = cluster.getScheduler().getNowNs();

        Cut cut = cluster.awaitResult(book.createCut("stalled", ""));

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofSeconds(1));
        assertThat(book.getPosition()).isLessThan(cut.getPosition());

        scenario.commitFills(1200);
        long laterPosition =
                cluster.awaitResult(book.createCut("far-behind", "")).getPosition();
        cluster.runUntil("the reload", () -> reloadPositions.equals(List.of(laterPosition)));
        cluster.getNetwork().setInterceptor(FrameInterceptor.NONE);
        commitAndAwaitFills();
    }

    @Test
    void advancesWhileItsCutAwaitsConfirmation() {
        commitAndAwaitFills();
        Duration stall = Duration.ofSeconds(5);
        List.of(a, b, c).forEach(replica -> replica.getProcess().stallThreads("render", stall.toNanos()));
        CompletableFuture<Cut> cut = book.createCut("unconfirmed", "");
        cluster.runFor(Duration.ofMillis(100));

        commitAndAwaitFills();

        assertThat(cut).isNotDone();
        long position = cluster.awaitResult(cut).getPosition();
        assertThat(book.getVerifiedPosition()).isEqualTo(position);
    }

    @Test
    void listenerThatThrowsStopsTheBook() {
        LiveBook failsOnChanges = startBook(firstCut, new LiveBook.Listener() {
            @Override
            public void onChanges(ChangeBatch batch) {
                throw new AssertionError("onChanges failed");
            }
        });
        LiveBook failsOnReload = startBook(firstCut, new LiveBook.Listener() {
            @Override
            public void onReload(long position) {
                throw new AssertionError("onReload failed");
            }
        });
        workersResumed = new CompletableFuture<>();
        failsOnReload.reload(takeCut("second"));
        workersResumed.complete(true);
        commitAndAwaitFills();

        assertThatThrownBy(failsOnChanges::getPosition).hasMessageContaining("onChanges failed");
        assertThatThrownBy(failsOnReload::getPosition).hasMessageContaining("onReload failed");
    }

    /** A failed assertion stops the book, whose next read throws it. */
    @Override
    public void onChanges(ChangeBatch batch) {
        List<Row> rows = new ArrayList<>();
        long position = book.forEachRow(
                row -> rows.add(new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
        assertThat(position).isEqualTo(batch.position()).isGreaterThanOrEqualTo(lastPosition);
        assertThat(rows).isEqualTo(cluster.getModel().getRowsAt(position));
        lastPosition = position;
    }

    @Override
    public void onReload(long position) {
        reloadPositions.add(position);
        onChanges(new ChangeBatch(List.of(), position));
    }

    private LiveBook startBook(Cut cut, LiveBook.Listener listener) {
        Executor executor = task -> {
            var unused = workersResumed.thenRun(() -> workers.execute(task));
        };
        return LiveBook.start(reader.getUncheckedClient(), cut, executor, listener, cluster::awaitResult);
    }

    /** Returns the bytes that end each query of an unbounded, unfiltered stream. */
    private static byte[] encodeQuerySuffix() {
        ByteWriter suffix = new ByteWriter().writeVarLong(ChangeSubscription.UNBOUNDED);
        HistoryFilter.ofRows(0, 0, true).encode(suffix);
        return suffix.toByteArray();
    }

    private void disconnectReader() {
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(reader.getHost()));
    }

    private void commitAndAwaitFills() {
        scenario.commitFills(3);
        cluster.runUntil(
                "the last fill", () -> book.getPosition() == cluster.getModel().getPosition());
    }

    private Cut takeCut(String requestId) {
        return cluster.awaitResult(scenario.client.createCut(requestId)).orElseThrow();
    }
}
