package io.ruthven.csv;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes a data row in text that would not be read as one: a title, or a line inside a quoted value. */
final class DataRowMatcher {
    private static final Pattern DATE_PREFIX =
            Pattern.compile("(?i)\\d|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}*\\W+\\d");
    private static final Pattern COMPACT_DATE = Pattern.compile("20\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])");

    private final Header header;
    private final List<CsvColumn> required;
    private final List<CsvColumn> numeric;

    DataRowMatcher(Header header, List<CsvColumn> columns) {
        this.header = header;
        numeric = columns.stream()
                .filter(column -> column.type() != CsvColumn.Type.TEXT && header.findIndex(column) != Header.ABSENT)
                .toList();
        required = columns.stream()
                .filter(column -> column.required() && header.findIndex(column) != Header.ABSENT)
                .toList();
    }

    /** Returns whether a title, or one of its lines, looks like data. A comma in a number or before a space is text. */
    boolean containsDataRow(List<String> titleFields) {
        List<String> fields = titleFields.stream()
                .map(value -> isNumber(value) ? value.replace(",", "") : value.replace(", ", " "))
                .toList();
        List<String> singleLineFields =
                fields.stream().map(value -> value.replaceAll("[\r\n]", " ")).toList();
        return countDataLines(singleLineFields) > 0 || countDataLines(fields) > 0;
    }

    /** Counts the lines of a row that would be data rows if its stray quotation marks were text. */
    long countDataLines(List<String> fields) {
        String separator = String.valueOf(header.separator());
        // A separator in a quoted value of one line may be text, or may lie between two stray quotation marks.
        return Math.max(countDataLines(fields, separator, ""), countDataLines(fields, separator, separator));
    }

    private long countDataLines(List<String> fields, String separator, String quotedSeparator) {
        return fields.stream()
                .map(value -> isMultiline(value) ? value : value.replace(separator, quotedSeparator))
                .collect(Collectors.joining(separator))
                .lines()
                .map(line -> Stream.of(line.split(Pattern.quote(separator), -1))
                        .map(String::strip)
                        .toList())
                .filter(this::isDataRow)
                .count();
    }

    /** Returns whether {@code fields} include a number other than a date, and fit every required column. */
    private boolean isDataRow(List<String> fields) {
        return fields.size() >= Math.min(2, header.names().size())
                && fields.stream()
                        .anyMatch(value ->
                                isNumber(value) && !COMPACT_DATE.matcher(value).matches())
                && (numeric.isEmpty() || numeric.stream().anyMatch(column -> matchesColumn(fields, column)))
                && required.stream().allMatch(column -> matchesColumn(fields, column));
    }

    private boolean matchesColumn(List<String> fields, CsvColumn column) {
        int index = header.findIndex(column);
        String value = index < fields.size() ? fields.get(index) : "";
        if (column.type() != CsvColumn.Type.TEXT) {
            return isNumber(value);
        }
        return column.names().get(0).endsWith("date")
                ? DATE_PREFIX.matcher(value).lookingAt()
                : !value.isEmpty();
    }

    private static boolean isNumber(String value) {
        return !value.isEmpty() && NumberParser.isNumber(CurrencySign.removeSign(value));
    }

    private static boolean isMultiline(String value) {
        return value.contains("\n") || value.contains("\r");
    }
}
