package io.ruthven.eod.history;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Locale;

/** The columns of a history export, in order. docs/end-of-day.md describes them. */
public enum HistoryColumn {
    POSITION,
    TIME,
    ACTION,
    TRADE_DATE,
    SOURCE,
    FILL_ID,
    ACCOUNT_ID,
    INSTRUMENT_ID,
    QUANTITY,
    PRICE,
    QUANTITY_CHANGE,
    CASH_CHANGE,
    CONTINUATION,
    ORIGINAL_TRADE_DATE,
    ORIGINAL_FILL_ID,
    EXECUTION_TIME,
    REASON,
    PRINCIPAL,
    STATUS,
    STATUS_REASON,
    DETAIL;

    /** Returns this column's field of a data line. */
    @SuppressWarnings("EnumOrdinal")
    public String getField(CsvRecord line) {
        return line.getField(ordinal());
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
