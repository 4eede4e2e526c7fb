package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.rows.position.RowDates;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of an {@link OpeningBatch} in the units of their instruments.
 *
 * @param scales for each row, as {@link ChangeSink#packScales} returns them
 */
@SuppressWarnings("ArrayRecordComponent")
public record OpeningBatchRows(OpeningBatch batch, List<Delta> deltas, int[] scales) {
    /** Throws {@link RejectionException} for an undefined ID, or an amount that its instrument cannot represent. */
    public static OpeningBatchRows resolve(BookingContext context, OpeningBatch batch) {
        int rowCount = batch.rows().getRowCount();
        InstrumentTable instruments = context.book().getInstruments();
        int[] indexes = findInstrumentIndexes(batch.rows(), context.book());
        int rowDate = RowDates.encodeOpening(batch.id().getEpochDay());
        List<Delta> deltas = new ArrayList<>(rowCount);
        int[] scales = new int[rowCount];
        int checkedAccountId = 0;
        for (OpeningRows.Cursor row = batch.rows().openCursor(); row.advance(); ) {
            int index = indexes[deltas.size()];
            RejectionException.rejectIf(index == KeyIndexer.NO_INDEX, Reason.UNKNOWN_INSTRUMENT);
            if (row.getAccountId() != checkedAccountId) {
                checkedAccountId = row.getAccountId();
                context.requireAccount(checkedAccountId);
            }
            int quantityScale = instruments.getQuantityScale(index);
            int cashScale = quantityScale + instruments.getPriceScale(index) + instruments.getMultiplierScale(index);
            scales[deltas.size()] = ChangeSink.packScales(quantityScale, cashScale);
            deltas.add(convertRow(context, row, quantityScale, cashScale, rowDate));
        }
        return new OpeningBatchRows(batch, deltas, scales);
    }

    /** Overlaps the cache misses of the rows, of which each has two among millions of instruments. */
    private static int[] findInstrumentIndexes(OpeningRows rows, OverflowGuard book) {
        InstrumentTable instruments = book.getInstruments();
        int[] indexes = new int[rows.getRowCount()];
        OpeningRows.Cursor cursor = rows.openCursor();
        for (int row = 0; cursor.advance(); row++) {
            indexes[row] = cursor.getInstrumentId();
        }
        long sum = 0;
        for (int instrumentId : indexes) {
            sum += instruments.getIds().prefetchKey(instrumentId);
        }
        for (int row = 0; row < indexes.length; row++) {
            indexes[row] = instruments.getIds().findIndex(indexes[row]);
        }
        for (int index : indexes) {
            sum += index == KeyIndexer.NO_INDEX ? 0 : instruments.getQuantityScale(index);
        }
        Prefetch.keepLoads(sum);
        return indexes;
    }

    /** Leaves unusual amounts, and every rejection, to {@link Delta#of}. */
    private static Delta convertRow(
            BookingContext context, OpeningRows.Cursor row, int quantityScale, int cashScale, int rowDate) {
        int quantityExponent = quantityScale - row.getQuantityScale();
        int cashExponent = cashScale - row.getCashScale();
        long cash = row.getCashLow();
        if (quantityExponent >= 0
                && cashExponent >= 0
                && cashExponent <= Decimals.MAX_SCALE
                && row.getCashHigh() == cash >> 63) {
            long quantityFactor = Decimals.getPowerOfTen(quantityExponent);
            long cashFactor = Decimals.getPowerOfTen(cashExponent);
            long quantity = row.getUnscaledQuantity() * quantityFactor;
            // The product cannot be Long.MIN_VALUE, which is neither a row's quantity nor a multiple of 10.
            if (Math.multiplyHigh(row.getUnscaledQuantity(), quantityFactor) == quantity >> 63) {
                return new Delta(
                        row.getAccountId(),
                        row.getInstrumentId(),
                        rowDate,
                        quantity,
                        new Int128(Math.multiplyHigh(cash, cashFactor), cash * cashFactor));
            }
        }
        return Delta.of(RowChange.ofOpeningRow(row), context.requireInstrument(row.getInstrumentId()), rowDate);
    }
}
