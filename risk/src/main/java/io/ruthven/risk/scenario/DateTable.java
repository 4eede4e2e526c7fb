package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.booking.NameIndex;
import io.ruthven.protocol.command.Symbols;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One number per date and symbol, from a CSV or Parquet file. An invalid cell is an error only if it is used. */
final class DateTable {
    /**
     * @param location follows the file's name in a message
     * @param values NaN where the cell is empty or, with an entry in {@code errors}, invalid
     */
    record Row(String location, double[] values, Map<Integer, String> errors) {
        static Row createEmpty(String location, int columnCount) {
            return new Row(location, new double[0], new HashMap<>()).withColumnCount(columnCount);
        }

        Row withColumnCount(int columnCount) {
            double[] resized = Arrays.copyOf(values, columnCount);
            Arrays.fill(resized, Math.min(values.length, columnCount), columnCount, Double.NaN);
            return new Row(location, resized, errors);
        }
    }

    private final Path file;
    private final List<String> columnNames;
    private final NameIndex columnNumbers = new NameIndex("column", Symbols::isSameSymbol);
    private final List<LocalDate> retainedDates;
    private final Map<LocalDate, Row> rows;
    private final LocalDate lastFileDate;

    /** A column with an empty name holds no values. */
    DateTable(Path file, List<String> columnNames, NavigableMap<LocalDate, Row> rows, LocalDate lastFileDate) {
        this.file = file;
        this.columnNames = columnNames;
        this.rows = new HashMap<>(rows);
        this.lastFileDate = lastFileDate;
        retainedDates = List.copyOf(rows.keySet());
        for (int index = 0; index < columnNames.size(); index++) {
            if (!columnNames.get(index).isEmpty()) {
                columnNumbers.addName(columnNames.get(index), index + 1);
            }
        }
    }

    /** Reads a file in any order of dates, and keeps the latest {@code maxDateCount} that pass the filter. */
    static DateTable readTable(
            FileSnapshot snapshot, CsvOptions options, Predicate<LocalDate> dateFilter, int maxDateCount) {
        return snapshot.isParquet()
                ? ParquetDateTables.readTable(snapshot, dateFilter, maxDateCount)
                : CsvDateTables.readTable(snapshot, options, dateFilter, maxDateCount);
    }

    /** Returns the dates in ascending order. */
    List<LocalDate> getDates() {
        return retainedDates;
    }

    /** Also counts the rows that were not kept. */
    LocalDate getLastFileDate() {
        return lastFileDate;
    }

    /** Returns the names of the columns that hold a number, unlike a column of remarks. */
    List<String> listSymbols() {
        return IntStream.range(0, columnNames.size())
                .filter(index -> rows.values().stream().anyMatch(row -> !Double.isNaN(row.values()[index])))
                .mapToObj(columnNames::get)
                .filter(name -> !name.isEmpty())
                .toList();
    }

    /** Finds the column of {@code symbol}. A column in another letter case counts unless both spellings are in {@code allSymbols}. */
    OptionalInt findColumn(String symbol, Set<String> allSymbols) {
        try {
            return columnNumbers.findNumber(symbol).stream()
                    .map(number -> number - 1)
                    .filter(index -> columnNames.get(index).equals(symbol)
                            || !allSymbols.containsAll(List.of(symbol, columnNames.get(index))))
                    .findFirst();
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    /** Returns whether a cell is not empty. An invalid cell counts, so that it is reported rather than skipped. */
    boolean hasValue(int columnIndex, LocalDate date) {
        Row row = rows.get(date);
        return row != null
                && (!Double.isNaN(row.values()[columnIndex]) || row.errors().containsKey(columnIndex));
    }

    /** Returns NaN if the cell is missing, empty or invalid. */
    double findValue(int columnIndex, LocalDate date) {
        Row row = rows.get(date);
        return row == null ? Double.NaN : row.values()[columnIndex];
    }

    double[] getValues(int columnIndex, List<LocalDate> dates) {
        double[] values = new double[dates.size()];
        for (int i = 0; i < values.length; i++) {
            Row row = rows.get(dates.get(i));
            if (row == null) {
                throw createError("no row for " + dates.get(i));
            }
            values[i] = row.values()[columnIndex];
            if (Double.isNaN(values[i])) {
                throw new MissingDataException(row.errors()
                        .getOrDefault(
                                columnIndex,
                                file + row.location() + ", field " + columnNames.get(columnIndex) + ": no value for "
                                        + dates.get(i)));
            }
        }
        return values;
    }

    /** Returns the simple return of each scenario, given its prices from this table. */
    double[] computeReturns(ScenarioDates dates, double[] starts, double[] ends) {
        double[] returns = new double[ends.length];
        for (int s = 0; s < returns.length; s++) {
            if (starts[s] <= 0 || ends[s] <= 0) {
                throw createError("the price of " + (starts[s] > 0 ? dates.endDates() : dates.startDates()).get(s)
                        + " is not positive and needs price_change absolute in --model");
            }
            returns[s] = ends[s] / starts[s] - 1;
        }
        return returns;
    }

    MissingDataException createError(String problem) {
        return new MissingDataException(file + ": " + problem);
    }
}
