package io.ruthven.client.changes;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accounts and rows of a {@link FeedBook}, in the tables that a shard server has. Not thread-safe. */
final class SliceTables {
    /** A cut has no trade dates, and nothing in a book reads them. */
    private static final int UNKNOWN_TRADE_DATE = 0;

    private static final int READ_ROW_COUNT = 256;

    private final int sliceCount;
    private final SliceRange slices;
    private final List<Slice> tables = new ArrayList<>();

    /** Loads {@code cut}. Throws {@link MalformedDataException} if a slice differs from its summary in the root. */
    SliceTables(Cut cut) {
        sliceCount = cut.getSliceCount();
        slices = cut.getSlices();
        IntStream.Builder ids = IntStream.builder();
        IntStream.Builder scales = IntStream.builder();
        cut.forEachInstrument(instrument -> {
            ids.add(instrument.id());
            scales.add(ChangeSink.packScales(instrument.quantityScale(), instrument.getCashScale()));
        });
        IdIndex instruments = new IdIndex("instrument", ids.build().toArray());
        int[] scalesByIndex = scales.build().toArray();
        PagePool pool = new PagePool();
        for (int slice = slices.first(); slice <= slices.last(); slice++) {
            tables.add(loadSlice(cut, slice, pool, id -> scalesByIndex[instruments.getIndex(id)]));
        }
    }

    int getSliceCount() {
        return sliceCount;
    }

    SliceRange getSlices() {
        return slices;
    }

    private static Slice loadSlice(Cut cut, int slice, PagePool pool, IntUnaryOperator scalesById) {
        Slice table = new Slice(pool);
        for (AccountEntry entry : cut.decodeSliceAccounts(slice)) {
            table.putAccount(entry.account());
            if (!entry.attributes().equals(Attributes.NONE)) {
                table.setAttributes(entry.getId(), entry.attributes());
            }
        }
        RowBatch rows = new RowBatch();
        for (int chunkIndex = 0; chunkIndex < cut.getSliceChunkCount(slice); chunkIndex++) {
            cut.decodeSliceChunk(slice, chunkIndex, rows);
            for (int row = 0; row < rows.getRowCount(); row++) {
                table.addDelta(
                        rows.getKey(row),
                        UNKNOWN_TRADE_DATE,
                        scalesById.applyAsInt(rows.getInstrumentId(row)),
                        rows.getQuantity(row),
                        rows.getCashHigh(row),
                        rows.getCashLow(row));
            }
        }
        SliceSummary expected = cut.getRoot().slices().get(slice).summary();
        if (!table.getSummary().equals(expected)) {
            throw new MalformedDataException("slice " + slice + " of cut " + cut.getPosition() + " has "
                    + table.getSummary() + ", but its root has " + expected);
        }
        return table;
    }

    /**
     * Applies {@code page}, and at a marker compares each slice with the voters' digest. Any exception leaves the tables
     * between two positions.
     *
     * @param changes receives the changes of rows, unless it is null
     */
    void applyPage(FeedPage page, @Nullable List<RowChange> changes) {
        for (FeedPage.Section section : page.sections()) {
            Slice table = getTable(section.slice());
            section.decodeChanges(changes == null ? table : new ChangeCollector(table, changes));
        }
        FeedEvent event = page.event();
        for (int slice = slices.first(); event != null && event.isMarker() && slice <= slices.last(); slice++) {
            long expected = RowDigest.sumBuckets(event.bucketDigests(), slice, sliceCount);
            long actual = getTable(slice).getSummary().rowDigest();
            if (actual != expected) {
                throw new IllegalStateException(
                        "slice " + slice + " has the row digest " + actual + ", and the voters' is " + expected);
            }
        }
    }

    /** The receiver must close each. */
    List<SliceSnapshot> takeSnapshots() {
        return tables.stream().map(Slice::takeSnapshot).toList();
    }

    List<PositionRow> readPositions(int accountId) {
        int slice = Slices.getSlice(accountId, sliceCount);
        if (!slices.containsSlice(slice)) {
            throw new IllegalArgumentException("account " + accountId + " belongs to slice " + slice
                    + ", but the live book holds slices " + slices);
        }
        Slice table = getTable(slice);
        RowBatch rows = new RowBatch();
        table.copyRows(RowKey.pack(accountId, 0), RowKey.pack(accountId, Integer.MAX_VALUE), rows);
        return IntStream.range(0, rows.getRowCount())
                .mapToObj(row -> convertRow(table, rows, row))
                .toList();
    }

    /** Merges the slices into key order. */
    void forEachRow(Consumer<PositionRow> consumer) {
        List<SliceSnapshot> snapshots = takeSnapshots();
        try {
            Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::getKey));
            IntStream.range(0, tables.size())
                    .mapToObj(index ->
                            new Cursor(tables.get(index), snapshots.get(index).rows()))
                    .filter(Cursor::advance)
                    .forEach(cursors::add);
            for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
                consumer.accept(convertRow(cursor.table, cursor.rows, cursor.row));
                if (cursor.advance()) {
                    cursors.add(cursor);
                }
            }
        } finally {
            snapshots.forEach(SliceSnapshot::close);
        }
    }

    private Slice getTable(int slice) {
        if (!slices.containsSlice(slice)) {
            throw new IllegalStateException("the feed has changes of slice " + slice + ", expected only " + slices);
        }
        return tables.get(slice - slices.first());
    }

    private static PositionRow convertRow(Slice table, RowBatch rows, int row) {
        RowChange amounts = ChangeCollector.convertAmounts(
                rows.getKey(row),
                Objects.requireNonNull(table.findScales(rows.getKey(row))),
                rows.getQuantity(row),
                rows.getCashHigh(row),
                rows.getCashLow(row));
        return new PositionRow(amounts.accountId(), amounts.instrumentId(), amounts.quantity(), amounts.cash());
    }

    private static final class Cursor {
        final Slice table;
        final RowBatch rows = new RowBatch();
        int row = -1;
        private final PositionSnapshot source;
        private long readCount;

        Cursor(Slice table, PositionSnapshot source) {
            this.table = table;
            this.source = source;
        }

        long getKey() {
            return rows.getKey(row);
        }

        boolean advance() {
            if (++row == rows.getRowCount() && readCount < source.getRowCount()) {
                rows.clear();
                source.copyRows(readCount, (int) Math.min(READ_ROW_COUNT, source.getRowCount() - readCount), rows);
                readCount += rows.getRowCount();
                row = 0;
            }
            return row < rows.getRowCount();
        }
    }
}
