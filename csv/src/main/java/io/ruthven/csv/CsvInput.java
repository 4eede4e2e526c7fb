package io.ruthven.csv;

import io.ruthven.csv.CsvOptions.DateOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the data rows of a CSV file. Memory use does not depend on the number of rows.
 *
 * <pre>{@code
 * try (CsvInput input = CsvInput.open(file, options, List.of(SYMBOL, MARK))) {
 *     CsvField mark = input.getField(MARK);
 *     while (input.nextRow()) {
 *         marks.add(mark.getDecimal());
 *     }
 * }
 * }</pre>
 *
 * <p>Every failure is a {@link CsvException}. A later row can contradict the number or date format of an earlier one,
 * so callers read the whole file before they act on any row.
 */
public final class CsvInput implements AutoCloseable {
    private static final int MAX_LISTED_COLUMNS = 100;

    private final SourceFile file;
    private final boolean ownsFile;
    private final boolean isFirstSegment;
    private final CsvOptions options;
    private final Header header;
    private final List<CsvColumn> columns;
    private final ColumnSelection selection;
    private final ColumnScanner scanner;
    private final NumberParser numberParser;
    private final Map<Integer, AtomicReference<@Nullable DateOrder>> dateOrders;
    private final RowReader rows;
    private final Map<String, CsvField> requestedFields = new HashMap<>();
    private final List<Runnable> rowChecks = new ArrayList<>();
    private final List<Consumer<CsvField>> ignoredFieldChecks = new ArrayList<>();
    private List<CsvField> ignoredFields = List.of();
    private Predicate<String> currencySignCheck = sign -> false;
    /** Null until the first row, when the reader has selected all of its columns. */
    private @Nullable RowStructure structure;

    private CsvInput(SourceFile file, CsvOptions options, List<CsvColumn> columns) {
        this.file = file;
        this.ownsFile = true;
        this.isFirstSegment = true;
        this.options = options;
        this.columns = new ArrayList<>(columns);
        header = Header.findHeader(file, columns, options.overrides());
        TitleRows.checkTitles(file, header, columns);
        scanner = new ColumnScanner(file, header);
        selection = new ColumnSelection(file, header, scanner);
        dateOrders = new ConcurrentHashMap<>();
        rows = header.openDataRows(file, FileSegment.WHOLE_FILE);
        numberParser = new NumberParser(
                options.decimalSeparator(),
                header.separator() == ',',
                () -> scanner.inferFormat(selection.getNumericIndexes(), NumberParser::findImpliedSeparator));
    }

    private CsvInput(CsvInput parent, FileSegment segment) {
        file = parent.file;
        ownsFile = false;
        isFirstSegment = segment.start() == 0;
        options = parent.options;
        columns = new ArrayList<>(parent.columns);
        header = parent.header;
        selection = new ColumnSelection(file, header, parent.scanner);
        scanner = parent.scanner;
        dateOrders = parent.dateOrders;
        rows = header.openDataRows(file, segment);
        numberParser = parent.numberParser;
    }

    /** Opens {@code path} and finds the header, which must have each of the required {@code columns}. */
    public static CsvInput open(Path path, CsvOptions options, List<CsvColumn> columns) {
        return openFile(new SourceFile(path), options, columns);
    }

    /** Like {@link #open}, but reads {@code copy} and names {@code path} in messages. */
    public static CsvInput openCopy(Path path, Path copy, CsvOptions options, List<CsvColumn> columns) {
        return openFile(new SourceFile(path, copy), options, columns);
    }

    private static CsvInput openFile(SourceFile file, CsvOptions options, List<CsvColumn> columns) {
        try {
            return new CsvInput(file, options, columns);
        } catch (CsvException e) {
            file.close();
            throw e;
        }
    }

    /** Requires further columns, for a reader whose needs depend on the header. */
    public void requireColumns(List<CsvColumn> required) {
        List<CsvColumn> missing = required.stream()
                .filter(column -> !getField(column).isPresent())
                .toList();
        if (!missing.isEmpty()) {
            throw header.createMissingColumnsError(file, missing);
        }
        columns.addAll(required);
    }

