package io.ruthven.csv;

import java.util.function.Consumer;

/** Advances a {@link RowReader} to the rows that are input: neither totals nor excluded by the mapping. */
final class DataRows {
    private final RowReader rows;
    private final RowStructure structure;
    private final RowFilter filter;
    private final Consumer<String> notices;
    private long excludedRowCount;
    private long firstExcludedLineNumber;

    /** Each notice starts with a line number. */
    DataRows(RowReader rows, RowStructure structure, RowFilter filter, Consumer<String> notices) {
        this.rows = rows;
        this.structure = structure;
        this.filter = filter;
        this.notices = notices;
    }

    boolean nextRow() {
        RowBuffer row = rows.getRow();
        while (rows.nextRow()) {
            structure.checkFields();
            if (structure.isTotalRow()) {
                notices.accept("line " + row.getLineNumber() + ": skipping a total row");
                continue;
            }
            if (!filter.isSkipped(row)) {
                // A truncated row would not be selected either.
                structure.checkComplete();
                if (filter.isSelected(row)) {
                    return true;
                }
            }
            firstExcludedLineNumber = excludedRowCount++ == 0 ? row.getLineNumber() : firstExcludedLineNumber;
        }
        if (excludedRowCount > 0) {
            notices.accept("line " + firstExcludedLineNumber + ": skipping this row, the first of " + excludedRowCount
                    + " that are not selected");
            excludedRowCount = 0;
        }
        return false;
    }
}
