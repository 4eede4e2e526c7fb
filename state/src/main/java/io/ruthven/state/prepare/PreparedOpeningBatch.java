package io.ruthven.state.prepare;

import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An opening batch that is probably new, with its rows in the units of their instruments. Among millions of instruments
 * that takes two cache misses per row. The sequencer has them only for an instrument's first opening of the date.
 */
public final class PreparedOpeningBatch extends PreparedBooking {
    private final OpeningBatch batch;

    /** Null for a row whose instrument has no rows or no opening of this date yet, and for one that may be rejected. */
    private final @Nullable PreparedChange[] changes;

    private final int[] scales;

    PreparedOpeningBatch(OpeningBatch batch, long idHash, KeyFilter uncheckedKeys, ReferenceView reference) {
        super(batch.id(), idHash, uncheckedKeys);
        this.batch = batch;
        changes = new PreparedChange[batch.rows().getRowCount()];
        scales = new int[changes.length];
        InstrumentView instruments = reference.instruments();
        int[] indexes = findInstrumentIndexes(batch.rows(), instruments);
        OpeningRows.Cursor cursor = batch.rows().openCursor();
        for (int row = 0; cursor.advance(); row++) {
            if (instruments.hasRows(indexes[row])
                    && instruments.mayPrecedeBoundary(indexes[row], getEpochDay() - 1)
                    && reference.accountIds().containsId(cursor.getAccountId())) {
                changes[row] = convertRow(cursor, row, instruments, indexes[row]);
            }
        }
    }

    public OpeningBatch getBatch() {
        return batch;
    }

    /** Requires a successful {@link #completeChanges}. */
    public int[] getScales() {
        return scales;
    }

    /**
     * Returns the change of every row, or null if only the general rules can decide one. Only for the sequencer.
     *
     * @param firstOpenings receives the changes whose instruments may have no rows or no opening of this date yet
     */
    public @Nullable List<PreparedChange> completeChanges(ReferenceView reference, List<PreparedChange> firstOpenings) {
        List<PreparedChange> completed = new ArrayList<>(changes.length);
        OpeningRows.Cursor cursor = batch.rows().openCursor();
        for (int row = 0, readCount = 0; row < changes.length; row++) {
            PreparedChange change = changes[row];
            if (change == null) {
                for (; readCount <= row; readCount++) {
                    cursor.advance();
                }
                int index = reference.findInstrumentIndex(cursor.getAccountId(), cursor.getInstrumentId());
                change = index == KeyIndexer.NO_INDEX ? null : convertRow(cursor, row, reference.instruments(), index);
                if (change == null) {
                    return null;
                }
                firstOpenings.add(change);
            }
            completed.add(change);
        }
        return completed;
    }

    @Override
    long prefetchContents() {
        return 0;
    }

    /** Overlaps the cache misses of the rows. */
    private static int[] findInstrumentIndexes(OpeningRows rows, InstrumentView instruments) {
        int[] ids = new int[rows.getRowCount()];
        OpeningRows.Cursor cursor = rows.openCursor();
        for (int row = 0; cursor.advance(); row++) {
            ids[row] = cursor.getInstrumentId();
        }
        long sum = 0;
        for (int id : ids) {
            sum += instruments.getIds().prefetchKey(id);
        }
        int[] indexes = new int[ids.length];
        Arrays.setAll(indexes, row -> instruments.getIds().findIndex(ids[row]));
        for (int index : indexes) {
            sum += instruments.hasRows(index) ? 1 : 0;
        }
        Prefetch.keepLoads(sum);
        return indexes;
    }

    /** Also sets the row's scales. Returns null for an amount with excess decimals, or one that may overflow. */
    private @Nullable PreparedChange convertRow(
            OpeningRows.Cursor cursor, int row, InstrumentView instruments, int index) {
        int quantityScale = instruments.getQuantityScale(index);
        int cashScale = quantityScale + instruments.getPriceScale(index) + instruments.getMultiplierScale(index);
        int quantityExponent = quantityScale - cursor.getQuantityScale();
        int cashExponent = cashScale - cursor.getCashScale();
        long cash = cursor.getCashLow();
        if ((quantityExponent | cashExponent) < 0
                || cashExponent > Decimals.MAX_SCALE
                || cursor.getCashHigh() != cash >> 63) {
            return null;
        }
        long quantityFactor = Decimals.getPowerOfTen(quantityExponent);
        long cashFactor = Decimals.getPowerOfTen(cashExponent);
        long quantity = cursor.getUnscaledQuantity() * quantityFactor;
        // The product cannot be Long.MIN_VALUE, which is neither a row's quantity nor a multiple of 10.
        if (Math.multiplyHigh(cursor.getUnscaledQuantity(), quantityFactor) != quantity >> 63) {
            return null;
        }
        scales[row] = ChangeSink.packScales(quantityScale, cashScale);
        return PreparedChange.of(
                cursor.getAccountId(),
                cursor.getInstrumentId(),
                index,
                quantity,
                new Int128(Math.multiplyHigh(cash, cashFactor), cash * cashFactor));
    }
}