    /** Refuses a name in {@code --column} or {@code --value} that the reader has not asked for. */
    public void requireOverridesUsed() {
        List<String> names = selection.listUnusedOverrides();
        if (!names.isEmpty()) {
            throw new CsvException(describeUnusedOverrides(names));
        }
    }

    /** Returns the accessor of {@code column}. If the file lacks that column, the field is empty in every row. */
    public CsvField getField(CsvColumn column) {
        CsvField field = createField(selection.selectColumn(column), column.type());
        requestedFields.put(column.names().get(0), field);
        return field;
    }

    /** Returns the field that the reader has requested under the first name of {@code column}, if it is present. */
    public Optional<CsvField> findRequestedField(CsvColumn column) {
        return Optional.ofNullable(requestedFields.get(column.names().get(0))).filter(CsvField::isPresent);
    }

    /** Returns whether the reader has requested {@code column}, which the file may lack. */
    public boolean isRequested(CsvColumn column) {
        return requestedFields.containsKey(column.names().get(0));
    }

    /** Returns the accessor of the numeric column at {@code index} of {@link #getColumnNames}. */
    public CsvField getNumberField(int index) {
        selection.selectIndex(index, CsvColumn.Type.NUMBER);
        return createField(index, CsvColumn.Type.NUMBER);
    }

    /** Runs {@code check} on each row before {@link #nextRow} returns it. */
    public void addRowCheck(Runnable check) {
        rowChecks.add(check);
    }

    /** Runs {@code check} on each non-empty field that is neither read nor named by {@code --ignore-column}. */
    public void addIgnoredFieldCheck(Consumer<CsvField> check) {
        ignoredFieldChecks.add(check);
    }

    /** Lets numbers carry a currency sign or code that {@code check} accepts for the current row. */
    public void acceptCurrencySigns(Predicate<String> check) {
        currencySignCheck = check;
    }

    /** Returns the upper rows of a multi-row header, whose last row names only the first column; otherwise none. */
    public List<List<String>> getUpperHeaderRows() {
        return header.upperRows();
    }

    /** Returns the header's names as the file spells them. */
    public List<String> getColumnNames() {
        return header.names();
    }

    /** Returns the fields that {@link #addIgnoredFieldCheck} covers, once the first row has been read. */
    public List<CsvField> getIgnoredFields() {
        return ignoredFields;
    }

    /** Returns the quoted header of a column with one of {@code normalizedNames} that is not read and differs from {@code field}. */
    public Optional<String> findDifferingColumn(CsvField field, Set<String> normalizedNames) {
        return selection
                .getIgnoredIndexes()
                .filter(index ->
                        normalizedNames.contains(header.normalizedNames().get(index))
                                && !scanner.hasEqualValues(field.getIndex(), index, UnaryOperator.identity()))
                .mapToObj(index -> CsvField.quoteValue(header.names().get(index)))
                .findFirst();
    }

    /**
     * Divides the data rows into at most {@code maxCount} consecutive segments. Each supplier opens one, for use on any one
     * thread while this input is open.
     */
    public List<Supplier<CsvInput>> splitRows(int maxCount, long minSegmentBytes) {
        List<FileSegment> segments = FileSegment.splitFile(file, maxCount, minSegmentBytes);
        if (segments.size() > 1 && segments.get(1).precedingLineCount() < header.lineNumber()) {
            segments = List.of(FileSegment.WHOLE_FILE);
        }
        return segments.stream()
                .<Supplier<CsvInput>>map(segment -> () -> new CsvInput(this, segment))
                .toList();
    }

    /** Advances to the next row that is neither empty nor a total; returns false at the end of the file. */
    public boolean nextRow() {
        if (structure == null) {
            structure = new RowStructure(header, rows, scanner, columns, selection.getNumericIndexes());
            ignoredFields = selection
                    .getIgnoredIndexes()
                    .mapToObj(index -> createField(index, CsvColumn.Type.TEXT))
                    .toList();
            if (isFirstSegment) {
                reportUnusedColumns();
            }
            // The meaning of a synonym is known, so the symbol S is no evidence of a side.
            Set<Integer> synonymIndexes = requestedFields.values().stream()
                    .flatMap(field -> Stream.ofNullable(field.getSynonym()))
                    .map(CsvField::getIndex)
                    .collect(Collectors.toSet());
            ignoredFields = ignoredFields.stream()
                    .filter(field -> !synonymIndexes.contains(field.getIndex()))
                    .toList();
        }
        while (rows.nextRow()) {
            structure.checkFields();
            if (!structure.isTotalRow()) {
                structure.checkComplete();
                runRowChecks();
                return true;
            }
            options.notices().accept(file + ", line " + getLineNumber() + ": skipping a total row");
        }
        return false;
    }

