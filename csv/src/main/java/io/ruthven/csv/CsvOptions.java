package io.ruthven.csv;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the user states about a file. A null format must follow from the file's own values.
 *
 * @param exactIds whether ID columns hold only IDs, spelled as their issuer does, which disables two plausibility checks
 * @param notices receives one line for each part of the file that is not read
 */
public record CsvOptions(
        @Nullable DecimalSeparator decimalSeparator,
        @Nullable DateOrder dateOrder,
        ColumnMapping mapping,
        boolean exactIds,
        Consumer<String> notices) {
    public static final CsvOptions DEFAULT = new CsvOptions(null, null);

    public CsvOptions(@Nullable DecimalSeparator decimalSeparator, @Nullable DateOrder dateOrder) {
        this(decimalSeparator, dateOrder, ColumnMapping.NONE, false, notice -> {});
    }

    public CsvOptions withMapping(ColumnMapping otherMapping) {
        return new CsvOptions(decimalSeparator, dateOrder, otherMapping, exactIds, notices);
    }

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
