package io.ruthven.rows.position;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Reads the rows of a voter's checkpoint, which have no scales, as rows of a slice file. */
public final class UnscaledRows {
    private UnscaledRows() {}

    /**
     * Passes each row of a selected account to {@code sink}, in key order, and holds one block at a time.
     *
     * @param scalesByInstrument returns what {@link io.ruthven.protocol.feed.ChangeSink#packScales} does
     */
    public static void readRows(
            InputStream input,
            IntPredicate accountFilter,
            IntUnaryOperator scalesByInstrument,
            CheckpointRows.RowSink sink)
            throws IOException {
        CheckpointRows.readRows(
                input,
                (rows, row, dates) -> {
                    if (accountFilter.test(rows.getAccountId(row))) {
                        sink.restoreRow(
                                rows,
                                row,
                                RowDates.withScales(dates, scalesByInstrument.applyAsInt(rows.getInstrumentId(row))));
                    }
                },
                () -> {});
    }
}
