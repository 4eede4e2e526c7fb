package io.ruthven.rows.position;

import io.ruthven.protocol.command.RowValue;

/**
 * The unscaled contents of one row.
 *
 * @param firstTradeDate the lowest trade date of any delta that the row has received; see {@link RowDates}
 * @param lastTradeDate the highest
 */
public record Balance(long quantity, long cashHigh, long cashLow, int firstTradeDate, int lastTradeDate) {
    public RowValue toRowValue(long key) {
        return new RowValue(key, quantity, cashHigh, cashLow, firstTradeDate, lastTradeDate);
    }
}
