package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.risk.scenario.DateTable.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReadStore;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Reads a {@link DateTable} from Parquet, with either one column per symbol or one row per date and symbol. */
final class ParquetDateTables {
    /** The last is how pandas stores an index without a name. */
    private static final List<String> DATE_NAMES = List.of("date", "tradedate", "indexlevel0");

    private static final List<String> SYMBOL_NAMES = List.of("symbol", "ticker");
    private static final List<String> VALUE_NAMES = Stream.concat(
                    PriceHeader.PRICE_FIELDS.stream(), Stream.of("price", "profit", "value"))
            .toList();

    private final Path file;
    private final ParquetFileReader reader;
    private final List<ColumnDescriptor> columns;
    private final ColumnDescriptor dateColumn;

    @FunctionalInterface
    private interface GroupVisitor {
        /** {@code dates} has that of each row of the group. */
        void visitGroup(ColumnReadStore store, LocalDate[] dates);
    }

    private ParquetDateTables(Path file, ParquetFileReader reader) {
        this.file = file;
        this.reader = reader;
        columns = reader.getFileMetaData().getSchema().getColumns().stream()
                .filter(column -> column.getPath().length == 1 && column.getMaxRepetitionLevel() == 0)
                .toList();
        dateColumn = findColumn(DATE_NAMES).orElseThrow(() -> createError("no column is named date"));
    }

