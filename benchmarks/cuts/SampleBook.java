import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;

/** The main job's book and fills, as position deltas. */
final class SampleBook {
    private static final int ROW_COUNT = 2_000_000;

    private final Book book = new Book(1, new Book.Size(ROW_COUNT, 40_000, 12_000));
    private final List<Instrument> instruments = new ArrayList<>();
    private final MarksVersion marks;

    final RowBatch openingDeltas = generateDeltas(KeyPattern.OPENING_BALANCES, ROW_COUNT);
    /** Half a minute at the peak rate. */
    final RowBatch fillDeltas = generateDeltas(KeyPattern.ZIPF, 7_500_000);

    SampleBook() {
        List<Mark> prices = new ArrayList<>();
        for (int index = 0; index < book.getSize().instrumentCount(); index++) {
            int id = book.getInstrumentId(index);
            instruments.add(new Instrument(id, book.getSymbol(index), BigDecimal.valueOf(book.getMultiplier(index))));
            prices.add(new Mark(id, BigDecimal.valueOf(book.getMark(index), Book.PRICE_SCALE)));
        }
        marks = MarksVersion.of("open", prices, List.of());
    }

    RowBatch generateDeltas(KeyPattern pattern, int count) {
        FillCursor fill = new FillCursor(new FillSource(book, LocalDate.EPOCH, 1, pattern, IdFormat.COUNTER));
        return generateDeltas(book, fill, 0, count);
    }

    static RowBatch generateDeltas(Book book, FillCursor fill, int firstSequence, int count) {
        long priceFactor = Decimals.getPowerOfTen(Instrument.DEFAULT_PRICE_SCALE - Book.PRICE_SCALE);
        RowBatch deltas = new RowBatch(count);
        for (int sequence = firstSequence; sequence < firstSequence + count; sequence++) {
            fill.moveTo(sequence);
            long unitCost = fill.getPrice() * priceFactor * book.getMultiplier(book.getInstrumentIndex(fill.getRow()));
            long quantity = fill.getQuantity();
            long key = RowKey.pack(fill.getAccountId(), fill.getInstrumentId());
            deltas.addRow(key, quantity, Math.multiplyHigh(-quantity, unitCost), -quantity * unitCost);
        }
        return deltas;
    }

    PositionStore openStore(PositionSettings settings, Executor workers) {
        PositionStore store = new PositionStore(settings, workers);
        applyDeltas(store, openingDeltas);
        return store;
    }

    CutSource createSource(PositionStore store) {
        CutInfo info = new CutInfo(1, new UUID(0, 1), "sample", 0, 1, marks.name(), null, 0, "");
        return new CutSource(info, 0, List.of(), instruments, List.of(), marks, store.takeSnapshot());
    }

    Cut renderCut() {
        PositionStore store = openStore(PositionSettings.createDefault(1), Runnable::run);
        applyDeltas(store, fillDeltas);
        CutRenderer renderer = new CutRenderer(Runnable::run, 1, new PartPool(0));
        return renderer.renderCut(createSource(store))
                .thenCompose(RenderedCut::assembleCut)
                .toCompletableFuture()
                .join();
    }

    /** Returns when the shards have applied all of {@code deltas}. */
    static void applyDeltas(PositionStore store, RowBatch deltas) {
        for (int index = 0; index < deltas.getRowCount(); index++) {
            addDelta(store, deltas, index);
        }
        store.takeSnapshot().join().close();
    }

    static void addDelta(PositionStore store, RowBatch deltas, int index) {
        store.addDelta(
                deltas.getAccountId(index),
                deltas.getInstrumentId(index),
                1,
                deltas.getQuantity(index),
                deltas.getCashHigh(index),
                deltas.getCashLow(index));
    }
}
