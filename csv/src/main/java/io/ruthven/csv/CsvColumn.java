package io.ruthven.csv;

import java.util.List;
import java.util.Locale;

/**
 * A column that a reader looks for. Header names match without regard to letter case, spaces and punctuation.
 *
 * @param names the accepted header names; of those that a file has, the first in this list is read
 * @param numeric whether the values are evidence of the file's decimal separator
 */
public record CsvColumn(List<String> names, boolean required, boolean numeric) {
    /** A required column of text, IDs or dates. */
    public static CsvColumn ofText(String... names) {
        return new CsvColumn(List.of(names), true, false);
    }

    /** A required column of decimal numbers. */
    public static CsvColumn ofNumber(String... names) {
        return new CsvColumn(List.of(names), true, true);
    }

    public CsvColumn asOptional() {
        return new CsvColumn(names, false, numeric);
    }

    /** Maps "Trade Date", "tradeDate" and "TRADE_DATE" to one string. */
    static String normalizeName(String name) {
        StringBuilder normalized = new StringBuilder();
        name.toLowerCase(Locale.ROOT)
                .codePoints()
                .filter(Character::isLetterOrDigit)
                .forEach(normalized::appendCodePoint);
        return normalized.toString();
    }
}
