package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.client.snapshot.DivergenceException;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.SnapshotCoverage;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Request;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots and cuts of a live book of format 2, without shard servers and with them. */
@ParameterizedClass
@ValueSource(ints = {1, 4})
class SnapshotScenarioTest {
    private final Scenario scenario;
    private final SimulatedCluster cluster;
    private final SliceRange allSlices;
    private final CheckedBook worker;

    SnapshotScenarioTest(int sliceCount) {
        scenario = new Scenario(
                3, sliceCount == 1 ? ShardTopology.UNSHARDED : SimulatedShardServer.createTopology(4, 3, sliceCount));
        cluster = scenario.cluster;
        allSlices = SliceRange.ofAll(sliceCount);
        scenario.commitFills(5);
        worker = new CheckedBook(cluster, allSlices, ClientSettings.DEFAULT);
    }

    @Test
    void snapshotPrecedesTheConfirmationAndStaysValidUntilItIsClosed() {
        cluster.runFor(Duration.ofMillis(200));
        scenario.commitFills(5);

        cluster.getShards()
                .forEach(server -> server.getProcess()
                        .stallThreads("render", Duration.ofSeconds(2).toNanos()));

        BookSnapshot snapshot = cluster.awaitResult(worker.takeSnapshot("run"));

        assertThat(snapshot.isDownloaded()).isFalse();
        assertThat(snapshot.getConfirmation()).isNotDone();
        scenario.commitFills(5);
        String checksum = cluster.awaitResult(snapshot.getConfirmation());
        Cut cut = cluster.awaitResult(scenario.client.fetchCut(snapshot.getPosition()))
                .orElseThrow();
        assertThat(checksum).isEqualTo(cut.getChecksum());
        assertThat(worker.book.getVerifiedPosition()).isEqualTo(snapshot.getPosition());
        cluster.runFor(Duration.ofSeconds(3));
        scenario.commitFills(5);
        worker.checkContents("run", snapshot).close();
        assertThatThrownBy(() -> snapshot.decodeSliceChunk(0, 0, new RowBatch()))
                .hasMessageContaining("is closed");
    }

    @Test
    void workersThatShareARequestIdCoverOneSnapshotHoweverLateTheyAsk() {
        int sliceCount = allSlices.getCount();
        List<CheckedBook> workers = IntStream.range(0, sliceCount)
                .mapToObj(slice -> new CheckedBook(cluster, new SliceRange(slice, slice), ClientSettings.DEFAULT))
                .toList();
        SnapshotCoverage coverage = new SnapshotCoverage();
        for (int index = 0; index < sliceCount; index++) {
            scenario.commitFills(5);
            BookSnapshot snapshot = cluster.awaitResult(workers.get(index).takeSnapshot("run"));
            assertThat(snapshot.isDownloaded()).as("a view lasts 2 s").isEqualTo(index == 3);
            coverage.addReceipt(SnapshotReceipt.fromBytes(snapshot.getReceipt().toBytes()));
            cluster.runFor(Duration.ofMillis(800));
        }

        Cut cut = cluster.awaitResult(worker.takeCut("run"));
        assertThat(coverage.requireComplete()).isEqualTo(SnapshotCoverage.computeChecksum(cut));
        assertThat(coverage.getRowCount()).isEqualTo(cut.getRowCount());
    }

    @Test
    void snapshotAndCutHaveNewInstrumentsAndAccountsWithoutADownloadOfRows() {
        Instrument instrument = new Instrument(1000, "NEW", BigDecimal.TEN);
        scenario.submitCommand(new PutInstrument(instrument));
        scenario.submitCommand(new PutAccount(new Account(1000, "new", "desk")));
        LocalDate date = scenario.workload.getGenerator().getTradeDate();
        scenario.submitCommand(Fill.of(new FillId(date, 1, "new"), 1000, 1000, BigDecimal.ONE, new BigDecimal("1.25")));

        CompletableFuture<Cut> cut = worker.takeCut("run");
        BookSnapshot snapshot = cluster.awaitResult(worker.takeSnapshot("run"));

        assertThat(snapshot.isDownloaded()).isFalse();
        assertThat(snapshot.decodeInstruments()).contains(instrument);
        assertThat(snapshot.decodeMarks()).isEqualTo(cluster.awaitResult(cut).decodeMarks());
        assertThat(worker.book.getVerifiedPosition()).isEqualTo(snapshot.getPosition());
        assertThat(worker.book.readPositions(1000).value())
                .containsExactly(new PositionRow(1000, 1000, BigDecimal.ONE, new BigDecimal("-12.5")));
        assertThat(worker.reloadPositions).isEmpty();
    }

