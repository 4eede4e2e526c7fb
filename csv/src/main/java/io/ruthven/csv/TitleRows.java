package io.ruthven.csv;

import java.util.List;
import java.util.regex.Pattern;

/** Refuses a data row above the header, which would be skipped as a title. */
final class TitleRows {
    private static final Pattern DATE_PREFIX =
            Pattern.compile("(?i)\\d|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\p{L}*\\W+\\d");

    private TitleRows() {}

    static void checkTitles(SourceFile file, Header header, List<CsvColumn> columns) {
        List<CsvColumn> required = columns.stream()
                .filter(column -> column.required() && header.findIndex(column) != Header.ABSENT)
                .toList();
        try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, header.separator(), true)) {
            while (rows.nextRow() && rows.getRow().getLineNumber() < header.lineNumber()) {
                if (isDataRow(rows.getRow(), header, required)) {
                    throw rows.createError("this row seems to be data, but is above the header in line "
                            + header.lineNumber() + "; move the header to the top, or remove the row if it is a title");
                }
            }
        }
    }

    private static boolean isDataRow(RowBuffer row, Header header, List<CsvColumn> required) {
        if (row.getWidth() < Math.min(2, header.names().size())
                || row.getString(0).endsWith(":")) {
            return false;
        }
        return row.toStrings().stream().anyMatch(TitleRows::isNumber)
                && required.stream().allMatch(column -> matchesColumn(row.getString(header.findIndex(column)), column));
    }

    private static boolean matchesColumn(String value, CsvColumn column) {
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
}
