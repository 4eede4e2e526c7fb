package io.ruthven.csv;

import java.util.List;

/** Refuses a data row above the header, which would be skipped as a title. */
final class TitleRows {
    private TitleRows() {}

    static void checkTitles(SourceFile file, Header header, List<CsvColumn> columns) {
        if (header.mapping().findSetting(MappingRule.Kind.HEADER_LINE).isPresent()) {
            return;
        }
        DataRowMatcher matcher = new DataRowMatcher(header, columns);
        try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, header.separator(), true)) {
            while (rows.nextRow() && rows.getRow().getLineNumber() < header.lineNumber()) {
                RowBuffer row = rows.getRow();
                if (!row.getString(0).endsWith(":") && matcher.containsDataRow(row.toUntrimmedStrings())) {
                    throw rows.createError("this row seems to be data, but is above the header in line "
                            + header.lineNumber() + "; move the header to the top, or pass --header-line "
                            + header.lineNumber() + " if the row is a title");
                }
            }
        }
    }
}
