package io.ruthven.csv;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A column that a reader looks for. Header names match without regard to letter case, spaces and punctuation.
 *
 * @param names the accepted header names; of those that a file has, the first in this list is read
 * @param genericNames headers with several meanings, such as "type", accepted if the first row has one of {@code keywords}
 */
public record CsvColumn(
        List<String> names, boolean required, Type type, List<String> genericNames, Set<String> keywords) {
    /** The values of both numeric types are evidence of the file's decimal separator. */
    public enum Type {
        TEXT,
        NUMBER,
        AMOUNT
    }

    /** A required column of text, IDs or dates. */
    public static CsvColumn ofText(String... names) {
        return new CsvColumn(List.of(names), true, Type.TEXT, List.of(), Set.of());
    }

    /** A required column of decimal numbers that may be prices, so that 110'160 is ambiguous. */
    public static CsvColumn ofNumber(String... names) {
        return new CsvColumn(List.of(names), true, Type.NUMBER, List.of(), Set.of());
    }

    /** A required column of quantities or cash, which are never written in 32nds. */
    public static CsvColumn ofAmount(String... names) {
        return new CsvColumn(List.of(names), true, Type.AMOUNT, List.of(), Set.of());
    }

    public CsvColumn asOptional() {
        return new CsvColumn(names, false, type, genericNames, keywords);
    }

    /** {@code normalizedKeywords} are spelled as {@link #normalizeName} returns them. */
    public CsvColumn withGenericNames(Set<String> normalizedKeywords, String... headers) {
        return new CsvColumn(names, required, type, List.of(headers), normalizedKeywords);
    }

    /** Maps "Trade Date", "tradeDate" and "TRADE_DATE" to one string. */
    public static String normalizeName(String name) {
        StringBuilder normalized = new StringBuilder();
        name.toLowerCase(Locale.ROOT)
                .codePoints()
                .filter(Character::isLetterOrDigit)
                .forEach(normalized::appendCodePoint);
        return normalized.toString();
    }
}
