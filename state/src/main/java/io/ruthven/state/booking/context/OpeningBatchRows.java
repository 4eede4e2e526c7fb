package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.RowChange;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of an {@link OpeningBatch} in the units of their instruments.
 *
 * @param scales for each row, as {@link ChangeSink#packScales} returns them
 */
public record OpeningBatchRows(OpeningBatch batch, List<Delta> deltas, int[] scales) {
    /** Throws {@link RejectionException} for an undefined ID, or an amount that its instrument cannot represent. */
    public static OpeningBatchRows resolve(BookingContext context, OpeningBatch batch) {
        List<Delta> deltas = new ArrayList<>();
        int[] scales = new int[batch.rows().getRowCount()];
        for (OpeningRows.Cursor row = batch.rows().openCursor(); row.advance(); ) {
            InstrumentUnits units = context.requireInstrument(row.getInstrumentId());
            context.requireAccount(row.getAccountId());
            scales[deltas.size()] = ChangeSink.packScales(units.quantityScale(), units.getCashScale());
            deltas.add(Delta.of(RowChange.ofOpeningRow(row), units, context.getRowDate(batch)));
        }
        return new OpeningBatchRows(batch, deltas, scales);
    }
}
