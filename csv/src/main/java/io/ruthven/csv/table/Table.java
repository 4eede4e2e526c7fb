package io.ruthven.csv.table;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A columnar request body; docs/http-api.md has its format. Not thread-safe. */
public final class Table {
    private static final int MAX_COLUMN_COUNT = 255;

    private final Map<String, TableColumn> columnsByName = new LinkedHashMap<>();
    private final Set<CsvColumn> requestedColumns = new LinkedHashSet<>();
    private final long firstRowNumber;
    private final int rowCount;

    private Table(ByteReader reader, long firstRowNumber, int maxRowCount) {
        this.firstRowNumber = firstRowNumber;
        rowCount = checkCount("row", reader.readInt(), maxRowCount);
        for (int remaining = checkCount("column", reader.readInt(), MAX_COLUMN_COUNT); remaining > 0; remaining--) {
            TableColumn column = TableColumn.decode(reader, rowCount);
            if (columnsByName.put(column.name(), column) != null) {
                throw new MalformedDataException("two columns have the name " + column.name());
            }
        }
    }

    /** Error messages give the first row the number {@code firstRowNumber}, because a body may be part of a table. */
    public static List<Table> decodeTables(byte[] body, int tableCount, long firstRowNumber, int maxRowCount) {
        try {
            ByteReader reader = new ByteReader(body);
            List<Table> tables = Stream.generate(() -> new Table(reader, firstRowNumber, maxRowCount))
                    .limit(tableCount)
                    .toList();
            reader.requireEnd();
            return tables;
        } catch (MalformedDataException e) {
            throw new TableInputException("the table is malformed: " + e.getMessage());
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    public List<String> getColumnNames() {
        return List.copyOf(columnsByName.keySet());
    }

    public TableRow openRow(int index) {
        return new TableRow(this, index);
    }

    /** Returns every row of a table that has no other columns than {@code columns}. */
    public List<TableRow> listRows(CsvColumn... columns) {
        requestedColumns.addAll(List.of(columns));
        checkAllRequested();
        return IntStream.range(0, rowCount).mapToObj(this::openRow).toList();
    }

    /** Returns the distinct values under every name of {@code column}. */
    public List<String> listValues(CsvColumn column) {
        return listColumns(column).stream()
                .flatMap(found -> IntStream.range(0, rowCount).mapToObj(found::getText))
                .filter(text -> !text.isEmpty())
                .distinct()
                .toList();
    }

    /** Refuses a column that no {@link TableRow#getField} has requested. */
    public void checkAllRequested() {
        for (TableColumn column : columnsByName.values()) {
            if (rowCount > 0
                    && requestedColumns.stream()
                            .noneMatch(known -> known.names().contains(column.name()))) {
                throw openRow(0)
                        .createError("unknown column " + column.name() + " with the value '" + column.getText(0)
                                + "'; the columns are "
                                + requestedColumns.stream()
                                        .map(known -> known.names().get(0))
                                        .toList());
            }
        }
    }

    long getFirstRowNumber() {
        return firstRowNumber;
    }

    /** Two names of one column are accepted only as an ID and a name, which {@link ReferenceIndex} compares. */
    TableField createField(TableRow row, CsvColumn column) {
        requestedColumns.add(column);
        List<TableColumn> found = listColumns(column);
        if (found.size() <= 1) {
            return found.isEmpty()
                    ? new TableField(row, column.names().get(0), null, null)
                    : new TableField(row, found.get(0).name(), found.get(0), null);
        }
        TableField synonym = new TableField(row, found.get(1).name(), found.get(1), null);
        TableField field = new TableField(row, found.get(0).name(), found.get(0), synonym);
        if (found.size() > 2
                || field.getKeyKind() != KeyKind.ID
                || synonym.getKeyKind() != KeyKind.NAME
                || !isKey(column)) {
            throw new TableInputException("the columns "
                    + found.stream().map(TableColumn::name).toList() + " have the same meaning; pass one of them");
        }
        return field;
    }

    private static boolean isKey(CsvColumn column) {
        return column.equals(ReferenceIndex.ACCOUNT_COLUMN) || column.equals(ReferenceIndex.INSTRUMENT_COLUMN);
    }

    private List<TableColumn> listColumns(CsvColumn column) {
        return column.names().stream()
                .filter(columnsByName::containsKey)
                .map(columnsByName::get)
                .toList();
    }

    private static int checkCount(String kind, int count, int maxCount) {
        if (count < 0 || count > maxCount) {
            throw new MalformedDataException("the " + kind + " count is " + count + "; expected 0 to " + maxCount);
        }
        return count;
    }
}
