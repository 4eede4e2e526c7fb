package io.ruthven.rows.position;

import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.cut.RowBatch;
import java.util.List;

/** Rows with their {@link RowDates}. */
public final class DatedRows {
    final RowBatch rows;
    final long[] dates;

    DatedRows(int capacity) {
        rows = new RowBatch(capacity);
        dates = new long[capacity];
    }

    public static DatedRows of(List<RowValue> values) {
        DatedRows result = new DatedRows(values.size());
        for (RowValue value : values) {
            result.dates[result.getRowCount()] = RowDates.pack(value.firstTradeDate(), value.lastTradeDate());
            result.rows.addRow(value.key(), value.quantity(), value.cashHigh(), value.cashLow());
        }
        return result;
    }

    public int getRowCount() {
        return rows.getRowCount();
    }

    public RowBatch getRows() {
        return rows;
    }

    public int getFirstTradeDate(int row) {
        return RowDates.getFirst(dates[row]);
    }

    public int getLastTradeDate(int row) {
        return RowDates.getLast(dates[row]);
    }
}
