package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.booking.NameIndex;
import io.ruthven.protocol.command.Symbols;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A CSV file with a date and one number per symbol in each row. An invalid cell is an error only if it is used. */
final class DateTable {
    /** What spreadsheets and data frames write for no value, as {@link CsvColumn#normalizeName} spells it. */
    private static final Set<String> MISSING_VALUE_KEYWORDS = Set.of("", "na", "nana", "nan", "null", "none");

    /** {@code values} is NaN where the cell is empty or, with an entry in {@code errors}, invalid. */
    private record Row(long lineNumber, double[] values, Map<Integer, String> errors) {}

    private final Path file;
    private final List<String> columnNames;
    private final NameIndex columnNumbers = new NameIndex("column", Symbols::isSameSymbol);
    private final NavigableSet<LocalDate> retainedDates = new TreeSet<>();
    private final Map<LocalDate, Row> rows = new HashMap<>();

    private LocalDate lastFileDate = LocalDate.MIN;

    /** Reads {@code file}, in any order of dates, and keeps the latest {@code maxDateCount} that pass the filter. */
    DateTable(FileSnapshot snapshot, CsvOptions options, Predicate<LocalDate> dateFilter, int maxDateCount) {
        this.file = snapshot.getPath();
        try (CsvInput input = PriceHeader.openInput(snapshot, options)) {
            columnNames = PriceHeader.readSymbols(input);
            input.acceptCurrencySigns(sign -> true);
            CsvField dateField = input.getField(PriceHeader.DATE);
            List<CsvField> fields = IntStream.range(0, columnNames.size())
                    .filter(index -> index != dateField.getIndex()
                            && !columnNames.get(index).isEmpty())
                    .mapToObj(input::getNumberField)
                    .toList();
            if (fields.isEmpty()) {
                throw input.createHeaderError("the header has no column besides the date; expected one per symbol");
            }
            for (CsvField field : fields) {
                columnNumbers.addName(columnNames.get(field.getIndex()), field.getIndex() + 1);
            }
            Map<LocalDate, Long> lineNumbers = new HashMap<>();
            while (input.nextRow()) {
                LocalDate date = dateField.getDate();
                Long earlierLineNumber = lineNumbers.put(date, input.getLineNumber());
                if (earlierLineNumber != null) {
                    throw dateField.createError("line " + earlierLineNumber + " has the same date");
                }
                lastFileDate = date.isAfter(lastFileDate) ? date : lastFileDate;
                if (dateFilter.test(date)) {
                    retainedDates.add(date);
                    rows.put(date, readRow(input, fields));
                }
                if (rows.size() > maxDateCount) {
                    rows.remove(retainedDates.pollFirst());
                }
            }
        }
    }

    /** Returns the dates in ascending order. */
    List<LocalDate> getDates() {
        return List.copyOf(retainedDates);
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
                                file + ", line " + row.lineNumber() + ", field " + columnNames.get(columnIndex)
                                        + ": no value for " + dates.get(i)));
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

    private Row readRow(CsvInput input, List<CsvField> fields) {
        Row row = new Row(input.getLineNumber(), new double[columnNames.size()], new HashMap<>());
        Arrays.fill(row.values(), Double.NaN);
        for (CsvField field : fields) {
            try {
                if (!field.isEmpty()) {
                    row.values()[field.getIndex()] = field.getDecimal().doubleValue();
                }
            } catch (CsvException e) {
                if (!MISSING_VALUE_KEYWORDS.contains(CsvColumn.normalizeName(field.getRawText()))) {
                    row.errors().put(field.getIndex(), String.valueOf(e.getMessage()));
                }
            }
        }
        return row;
    }
}
