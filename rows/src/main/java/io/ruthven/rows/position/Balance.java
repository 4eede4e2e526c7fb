package io.ruthven.rows.position;

/**
 * The unscaled contents of one row.
 *
 * @param firstTradeDate the lowest trade date of any delta that the row has received; see {@link RowDates}
 * @param lastTradeDate the highest
 */
public record Balance(long quantity, long cashHigh, long cashLow, int firstTradeDate, int lastTradeDate) {}
