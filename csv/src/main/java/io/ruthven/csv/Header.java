package io.ruthven.csv;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The header row of a file: the first row that has every required column, under any of the field separators.
 *
 * @param fieldCount the number of fields, including empty ones after the last name
 * @param upperRows the rows that name the columns if the header row names only the first, as pandas writes them
 */
record Header(
        char separator,
        boolean padded,
        int lineNumber,
        int fieldCount,
        List<String> names,
        List<String> normalizedNames,
        List<List<String>> upperRows,
        ColumnOverrides overrides) {
    static final int ABSENT = -1;

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_TITLE_ROWS = 50;
    private static final int MAX_LISTED_NAMES = 20;

    static Header findHeader(SourceFile file, List<CsvColumn> columns, ColumnOverrides overrides) {
        List<CsvColumn> required = columns.stream()
                .filter(column ->
                        column.required() && overrides.findValue(column).isEmpty())
                .toList();
        List<Header> partialMatches = new ArrayList<>();
        List<CsvException> readErrors = new ArrayList<>();
        for (char separator : SEPARATORS) {
            try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, separator, true)) {
                List<List<String>> titleRows = new ArrayList<>();
                for (int rowIndex = 0; rowIndex <= MAX_TITLE_ROWS && rows.nextRow(); rowIndex++) {
                    Header candidate = fromRow(rows.getRow(), separator, titleRows, overrides);
                    titleRows.add(rows.getRow().toStrings());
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
        throw closest.createMissingColumnsError(file, closest.listMissingColumns(required));
    }

    CsvException createMissingColumnsError(SourceFile file, List<CsvColumn> missing) {
        String name = missing.get(0).names().get(0);
        String remedy = overrides
                .findHeader(missing.get(0))
                .map(entry -> "None matches --column " + entry)
                .orElse("Pass --column " + name + "=HEADER for another header, or --value " + name
                        + "=VALUE for a constant");
        return new CsvException(
                file + ", line " + lineNumber + ": the header lacks " + formatColumns(missing) + "; it has "
                        + names.stream()
                                .limit(MAX_LISTED_NAMES)
                                .map(CsvField::quoteValue)
                                .collect(joining(", ")) + ". " + remedy);
    }

    /** Returns the index of {@code column} in a row, or {@link #ABSENT}. */
    int findIndex(CsvColumn column) {
        return overrides
                .findHeader(column)
                .map(entry -> findIndex(entry.getValue()))
                .orElseGet(() -> findIndexes(column.names()).findFirst().orElse(ABSENT));
    }

    /** Returns the indexes of those {@code headers} that the file has and that keep their usual meaning. */
    IntStream findIndexes(List<String> headers) {
        return headers.stream()
                .map(CsvColumn::normalizeName)
                .mapToInt(normalizedNames::indexOf)
                .filter(index -> index != ABSENT && !overrides.isOverridden(names.get(index)));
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
            return new Header(
                    separator,
                    rows.getRow().hasPaddedField(),
                    lineNumber,
                    fieldCount,
                    names,
                    normalizedNames,
                    upperRows,
                    overrides);
        } catch (CsvException spaceAfterClosingQuote) {
            return this;
        }
    }

    private List<CsvColumn> listMissingColumns(List<CsvColumn> required) {
        return required.stream().filter(column -> findIndex(column) == ABSENT).toList();
    }

    private int findIndex(String header) {
        return names.contains(header)
                ? names.indexOf(header)
                : normalizedNames.indexOf(CsvColumn.normalizeName(header));
    }

    private static Header fromRow(
            RowBuffer row, char separator, List<List<String>> titleRows, ColumnOverrides overrides) {
        List<String> names = row.toStrings();
        List<List<String>> upperRows = List.of();
        if (row.getWidth() == 1 && row.getWrittenWidth() > 1) {
            upperRows = titleRows.stream()
                    .filter(title -> title.size() == row.getWrittenWidth())
                    .toList();
        }
        if (!upperRows.isEmpty()) {
            names = IntStream.range(0, row.getWrittenWidth())
                    .mapToObj(row::getString)
                    .toList();
        }
        List<String> normalizedNames =
                names.stream().map(CsvColumn::normalizeName).toList();
        return new Header(
                separator,
                true,
                Math.toIntExact(row.getLineNumber()),
                row.getWrittenWidth(),
                names,
                normalizedNames,
                upperRows,
                overrides);
    }

    private static String formatColumns(List<CsvColumn> columns) {
        return (columns.size() == 1 ? "the column " : "the columns ")
                + columns.stream().map(column -> column.names().get(0)).collect(joining(", "));
    }
}
