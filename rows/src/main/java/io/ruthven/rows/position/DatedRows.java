package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;

/** Rows with their {@link RowDates}. */
public final class DatedRows {
    final RowBatch rows;
    final long[] dates;

    DatedRows(int capacity) {
        rows = new RowBatch(capacity);
        dates = new long[capacity];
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
