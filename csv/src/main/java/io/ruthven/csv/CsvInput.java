package io.ruthven.csv;

import io.ruthven.csv.CsvOptions.DateOrder;
import io.ruthven.csv.MappingRule.Kind;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    /** Bounds the time until a refusal of a large file. */
    private static final long MAX_SAMPLE_ROW_COUNT = 100_000;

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
    private final RowFilter filter;
    private final @Nullable ZoneId timeZone;
    private final @Nullable ZoneId dateZone;
    private final boolean isInspection;
    private final List<CsvColumn> missingColumns = new ArrayList<>();
    private int[] refusedIndexes = {};
    /** Null if unread columns are accepted. */
    private @Nullable String draftCommand;

    private Predicate<String> currencySignCheck = sign -> false;
    /** Null until the first row, when the reader has selected all of its columns. */
    private @Nullable DataRows dataRows;

    private CsvInput(SourceFile file, CsvOptions options, List<CsvColumn> columns, boolean isInspection) {
        this.isInspection = isInspection;
        this.file = file;
        this.ownsFile = true;
        this.isFirstSegment = true;
        this.options = options;
        this.columns = new ArrayList<>(columns);
        header = Header.findHeader(file, columns, options.mapping(), !isInspection);
        timeZone = options.mapping().findSetting(Kind.TIME_ZONE).map(ZoneId::of).orElse(null);
        dateZone = options.mapping().findSetting(Kind.DATE_ZONE).map(ZoneId::of).orElse(timeZone);
        filter = new RowFilter(header);
        if (!isInspection) {
            TitleRows.checkTitles(file, header, columns);
        }
        scanner = new ColumnScanner(file, header, filter);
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
        isInspection = parent.isInspection;
        timeZone = parent.timeZone;
        dateZone = parent.dateZone;
        filter = parent.filter;
        selection = new ColumnSelection(file, header, parent.scanner);
        scanner = parent.scanner;
        dateOrders = parent.dateOrders;
        rows = header.openDataRows(file, segment);
        numberParser = parent.numberParser;
    }

    /** Opens {@code path} and finds the header, which must have each of the required {@code columns}. */
    public static CsvInput open(Path path, CsvOptions options, List<CsvColumn> columns) {
        return openFile(new SourceFile(path), options, columns, false);
    }

    /** Like {@link #open}, but only records the required columns that the header lacks. */
    public static CsvInput openForInspection(Path path, CsvOptions options, List<CsvColumn> columns) {
        CsvInput input = openFile(new SourceFile(path), options, columns, true);
        columns.stream()
                .filter(column -> input.header.findIndex(column) == Header.ABSENT
                        && options.mapping().findConstant(column).isEmpty())
                .forEach(input.missingColumns::add);
        return input;
    }

    /** Like {@link #open}, but reads {@code copy} and names {@code path} in messages. */
    public static CsvInput openCopy(Path path, Path copy, CsvOptions options, List<CsvColumn> columns) {
        return openFile(new SourceFile(path, copy), options, columns, false);
    }

    private static CsvInput openFile(
            SourceFile file, CsvOptions options, List<CsvColumn> columns, boolean isInspection) {
        try {
            return new CsvInput(file, options, columns, isInspection);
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
        if (!missing.isEmpty() && !isInspection) {
            throw header.createMissingColumnsError(file, missing);
        }
        columns.addAll(required);
    }

    /** Refuses a rule for a column that the reader has not asked for, or that selects rows by an absent header. */
    public void requireOverridesUsed() {
        List<String> names = selection.listUnusedOverrides();
        if (!names.isEmpty()) {
            throw new CsvException(file + ": " + String.join("; ", names));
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

    /** Refuses any value that is neither read nor declared by the mapping. The error names {@code commandLine}, which drafts one. */
    public void refuseUndeclaredValues(String commandLine) {
        draftCommand = commandLine;
    }

    /** Counts {@code synonym} as an unread column, unless it repeats {@code field} in every row. */
    public void requireEqualSynonym(CsvField field, CsvField synonym) {
        if (!scanner.hasEqualValues(field.getIndex(), synonym.getIndex(), text -> text.toLowerCase(Locale.ROOT))) {
            selection.removeSynonym(synonym.getIndex());
        }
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

    /** Returns the required columns that a file under inspection lacks. */
    public List<CsvColumn> getMissingColumns() {
        return missingColumns;
    }

    /** Returns the accessors of the columns that are neither read nor declared. The reader must have requested its columns. */
    public List<CsvField> listUndeclaredFields() {
        return IntStream.of(selection.getUndeclaredIndexes())
                .mapToObj(index -> createField(index, CsvColumn.Type.TEXT))
                .toList();
    }

    /** Reads the whole file, and returns the columns that are neither read nor declared, and those with values that are not allowed. */
    public List<ColumnValues> surveyUndeclaredColumns() {
        return surveyColumns(createUndeclaredColumns(), Long.MAX_VALUE).stream()
                .filter(column -> !column.getValues().isEmpty())
                .toList();
    }

    /** Reads the whole file, and returns the values of {@code field} that the mapping does not translate. */
    public ColumnValues surveyField(CsvField field) {
        List<String> words = options.mapping().rules().stream()
                .filter(rule -> rule.isTranslation() && rule.matchesHeader(field.getHeader()))
                .map(MappingRule::value)
                .toList();
        return surveyColumns(Map.of(field.getIndex(), new ColumnValues(field.getHeader(), words)), Long.MAX_VALUE)
                .get(0);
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

    /** Advances to the next row that is not empty, a total or excluded by the mapping; returns false at the end of the file. */
    public boolean nextRow() {
        if (dataRows == null) {
            dataRows = openDataRows(rows, notice -> options.notices().accept(file + ", " + notice));
            refusedIndexes = draftCommand == null ? refusedIndexes : selection.getUndeclaredIndexes();
            if (isFirstSegment) {
                reportUnusedColumns();
            }
        }
        if (!dataRows.nextRow()) {
            return false;
        }
        checkDeclared();
        // An indexed loop, because an iterator per row would be the reader's only allocation.
        for (int i = 0; i < rowChecks.size(); i++) {
            rowChecks.get(i).run();
        }
        return true;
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

    /** Returns whether the translated texts of {@code fields} match in any row. It scans once per {@code predicate} instance. */
    public boolean hasRow(List<CsvField> fields, Predicate<List<String>> predicate) {
        return scanner.hasRow(fields, predicate);
    }

    /** Returns the texts of {@code fields} in all rows without checking them, or nothing if there are over {@code maxRowCount} rows. */
    public Optional<List<String>> listDistinctTexts(List<CsvField> fields, int maxRowCount) {
        Set<String> texts = new LinkedHashSet<>();
        int[] rowCount = {0};
        try {
            if (hasRow(fields, row -> {
                texts.addAll(row);
                return ++rowCount[0] > maxRowCount;
            })) {
                return Optional.empty();
            }
        } catch (CsvException e) {
            // The reader of the rows reports it, after any error of an earlier row.
        }
        return Optional.of(List.copyOf(texts));
    }

    /** Returns the stated zone of times without an offset. */
    public @Nullable ZoneId getTimeZone() {
        return timeZone;
    }

    /** Returns the stated zone that gives a time its date. */
    public @Nullable ZoneId getDateZone() {
        return dateZone;
    }

    /** Returns the end of a message about an unknown word. */
    String getMappingRemedy() {
        return draftCommand == null ? "" : ". To state its meaning, draft a mapping with: " + draftCommand;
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

    private DataRows openDataRows(RowReader reader, Consumer<String> notices) {
        return new DataRows(
                reader,
                new RowStructure(header, reader, scanner, columns, selection.getNumericIndexes()),
                filter,
                notices);
    }

    private void checkDeclared() {
        RowBuffer row = rows.getRow();
        boolean isDeclared = filter.isAllowed(row);
        for (int index : refusedIndexes) {
            isDeclared &= row.getLength(index) == 0;
        }
        if (isDeclared) {
            return;
        }
        Map<Integer, ColumnValues> undeclared = createUndeclaredColumns();
        undeclared.forEach((index, column) -> column.addValue(row, index));
        throw createError("no mapping says what these values mean, and they may change the meaning of their rows:\n"
                + surveyColumns(undeclared, MAX_SAMPLE_ROW_COUNT).stream()
                        .filter(column ->
                                column.hasUndeclaredValue() && (draftCommand != null || column.isRestricted()))
                        .limit(MAX_LISTED_COLUMNS)
                        .map(column -> "  " + column.describeValues() + "\n")
                        .collect(Collectors.joining())
                + (draftCommand == null
                        ? ""
                        : "Draft a mapping with: " + draftCommand + "\nReview it, and pass it as --mapping. ")
                + "For one load, pass --ignore-column HEADER, --column NAME=HEADER or --select-rows HEADER=VALUE");
    }

    /** Returns, by index, the columns that are undeclared or restricted. */
    private Map<Integer, ColumnValues> createUndeclaredColumns() {
        Map<Integer, ColumnValues> columnsByIndex = new TreeMap<>();
        for (int index : selection.getUndeclaredIndexes()) {
            columnsByIndex.put(index, new ColumnValues(header.names().get(index), List.of()));
        }
        filter.getAllowedValues()
                .forEach((index, values) -> columnsByIndex.put(
                        index, new ColumnValues(header.names().get(index), values)));
        return columnsByIndex;
    }

    private List<ColumnValues> surveyColumns(Map<Integer, ColumnValues> columnsByIndex, long maxRowCount) {
        try (RowReader reader = header.openDataRows(file, FileSegment.WHOLE_FILE)) {
            DataRows scan = openDataRows(reader, notice -> {});
            for (long rowCount = 0; rowCount < maxRowCount && scan.nextRow(); rowCount++) {
                columnsByIndex.forEach((index, column) -> column.addValue(reader.getRow(), index));
            }
        }
        return List.copyOf(columnsByIndex.values());
    }

    private void reportUnusedColumns() {
        if (header.lineNumber() > 1 && header.upperRows().isEmpty()) {
            options.notices().accept(file + ", line " + header.lineNumber() + ": skipping the lines above this header");
        }
        List<CsvField> ignoredFields = draftCommand == null ? listUndeclaredFields() : List.of();
        if (!ignoredFields.isEmpty()) {
            options.notices()
                    .accept(file + ": ignoring the column" + (ignoredFields.size() == 1 ? " " : "s ")
                            + ignoredFields.stream()
                                    .limit(MAX_LISTED_COLUMNS)
                                    .map(CsvField::getQuotedHeader)
                                    .collect(Collectors.joining(", "))
                            + (ignoredFields.size() > MAX_LISTED_COLUMNS ? ", ..." : ""));
        }
        selection.listUnusedOverrides().forEach(problem -> options.notices().accept(file + ": " + problem));
    }
}