    static DateTable readTable(FileSnapshot snapshot, Predicate<LocalDate> dateFilter, int maxDateCount) {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .usePageChecksumVerification()
                .build();
        try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(snapshot.getCopy()), options)) {
            return new ParquetDateTables(snapshot.getPath(), reader).readRows(dateFilter, maxDateCount);
        } catch (CsvException e) {
            throw e;
        } catch (IOException | RuntimeException | NoClassDefFoundError e) {
            throw new CsvException(snapshot.getPath()
                    + " is damaged, or is Parquet with a compression other than Snappy or Zstandard: " + e);
        }
    }

    private DateTable readRows(Predicate<LocalDate> dateFilter, int maxDateCount) throws IOException {
        NavigableSet<LocalDate> fileDates = new TreeSet<>();
        visitGroups(List.of(), (store, dates) -> Stream.of(dates).distinct().forEach(fileDates::add));
        List<LocalDate> keptDates = fileDates.descendingSet().stream()
                .filter(dateFilter)
                .limit(maxDateCount)
                .toList();
        List<String> names = new ArrayList<>();
        Optional<ColumnDescriptor> symbolColumn = findColumn(SYMBOL_NAMES).filter(ParquetCells::isText);
        Map<LocalDate, Row> rows = symbolColumn.isPresent()
                ? readRowPerSymbol(symbolColumn.get(), keptDates, names)
                : readColumnPerSymbol(keptDates, names);
        NavigableMap<LocalDate, Row> sortedRows = new TreeMap<>(rows);
        return new DateTable(file, names, sortedRows, fileDates.isEmpty() ? LocalDate.MIN : fileDates.last());
    }

    /** Adds each column's symbol to {@code names}. */
    private Map<LocalDate, Row> readColumnPerSymbol(List<LocalDate> keptDates, List<String> names) throws IOException {
        List<ColumnDescriptor> valueColumns =
                columns.stream().filter(column -> !column.equals(dateColumn)).toList();
        if (valueColumns.isEmpty()) {
            throw createError("there is no column besides the date; expected one per symbol");
        }
        valueColumns.forEach(column -> names.add(CsvField.normalizeText(column.getPath()[0])));
        Map<LocalDate, Row> rows = new HashMap<>();
        keptDates.forEach(date -> rows.put(date, Row.createEmpty("", names.size())));
        NavigableSet<LocalDate> seenDates = new TreeSet<>();
        visitGroups(valueColumns, (store, dates) -> {
            for (LocalDate date : dates) {
                if (!seenDates.add(date)) {
                    throw createError("two rows have the date " + date + "; expected one, or a column named symbol");
                }
            }
            Row[] targets = Stream.of(dates).map(rows::get).toArray(Row[]::new);
            for (int index = 0; index < valueColumns.size(); index++) {
                ColumnReader values = store.getColumnReader(valueColumns.get(index));
                for (int row = 0; row < targets.length; row++) {
                    if (targets[row] != null) {
                        setCell(targets[row], index, values, names.get(index), dates[row]);
                    }
                    advanceReader(values);
                }
            }
        });
        return rows;
    }

    /** Adds each symbol to {@code names}, in the order of its first row. */
    private Map<LocalDate, Row> readRowPerSymbol(
            ColumnDescriptor symbolColumn, List<LocalDate> keptDates, List<String> names) throws IOException {
        ColumnDescriptor valueColumn = findColumn(VALUE_NAMES)
                .orElseThrow(() -> createError("it has a column of symbols, but none named close, adj_close or price"));
        Map<LocalDate, Row> rows = new HashMap<>();
        keptDates.forEach(date -> rows.put(date, Row.createEmpty("", 0)));
        Map<Binary, Integer> indexesBySymbol = new HashMap<>();
        visitGroups(List.of(symbolColumn, valueColumn), (store, dates) -> {
            ColumnReader symbols = store.getColumnReader(symbolColumn);
            ColumnReader values = store.getColumnReader(valueColumn);
            for (LocalDate date : dates) {
                Row row = rows.get(date);
                if (row != null) {
                    if (isNull(symbols)) {
                        throw createError("a row of " + date + " has no symbol");
                    }
                    Integer index = indexesBySymbol.get(symbols.getBinary());
                    if (index == null) {
                        index = names.size();
                        indexesBySymbol.put(symbols.getBinary().copy(), index);
                        names.add(CsvField.normalizeText(symbols.getBinary().toStringUsingUTF8()));
                    }
                    if (index >= row.values().length) {
                        row = row.withColumnCount(2 * names.size());
                        rows.put(date, row);
                    }
                    setCell(row, index, values, names.get(index), date);
                }
                advanceReader(symbols);
                advanceReader(values);
            }
        });
        rows.replaceAll((date, row) -> row.withColumnCount(names.size()));
        return rows;
    }

    private void setCell(Row row, int index, ColumnReader values, String symbol, LocalDate date) {
        if (isNull(values)) {
            return;
        }
        boolean isNumber = ParquetCells.isNumber(values.getDescriptor());
        double value = isNumber ? ParquetCells.readNumber(values) : Double.POSITIVE_INFINITY;
        double earlier = row.values()[index];
        if (Double.isInfinite(value)) {
            row.errors().put(index, file + ", field " + symbol + ": the value for " + date + " is no finite number");
        } else if (Double.isNaN(earlier)) {
            row.values()[index] = value;
        } else if (!Double.isNaN(value) && value != earlier) {
            throw createError(symbol + " has both " + earlier + " and " + value + " for " + date);
        }
    }

    /** Reads only the dates and {@code otherColumns}. */
    private void visitGroups(List<ColumnDescriptor> otherColumns, GroupVisitor visitor) throws IOException {
        FileMetaData metadata = reader.getFileMetaData();
        MessageType schema = new MessageType(
                metadata.getSchema().getName(),
                Stream.concat(Stream.of(dateColumn), otherColumns.stream())
                        .<Type>map(ColumnDescriptor::getPrimitiveType)
                        .toList());
        reader.setRequestedSchema(schema);
        GroupConverter converter = new DummyRecordConverter(schema).getRootConverter();
        for (int group = 0; group < reader.getRowGroups().size(); group++) {
            if (reader.getRowGroups().get(group).getRowCount() > 0) {
                try (PageReadStore pages = reader.readRowGroup(group)) {
                    ColumnReadStore store = new ColumnReadStoreImpl(pages, converter, schema, metadata.getCreatedBy());
                    visitor.visitGroup(store, readDates(store, Math.toIntExact(pages.getRowCount())));
                }
            }
        }
    }

    private LocalDate[] readDates(ColumnReadStore store, int rowCount) {
        ColumnReader values = store.getColumnReader(dateColumn);
        Map<LocalDate, LocalDate> distinctDates = new HashMap<>();
        LocalDate[] dates = new LocalDate[rowCount];
        for (int row = 0; row < rowCount; row++) {
            if (isNull(values)) {
                throw createError("a row has no date");
            }
            try {
                dates[row] = distinctDates.computeIfAbsent(ParquetCells.readDate(values), date -> date);
            } catch (DateTimeException e) {
                throw createError("column " + dateColumn.getPath()[0] + ": " + e.getMessage());
            }
            advanceReader(values);
        }
        return dates;
    }

    private static boolean isNull(ColumnReader values) {
        return values.getCurrentDefinitionLevel() < values.getDescriptor().getMaxDefinitionLevel();
    }

    /** A value that was not read must be skipped, and skipping one that was read has no effect. */
    private static void advanceReader(ColumnReader values) {
        if (!isNull(values)) {
            values.skip();
        }
        values.consume();
    }

    /** Returns the column with the first of {@code normalizedNames} that any has. */
    private Optional<ColumnDescriptor> findColumn(List<String> normalizedNames) {
        List<String> names = columns.stream()
                .map(column -> CsvColumn.normalizeName(column.getPath()[0]))
                .toList();
        return normalizedNames.stream()
                .map(names::indexOf)
                .filter(index -> index >= 0)
                .findFirst()
                .map(columns::get);
    }

    private CsvException createError(String problem) {
        return new CsvException(file + ": " + problem);
    }
}