    @Test
    void votersSendChangedReferenceDataOnlyToShardServersAndUnchangedDataToNobody() {
        List<CheckedBook> workers = List.of(worker, new CheckedBook(cluster, allSlices, ClientSettings.DEFAULT));
        int partCount = 6;
        IntStream.iterate(1000, id -> id + 1)
                .filter(CutPiece::endsPart)
                .limit(partCount)
                .forEach(id -> scenario.submitCommand(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE))));
        List<String> requesterHosts = new ArrayList<>();
        cluster.getReplicas()
                .forEach(voter -> cluster.getNetwork().setHostInterceptor(voter.getHost(), (frame, socket) -> {
                    if (frame.senderThread().startsWith("cut")
                            && frame.index() >= 2
                            && Frame.decode(frame.bytes(), 0, frame.bytes().length)
                                            .message()
                                    instanceof Request.GetPiecePart part
                            && part.pieceIndex() == CutRoot.REFERENCE_PIECE) {
                        requesterHosts.add(frame.senderHost());
                    }
                    socket.accept(frame.bytes());
                }));

        workers.forEach(each -> cluster.awaitResult(each.takeSnapshot("changed")));
        if (cluster.isSharded()) {
            assertThat(requesterHosts)
                    .hasSizeBetween(partCount, partCount + 1)
                    .isSubsetOf(cluster.getShards().stream()
                            .map(SimulatedShardServer::getHost)
                            .toList());
        }
        requesterHosts.clear();
        cluster.awaitResult(worker.takeSnapshot("unchanged"));
        cluster.awaitResult(worker.takeCut("unchanged"));
        assertThat(requesterHosts).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void damagedFeedNeverReachesASnapshot(FeedDamage.Kind kind) {
        damageFeed(kind);

        cluster.awaitResult(worker.takeSnapshot("damaged"));

        assertRecovers(kind.causesDivergence() ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"QUANTITY", "QUANTITY_AND_MARKER_DIGEST", "EXTRA_ZERO_ROW", "ACCOUNT_NAME"})
    void damagedFeedNeverReachesACut(FeedDamage.Kind kind) {
        damageFeed(kind);

        cluster.awaitResult(worker.takeCut("damaged"));

        assertRecovers(1);
    }

    @Test
    void readsFailFromADivergenceUntilTheReload() {
        damageFeed(FeedDamage.Kind.QUANTITY);
        CompletableFuture<?> otherCut = scenario.client.createCut("other", allSlices);

        cluster.runUntil("the divergence", () -> !worker.divergences.isEmpty());

        assertThat(worker.divergences.get(0)).contains("row digest");
        assertThatThrownBy(worker.book::getPosition).hasMessageContaining("is reloading");
        cluster.awaitResult(otherCut);
        assertRecovers(1);
    }

    /** The summaries are kept incrementally, so they miss it. */
    @Test
    void bitFlipInAStoredRowFailsTheConfirmation() throws IllegalAccessException {
        LocalDate date = scenario.workload.getGenerator().getTradeDate();
        long quantity = 0x5A4B3C2DL;
        scenario.submitCommand(new PutInstrument(new Instrument(1000, "FLIP", BigDecimal.ONE)));
        scenario.submitCommand(
                Fill.of(new FillId(date, 1, "flip"), 1, 1000, BigDecimal.valueOf(quantity), BigDecimal.ZERO));
        Cut before = cluster.awaitResult(worker.takeCut("before"));
        RowCursor cursor = before.openCursor();
        while (cursor.advance() && cursor.getInstrumentId() != 1000) {}
        worker.stopCheckingReads();
        // A page stores the zigzag form.
        assertThat(flipBits(
                        worker.book,
                        (int) (2 * cursor.getQuantity()),
                        Collections.newSetFromMap(new IdentityHashMap<>())))
                .isPositive();

        BookSnapshot snapshot = cluster.awaitResult(worker.book.createSnapshot("flipped"));

        cluster.runUntil("the confirmation", () -> snapshot.getConfirmation().isDone());
        assertThatThrownBy(snapshot.getConfirmation()::join).hasCauseInstanceOf(DivergenceException.class);
        assertRecovers(1);
    }

    @Test
    void oneUnreachableVoterAndShardServerDoNotDelayASnapshot() {
        cluster.runFor(Duration.ofMillis(200));
        scenario.followers.get(0).kill();
        cluster.getShards().stream()
                .limit(1)
                .forEach(server -> server.getProcess().setPaused(true));
        scenario.commitFills(5);
        cluster.runFor(Duration.ofSeconds(1));
        long startNs = cluster.getScheduler().getNowNs();

        assertThat(cluster.awaitResult(worker.takeSnapshot("run")).isDownloaded())
                .isFalse();

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(40));
    }

    @Test
    void clientOfOneReplicaUsesTheConfirmedRoot() {
        CheckedBook pinned = new CheckedBook(
                cluster,
                allSlices,
                ClientSettings.DEFAULT.withReplica(scenario.followers.get(0).getId()));
        scenario.commitFills(5);

        assertThat(cluster.awaitResult(pinned.takeSnapshot("run")).isDownloaded())
                .isFalse();
    }

    @Test
    void followsARetirementAndReloadsWhenItsHistoryIsDeleted() {
        assumeFalse(cluster.isSharded(), "the scenario runs an end of day in format 1");
        LocalDate date = scenario.workload.getGenerator().getTradeDate();
        scenario.submitCommand(new PutInstrument(new Instrument(1000, "OPTION", BigDecimal.ONE)));
        scenario.submitCommand(Fill.of(new FillId(date, 1, "option"), 1, 1000, BigDecimal.ONE, BigDecimal.TEN));
        scenario.submitCommand(new Expiry(FillId.ofBackOffice(date, "expiry"), 1000, BigDecimal.ONE, "expiry"));
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.runEndOfDay(date.plusDays(1));
        scenario.workload.getGenerator().advanceTradeDate();
        Command retirement = new Retirement(FillId.ofBackOffice(date.plusDays(2), "retire"), 1000, true, "expired");
        assertThat(scenario.submitCommand(retirement).isSuccess()).isTrue();
        assertRecovers(0);

        cluster.getNetwork().setHostIsolated(worker.client.getHost(), true);
        cluster.runFor(Duration.ofSeconds(2));
        scenario.commitFills(3);
        scenario.deleteHistory();
        cluster.getNetwork().setHostIsolated(worker.client.getHost(), false);
        worker.awaitLogEnd();

        assertThat(worker.reloadPositions).hasSize(1);
        assertThat(cluster.awaitResult(worker.takeSnapshot("reloaded")).isDownloaded())
                .isFalse();
    }

    @Test
    void bookRefusesWhatItCannotAnswer() {
        CheckedBook first = new CheckedBook(cluster, new SliceRange(0, 0), ClientSettings.DEFAULT);
        if (cluster.isSharded()) {
            assertThatThrownBy(() -> first.book.readPositions(1)).hasMessageContaining("account 1 belongs to slice 1");
            assertThatThrownBy(() -> first.book.reload(cluster.awaitResult(worker.takeCut("whole"))))
                    .hasMessageContaining("holds slices 0-0 of 4");
        }
        CompletableFuture<BookSnapshot> unknownMarks = first.book.createSnapshot("marks", "unknown");
        cluster.runUntil("the refusal", unknownMarks::isDone);
        assertThatThrownBy(unknownMarks::join).hasMessageContaining("rejected");
        first.book.close();
        assertThatThrownBy(() -> first.book.createSnapshot("closed").join()).hasMessageContaining("is closed");
    }

    private void damageFeed(FeedDamage.Kind kind) {
        worker.awaitLogEnd();
        worker.damage.scheduleDamage(kind);
        while (worker.damage.getDamageCount() == 0) {
            scenario.commitFills(1);
            cluster.runFor(Duration.ofMillis(50));
        }
    }

    private void assertRecovers(int divergenceCount) {
        scenario.commitFills(3);
        cluster.runFor(Duration.ofMillis(200));
        worker.awaitLogEnd();
        BookSnapshot snapshot = cluster.awaitResult(worker.takeSnapshot("repaired"));
        assertThat(snapshot.isDownloaded()).isFalse();
        cluster.awaitResult(snapshot.getConfirmation());
        assertThat(worker.divergences).hasSize(divergenceCount);
        assertThat(worker.reloadPositions).hasSize(divergenceCount);
    }

    /** Changes each occurrence of {@code value} in the byte arrays of the book's tables, and returns their number. */
    private static int flipBits(@Nullable Object object, int value, Set<Object> visited) throws IllegalAccessException {
        int count = 0;
        if (object == null || !visited.add(object)) {
            return 0;
        } else if (object instanceof byte[] bytes) {
            for (int offset = 0; offset + Integer.BYTES <= bytes.length; offset++) {
                if (Bytes.getInt(bytes, offset) == value) {
                    bytes[offset] ^= 1;
                    count++;
                }
            }
        } else if (object instanceof Object[] || object instanceof List<?>) {
            for (Object element : object instanceof List<?> list ? list.toArray() : (Object[]) object) {
                count += flipBits(element, value, visited);
            }
        } else if (object.getClass().getName().matches("io\\.ruthven\\.(rows|client\\.changes)\\..*")) {
            for (Field field : object.getClass().getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    count += flipBits(field.get(object), value, visited);
                }
            }
        }
        return count;
    }
}