    public long getLineNumber() {
        return rows.getRow().getLineNumber();
    }

    /** Creates an error that names the file and the current line. */
    public CsvException createError(String problem) {
        return rows.createError(problem);
    }

    /** Creates an error that names the file and the header's line. */
    public CsvException createHeaderError(String problem) {
        return selection.createError(problem);
    }

    /** Returns the file's path as the user gave it. */
    public String getFileName() {
        return file.toString();
    }

    @Override
    public void close() {
        rows.close();
        if (ownsFile) {
            file.close();
        }
    }

    RowBuffer getRow() {
        return rows.getRow();
    }

    CsvOptions getOptions() {
        return options;
    }

    /** Returns the keys that {@code keyFunction} derives from the texts of {@code fields} in every row. It scans once per function instance. */
    public Set<Object> collectKeys(List<CsvField> fields, Function<List<String>, Optional<Object>> keyFunction) {
        return scanner.collectKeys(fields, keyFunction);
    }

    ColumnScanner getScanner() {
        return scanner;
    }

    boolean acceptsCurrencySign(String sign) {
        return currencySignCheck.test(sign);
    }

    NumberParser getNumberParser() {
        return numberParser;
    }

    DateParser createDateParser(int index) {
        return new DateParser(
                options.dateOrder(),
                dateOrders.computeIfAbsent(index, key -> new AtomicReference<>()),
                () -> scanner.inferFormat(new int[] {index}, DateParser::findImpliedOrder));
    }

    private CsvField createField(int index, CsvColumn.Type type) {
        return createField(new ColumnSelection.Source(index, header.names().get(index)), type);
    }

    private CsvField createField(ColumnSelection.Source source, CsvColumn.Type type) {
        CsvField synonym = null;
        for (int i = source.synonymIndexes().size() - 1; i >= 0; i--) {
            int index = source.synonymIndexes().get(i);
            synonym = new CsvField(
                    this, new ColumnSelection.Source(index, header.names().get(index)), type, synonym);
        }
        return new CsvField(this, source, type, synonym);
    }

    /** Indexed loops, because an iterator per row would be the reader's only allocation. */
    private void runRowChecks() {
        for (int i = 0; i < rowChecks.size(); i++) {
            rowChecks.get(i).run();
        }
        for (int i = 0; i < ignoredFields.size(); i++) {
            CsvField field = ignoredFields.get(i);
            int checkCount = field.isEmpty() ? 0 : ignoredFieldChecks.size();
            for (int j = 0; j < checkCount; j++) {
                ignoredFieldChecks.get(j).accept(field);
            }
        }
    }

    private void reportUnusedColumns() {
        if (header.lineNumber() > 1 && header.upperRows().isEmpty()) {
            options.notices().accept(file + ", line " + header.lineNumber() + ": skipping the lines above this header");
        }
        if (!ignoredFields.isEmpty()) {
            options.notices()
                    .accept(file + ": ignoring the column" + (ignoredFields.size() == 1 ? " " : "s ")
                            + ignoredFields.stream()
                                    .limit(MAX_LISTED_COLUMNS)
                                    .map(CsvField::getQuotedHeader)
                                    .collect(Collectors.joining(", "))
                            + (ignoredFields.size() > MAX_LISTED_COLUMNS ? ", ..." : ""));
        }
        List<String> names = selection.listUnusedOverrides();
        if (!names.isEmpty()) {
            options.notices().accept(describeUnusedOverrides(names));
        }
    }

    private String describeUnusedOverrides(List<String> names) {
        return file + ": --column or --value names " + String.join(", ", names)
                + ", but this command reads no such column from the file";
    }
}
