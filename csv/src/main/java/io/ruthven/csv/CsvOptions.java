package io.ruthven.csv;

import org.jspecify.annotations.Nullable;

/** What the user states about a file. A null component must follow from the file's own values. */
public record CsvOptions(
        @Nullable DecimalSeparator decimalSeparator,
        @Nullable DateOrder dateOrder) {
    public static final CsvOptions DEFAULT = new CsvOptions(null, null);

    /** The character before the fraction. The other one may separate thousands. */
    public enum DecimalSeparator {
        POINT,
        COMMA
    }

    /** The order of day and month in a numeric date that ends with the year. */
    public enum DateOrder {
        DMY,
        MDY
    }
}
