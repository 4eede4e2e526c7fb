package io.ruthven.csv.table;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.InputRow;

/** A cursor over a {@link Table}. Its fields follow it, so a parser requests them once for all rows. */
public final class TableRow implements InputRow {
    private final Table table;
    private int index;

    TableRow(Table table, int index) {
        this.table = table;
        this.index = index;
    }

    public void moveTo(int rowIndex) {
        index = rowIndex;
    }

    int getIndex() {
        return index;
    }

    @Override
    public InputField getField(CsvColumn column) {
        return table.createField(this, column);
    }

    @Override
    public TableInputException createError(String problem) {
        return new TableInputException("row " + (table.getFirstRowNumber() + index) + ": " + problem);
    }
}
