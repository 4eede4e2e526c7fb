package io.ruthven.csv;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The header row of a file: the first row that has every required column, under any of the field separators. */
record Header(char separator, boolean padded, int lineNumber, List<String> names, List<String> normalizedNames) {
    static final int ABSENT = -1;

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_TITLE_ROWS = 50;
    private static final int MAX_LISTED_NAMES = 20;

    static Header findHeader(SourceFile file, List<CsvColumn> columns) {
        List<CsvColumn> required = columns.stream().filter(CsvColumn::required).toList();
        List<Header> partialMatches = new ArrayList<>();
        List<CsvException> readErrors = new ArrayList<>();
        for (char separator : SEPARATORS) {
            try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, separator, true)) {
                for (int rowIndex = 0; rowIndex <= MAX_TITLE_ROWS && rows.nextRow(); rowIndex++) {
                    Header candidate = fromRow(rows.getRow(), separator);
                    int missingCount = candidate.listMissingColumns(required).size();
                    if (missingCount == 0 && !candidate.isLabelAndValue(required)) {
                        return candidate.withPadding(file);
                    }
                    if (missingCount > 0 && (missingCount < required.size() || rowIndex == 0)) {
                        partialMatches.add(candidate);
                    }
                }
            } catch (CsvException e) {
                // Quoted fields are a syntax error under every separator but the file's own.
                readErrors.add(e);
            }
        }
        Header closest = partialMatches.stream()
                .min(Comparator.comparingInt(
                        header -> header.listMissingColumns(required).size()))
                .orElseThrow(() -> readErrors.isEmpty()
                        ? new CsvException(
                                file + ": the file is empty; expected a header with " + formatColumns(required))
                        : readErrors.get(0));
        throw new CsvException(file + ", line " + closest.lineNumber + ": the header lacks "
                + formatColumns(closest.listMissingColumns(required)) + "; it has "
                + closest.names.stream()
                        .limit(MAX_LISTED_NAMES)
                        .map(CsvField::quoteValue)
                        .collect(joining(", ")));
    }

    /** Returns the index of {@code column} in a row, or {@link #ABSENT}. */
    int findIndex(CsvColumn column) {
        return column.names().stream()
                .mapToInt(name -> normalizedNames.indexOf(CsvColumn.normalizeName(name)))
                .filter(index -> index != ABSENT)
                .findFirst()
                .orElse(ABSENT);
    }

    /** Opens a pass over the rows below this header. */
    RowReader openDataRows(SourceFile file, FileSegment segment) {
        RowReader rows = new RowReader(file, segment, separator, padded);
        if (segment.start() == 0) {
            rows.skipLines(lineNumber - 1);
            rows.nextRow();
        }
        return rows;
    }

    /** A title row such as "Date:,2024-01-31" names the only required column of a price history but is no header. */
    private boolean isLabelAndValue(List<CsvColumn> required) {
        return required.size() == 1 && names.get(findIndex(required.get(0))).endsWith(":");
    }

    /** The fast parser reads the file unless its header has spaces around the fields. */
    private Header withPadding(SourceFile file) {
        try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, separator, false)) {
            rows.skipLines(lineNumber - 1);
            rows.nextRow();
            return new Header(separator, rows.getRow().hasPaddedField(), lineNumber, names, normalizedNames);
        } catch (CsvException spaceAfterClosingQuote) {
            return this;
        }
    }

    private List<CsvColumn> listMissingColumns(List<CsvColumn> required) {
        return required.stream().filter(column -> findIndex(column) == ABSENT).toList();
    }

    private static Header fromRow(RowBuffer row, char separator) {
        List<String> names =
                IntStream.range(0, row.getWidth()).mapToObj(row::getString).toList();
        List<String> normalizedNames =
                names.stream().map(CsvColumn::normalizeName).toList();
        return new Header(separator, true, Math.toIntExact(row.getLineNumber()), names, normalizedNames);
    }

    private static String formatColumns(List<CsvColumn> columns) {
        return (columns.size() == 1 ? "the column " : "the columns ")
                + columns.stream().map(column -> column.names().get(0)).collect(joining(", "));
    }
}
