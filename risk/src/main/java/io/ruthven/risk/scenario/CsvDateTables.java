package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.risk.scenario.DateTable.Row;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reads a {@link DateTable} from CSV. */
final class CsvDateTables {
    /** What spreadsheets and data frames write for no value, as {@link CsvColumn#normalizeName} spells it. */
    private static final Set<String> MISSING_VALUE_KEYWORDS = Set.of("", "na", "nana", "nan", "null", "none");

    private CsvDateTables() {}

    static DateTable readTable(
            FileSnapshot snapshot, CsvOptions options, Predicate<LocalDate> dateFilter, int maxDateCount) {
        try (CsvInput input = PriceHeader.openInput(snapshot, options)) {
            List<String> columnNames = new ArrayList<>(PriceHeader.readSymbols(input));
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
            if (dateField.getIndex() >= 0 && dateField.getIndex() < columnNames.size()) {
                columnNames.set(dateField.getIndex(), "");
            }
            NavigableMap<LocalDate, Row> rows = new TreeMap<>();
            Map<LocalDate, Long> lineNumbers = new HashMap<>();
            while (input.nextRow()) {
                LocalDate date = dateField.getDate();
                Long earlierLineNumber = lineNumbers.put(date, input.getLineNumber());
                if (earlierLineNumber != null) {
                    throw dateField.createError("line " + earlierLineNumber + " has the same date");
                }
                if (dateFilter.test(date)) {
                    rows.put(date, readRow(input, fields, columnNames.size()));
                }
                if (rows.size() > maxDateCount) {
                    rows.pollFirstEntry();
                }
            }
            LocalDate lastFileDate = lineNumbers.isEmpty() ? LocalDate.MIN : Collections.max(lineNumbers.keySet());
            return new DateTable(snapshot.getPath(), columnNames, rows, lastFileDate);
        }
    }

    private static Row readRow(CsvInput input, List<CsvField> fields, int columnCount) {
        Row row = Row.createEmpty(", line " + input.getLineNumber(), columnCount);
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
