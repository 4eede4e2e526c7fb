package io.ruthven.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Objects;

/** One pass over the non-empty rows of a file. */
final class RowReader implements AutoCloseable {
    private static final int MAX_FIELD_LENGTH = 1 << 24;

    private final SourceFile file;
    private final RowBuffer row;
    private final CsvReader<RowBuffer> reader;
    private final Iterator<RowBuffer> iterator;

    /** {@code padded} accepts spaces around quoted fields, which selects FastCSV's slower parser. */
    RowReader(SourceFile file, FileSegment segment, char separator, boolean padded) {
        this.row = new RowBuffer(segment.precedingLineCount());
        this.file = file;
        try {
            reader = CsvReader.builder()
                    .fieldSeparator(separator)
                    .detectBomHeader(segment.start() == 0)
                    .trimWhitespacesAroundQuotes(padded)
                    .allowUnclosedQuote(false)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .maxBufferSize(MAX_FIELD_LENGTH)
                    .build(row, segment.openStream(file));
        } catch (IOException e) {
            throw file.createReadError(e);
        }
        iterator = reader.iterator();
    }

    /** Skips lines without parsing them, since a title need not be valid CSV. Call it before {@link #nextRow}. */
    void skipLines(int lineCount) {
        reader.skipLines(lineCount);
    }

    boolean nextRow() {
        try {
            while (iterator.hasNext()) {
                if (iterator.next().isOversized()) {
                    throw createError("the row exceeds the limit of " + RowBuffer.MAX_FIELD_COUNT + " fields or "
                            + RowBuffer.MAX_ROW_LENGTH + " characters");
                }
                if (row.getWidth() > 0) {
                    return true;
                }
            }
            return false;
        } catch (CsvParseException e) {
            String detail =
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
            throw createError(
                    "invalid quotation marks, such as one that is not closed, or a field of over " + MAX_FIELD_LENGTH
                            + " characters: " + detail.lines().findFirst().orElse(""));
        } catch (UncheckedIOException e) {
            throw file.createReadError(Objects.requireNonNull(e.getCause()));
        }
    }

    RowBuffer getRow() {
        return row;
    }

    CsvException createError(String problem) {
        return new CsvException(file + ", line " + row.getLineNumber() + ": " + problem);
    }

    @Override
    public void close() {
        try {
            reader.close();
        } catch (IOException e) {
            throw file.createReadError(e);
        }
    }
}
