package io.ruthven.rows.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutRendererTest {
    private static final List<Instrument> INSTRUMENTS = IntStream.rangeClosed(1, 17_000)
            .mapToObj(id -> new Instrument(id, "S" + id, BigDecimal.TEN))
            .toList();
    private static final List<Mark> MARKS = INSTRUMENTS.stream()
            .map(instrument -> new Mark(instrument.id(), BigDecimal.valueOf(instrument.id(), 2)))
            .toList();
    private static final MarksVersion MARKS_VERSION =
            MarksVersion.of("close", MARKS, List.of(new ExchangeRate("EUR", "USD", new BigDecimal("1.08"))));
    private static final List<SourceStatistics> SOURCES =
            List.of(new SourceStatistics(LocalDate.of(2027, 1, 8), 3, 12, new BigDecimal("7.5"), 5, 90, 1234));

    /** The longest possible entries, which must still fit in a part. */
    private static final List<Account> ACCOUNTS = IntStream.range(0, 2001)
            .mapToObj(index -> new Account(2_000_000_000 + index, "n".repeat(256), "d".repeat(256)))
            .toList();

    private final CutRenderer renderer = new CutRenderer(Runnable::run, 1, new PartPool(1 << 24));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 16_384, 40_000})
    void fileHoldsExactlyTheSource(int rowCount) throws IOException {
        byte[] file = toFile(renderCut(renderer, createSource(createStore(3, rowCount))));

        Cut cut = CutFile.readCut(new ByteArrayInputStream(file));

        assertThat(cut.getPosition()).isEqualTo(99);
        assertThat(cut.getRowCount()).isEqualTo(rowCount);
        assertThat(cut.getHeader().marksVersion()).isEqualTo("close");
        assertThat(cut.getHeader().previousEndOfDayPosition()).isEqualTo(42);
        assertThat(cut.decodeSources()).isEqualTo(SOURCES);
        assertThat(cut.decodeInstruments()).isEqualTo(INSTRUMENTS);
        assertThat(cut.decodeAccounts()).isEqualTo(ACCOUNTS);
        assertThat(cut.decodeMarks()).isEqualTo(MARKS);
        assertThat(cut.decodeExchangeRates()).isEqualTo(MARKS_VERSION.exchangeRates());
        RowCursor rows = cut.openCursor();
        for (int row = 0; row < rowCount; row++) {
            assertThat(rows.advance()).isTrue();
            assertThat(rows.getKey()).isEqualTo(RowKey.pack(1 + row / 70, 1 + row % 70));
            assertThat(rows.getQuantity()).isEqualTo(row);
            assertThat(rows.getCash()).isEqualTo(Int128.valueOf(row * 1000L));
        }
        assertThat(rows.advance()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8, 64})
    void bytesAreIndependentOfShardCountThreadCountAndInsertionOrder(int shardCount) throws IOException {
        CutRenderer parallelRenderer = new CutRenderer(ForkJoinPool.commonPool(), shardCount, new PartPool(0));

        assertThat(toFile(renderCut(parallelRenderer, createSource(createStore(shardCount, 50_000)))))
                .isEqualTo(toFile(renderCut(renderer, createSource(createStore(1, 50_000)))));
    }

    @Test
    void backgroundRenderUsesOneWorkerUntilExpedited() {
        List<Runnable> tasks = new ArrayList<>();
        Executor workers = task -> {
            tasks.add(task);
            task.run();
        };
        RenderedCut cut = new CutRenderer(workers, 8, new PartPool(0))
                .renderCutInBackground(createSource(createStore(2, 10)))
                .toCompletableFuture()
                .join();
        assertThat(tasks).hasSize(1);

        cut.getPieces().get(0).expediteRender();
        cut.getPieces().get(0).expediteRender();

        assertThat(tasks).hasSize(8);
    }

    @Test
    void snapshotIsClosedWithoutAnyReader() {
        CutSource source = createSource(createStore(2, 10));
        renderCut(renderer, source);

        PositionSnapshot snapshot =
                (PositionSnapshot) source.positions().toCompletableFuture().join();
        assertThatThrownBy(() -> snapshot.copyRows(0, 1, new RowBatch())).hasMessageContaining("closed");
    }

    @Test
    void arraysAreReusedOnlyAfterTheLastReferenceIsReleased() {
        PositionStore store = createStore(2, 16_384);
        RenderedCut first = renderCut(renderer, createSource(store));
        int chunkIndex = first.getPieces().get(0).getPartCount() - 1;
        CutPart firstChunk = getPart(first, chunkIndex);

        assertThat(first.getPieces().get(0).tryRetain()).isTrue();
        first.release();
        RenderedCut second = renderCut(renderer, createSource(store));
        first.release();
        second.release();
        RenderedCut third = renderCut(renderer, createSource(store));

        assertThat(getPart(second, chunkIndex).offset())
                .isGreaterThanOrEqualTo(firstChunk.offset() + firstChunk.length());
        assertThat(getPart(third, chunkIndex).bytes()).isSameAs(firstChunk.bytes());
        assertThat(getPart(third, chunkIndex).offset()).isEqualTo(firstChunk.offset());
        assertThat(first.getPieces().get(0).tryRetain()).isFalse();
        assertThat(getPart(third, 2)).as("unchanged instruments").isSameAs(getPart(first, 2));
    }

    private static PositionStore createStore(int shardCount, int rowCount) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(shardCount), Runnable::run);
        List<Integer> rows =
                new ArrayList<>(IntStream.range(0, rowCount).boxed().toList());
        Collections.shuffle(rows, new Random(shardCount));
        rows.forEach(row -> store.addDelta(1 + row / 70, 1 + row % 70, 1, row, 0, row * 1000L));
        return store;
    }

    private static CutSource createSource(PositionStore store) {
        CutInfo info = new CutInfo(99, new UUID(1, 2), "request", 5678, 1, "close", null, 0, "");
        return new CutSource(info, 42, SOURCES, INSTRUMENTS, ACCOUNTS, MARKS_VERSION, store.takeSnapshot());
    }

    private static RenderedCut renderCut(CutRenderer renderer, CutSource source) {
        return renderer.renderCut(source).toCompletableFuture().join();
    }

    private static CutPart getPart(RenderedCut cut, int index) {
        return cut.getPieces().get(0).getPart(index).toCompletableFuture().join();
    }

    private static byte[] toFile(RenderedCut cut) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        cut.assembleCut().toCompletableFuture().join().writeTo(output);
        return output.toByteArray();
    }
}
