package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.slice.SliceSummary;
import org.jspecify.annotations.Nullable;

/**
 * One table of rows that its caller's thread updates, with scales and without an index by instrument. Deltas are
 * buffered until they fill a batched lookup or another method needs them. Not thread-safe.
 */
public final class RowTable {
    private final PositionTable table;
    private final long[] deltas = new long[GroupLookup.MAX_KEY_COUNT * PositionTable.DELTA_LENGTH];
    private int deltaCount;

    /** Only one thread may access the tables that share {@code pool}. */
    public RowTable(PagePool pool) {
        table = new PositionTable(pool);
    }

    /** Takes the arguments of {@link io.ruthven.protocol.feed.ChangeSink#addDelta}. Allocates nothing but pages. */
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        if (scales >>> Page.SCALES_BITS != 0) {
            throw new IllegalArgumentException("scales " + scales + " exceed " + Page.SCALES_BITS + " bits");
        }
        bufferDelta(key, RowDates.withScales(RowDates.pack(tradeDate, tradeDate), scales), quantity, cashHigh, cashLow);
    }

    /** Adds a row of a slice file, as a {@link CheckpointRows.RowSink}. */
    public void restoreRow(RowBatch rows, int row, long dates) {
        bufferDelta(rows.getKey(row), dates, rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
    }

    /** Returns the pages to the pool, once no snapshot has them. The table must not be used afterwards. */
    public void releasePages() {
        table.retirePages();
    }

    private void bufferDelta(long key, long dates, long quantity, long cashHigh, long cashLow) {
        Shard.writeDelta(deltas, deltaCount * PositionTable.DELTA_LENGTH, key, dates, quantity, cashHigh, cashLow);
        if (++deltaCount == GroupLookup.MAX_KEY_COUNT) {
            applyDeltas();
        }
    }

    /** Throws {@link IllegalStateException} if the row does not exist. */
    public void removeRow(long key) {
        applyDeltas().removeRow(key);
    }

    public void clearOpening(long key, int epochDay) {
        applyDeltas().clearOpening(key, epochDay);
    }

    public @Nullable Balance findBalance(long key) {
        return applyDeltas().findBalance(key);
    }

    /** Returns the scales of the row's latest delta, or null if the row does not exist. */
    public @Nullable Integer findScales(long key) {
        return applyDeltas().findScales(key);
    }

    /** Appends the rows with keys from {@code firstKey} to {@code lastKey} inclusive. */
    public void copyRange(long firstKey, long lastKey, RowBatch output) {
        applyDeltas().copyRange(firstKey, lastKey, Integer.MAX_VALUE, output);
    }

    /** Visits the rows with keys from {@code firstKey} to {@code lastKey} inclusive. */
    public void visitRange(long firstKey, long lastKey, RowVisitor visitor) {
        applyDeltas().visitPages(firstKey, lastKey, (slab, base, startSlot, endSlot) -> {
            for (int slot = startSlot; slot < endSlot; slot++) {
                visitor.visitRow(
                        Page.getKey(slab, base, slot),
                        PositionTable.readBalance(slab, base, slot),
                        RowDates.getScales(Page.getDates(slab, base, slot)));
            }
            return true;
        });
    }

    /** Covers the rows only, and no accounts. */
    public SliceSummary getSummary() {
        return applyDeltas().getSummary();
    }

    /** Returns the size of the pages that hold the current rows, without the buffered deltas. */
    public long getPageBytes() {
        return (long) table.getPageCount() * Page.BYTES;
    }

    /** The receiver must close the snapshot. */
    public PositionSnapshot takeSnapshot() {
        return new PositionSnapshot(new ShardSnapshot[] {applyDeltas().takeSnapshot()});
    }

    /** Returns the table, which then has every delta. */
    private PositionTable applyDeltas() {
        table.getPool().reclaimPages();
        if (deltaCount > 0) {
            table.addDeltas(deltas, 0, deltaCount);
            deltaCount = 0;
        }
        return table;
    }
}
