package io.ruthven.csv;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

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
    private final SourceFile file;
    private final boolean ownsFile;
    private final CsvOptions options;
    private final Header header;
    private final BitSet numericIndexes = new BitSet();
    private final NumberParser numberParser;
    private final RowReader rows;

    private CsvInput(SourceFile file, CsvOptions options, Header header) {
        this.file = file;
        this.ownsFile = true;
        this.options = options;
        this.header = header;
        this.rows = header.openDataRows(file, FileSegment.WHOLE_FILE);
        this.numberParser = new NumberParser(
                options.decimalSeparator(),
                header.separator() == ',',
                () -> inferFormat(numericIndexes.stream().toArray(), NumberParser::findImpliedSeparator));
    }

    private CsvInput(CsvInput parent, FileSegment segment) {
        file = parent.file;
        ownsFile = false;
        options = parent.options;
        header = parent.header;
        rows = header.openDataRows(file, segment);
        numberParser = parent.numberParser;
    }

    /** Opens {@code path} and finds the header, which must have each of the required {@code columns}. */
    public static CsvInput open(Path path, CsvOptions options, List<CsvColumn> columns) {
        SourceFile file = new SourceFile(path);
        try {
            return new CsvInput(file, options, Header.findHeader(file, columns));
        } catch (CsvException e) {
            file.close();
            throw e;
        }
    }

    /** Returns the accessor of {@code column}. If the file lacks that column, the field is empty in every row. */
    public CsvField getField(CsvColumn column) {
        int index = header.findIndex(column);
        if (index == Header.ABSENT) {
            return createField(index, column.names().get(0));
        }
        List<String> names = header.normalizedNames();
        int lastIndex = names.lastIndexOf(names.get(index));
        if (lastIndex != index) {
            throw createHeaderError("columns " + (index + 1) + " and " + (lastIndex + 1) + " are both named "
                    + CsvField.quoteValue(header.names().get(index)));
        }
        return column.numeric()
                ? getNumberField(index)
                : createField(index, header.names().get(index));
    }

    /** Returns the accessor of the numeric column at {@code index} of {@link #getColumnNames}. */
    public CsvField getNumberField(int index) {
        numericIndexes.set(index);
        return createField(index, header.names().get(index));
    }

    /** Returns the header's names as the file spells them. */
    public List<String> getColumnNames() {
        return header.names();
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

    /** Advances to the next row that is not empty; returns false at the end of the file. */
    public boolean nextRow() {
        if (!rows.nextRow()) {
            return false;
        }

        RowBuffer row = rows.getRow();
        if (row.getWidth() > header.names().size()) {
            throw createError("the row has " + row.getWidth() + " fields but the header has "
                    + header.names().size()
                    + "; the last is " + CsvField.quoteValue(row.getString(row.getWidth() - 1))
                    + ". Put quotation marks around a value that contains the field separator");
        }
        if (row.hasQuotedField()) {
            checkQuotesClosed(row);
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
        return new CsvException(file + ", line " + header.lineNumber() + ": " + problem);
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

    private CsvField createField(int index, String name) {
        DateParser dateParser =
                new DateParser(options.dateOrder(), () -> inferFormat(new int[] {index}, DateParser::findImpliedOrder));
        return new CsvField(this, index, name, numberParser, dateParser);
    }

    /** Scans whole columns and returns the format that their unambiguous values imply, if there is exactly one. */
    private <T> Optional<T> inferFormat(int[] columnIndexes, Function<String, Optional<T>> findImpliedFormat) {
        Set<T> formats = new HashSet<>();
        try (RowReader scan = header.openDataRows(file, FileSegment.WHOLE_FILE)) {
            while (formats.size() < 2 && scan.nextRow()) {
                for (int index : columnIndexes) {
                    findImpliedFormat.apply(scan.getRow().getString(index)).ifPresent(formats::add);
                }
            }
        }
        return formats.size() == 1 ? formats.stream().findFirst() : Optional.empty();
    }

    /** An unclosed quotation mark turns the rows below it into one field, which an ignored column would hide. */
    private void checkQuotesClosed(RowBuffer row) {
        char[] characters = row.getCharacters();
        int rowSeparatorCount = Math.max(1, header.names().size() - 1);
        for (int index = 0; index < row.getWidth(); index++) {
            int separatorCount = 0;
            boolean multiline = false;
            for (int i = row.getOffset(index), end = i + row.getLength(index); i < end; i++) {
                if (characters[i] == '\n' || characters[i] == '\r') {
                    multiline = true;
                    separatorCount = 0;
                } else if (multiline && characters[i] == header.separator() && ++separatorCount == rowSeparatorCount) {
                    throw createField(index, header.names().get(index))
                            .createError("the quotation mark is not closed, so the value includes the next row");
                }
            }
        }
    }
}
