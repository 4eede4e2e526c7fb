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
        ColumnMapping mapping) {
    static final int ABSENT = -1;

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_TITLE_ROWS = 50;
    private static final int MAX_LISTED_NAMES = 20;

    /** Unless {@code requiresColumns}, a file without such a row has the row that comes closest as its header. */
    static Header findHeader(SourceFile file, List<CsvColumn> columns, ColumnMapping mapping, boolean requiresColumns) {
        List<CsvColumn> required = columns.stream()
                .filter(column ->
                        column.required() && mapping.findConstant(column).isEmpty())
                .toList();
        int statedLineNumber = mapping.findSetting(MappingRule.Kind.HEADER_LINE)
                .map(Integer::parseInt)
                .orElse(0);
        List<Header> partialMatches = new ArrayList<>();
        List<CsvException> readErrors = new ArrayList<>();
        for (char separator : SEPARATORS) {
            try (RowReader rows = new RowReader(file, FileSegment.WHOLE_FILE, separator, true)) {
                List<List<String>> titleRows = new ArrayList<>();
                int maxRowCount = statedLineNumber > 0 ? statedLineNumber : MAX_TITLE_ROWS + 1;
                for (int rowIndex = 0; rowIndex < maxRowCount && rows.nextRow(); rowIndex++) {
                    Header candidate = fromRow(rows.getRow(), separator, titleRows, mapping);
                    titleRows.add(rows.getRow().toStrings());
                    if (statedLineNumber > 0 && candidate.lineNumber != statedLineNumber) {
                        continue;
                    }
                    int missingCount = candidate.listMissingColumns(required).size();
                    if (missingCount == 0 && !candidate.isLabelAndValue(required)) {
                        return candidate.withPadding(file);
                    }
                    if (missingCount > 0) {
                        partialMatches.add(candidate);
                    }
                }
            } catch (CsvException e) {
                // Quoted fields are a syntax error under every separator but the file's own.
                readErrors.add(e);
            }
        }
        Header closest = partialMatches.stream()
                .min(Comparator.<Header>comparingInt(
                                header -> header.listMissingColumns(required).size())
                        .thenComparingInt(header -> -header.names.size()))
                .orElseThrow(() -> readErrors.isEmpty()
                        ? new CsvException(
                                file + ": " + (statedLineNumber > 0 ? "line " + statedLineNumber : "the file")
                                        + " is empty; expected a header with " + formatColumns(required))
                        : readErrors.get(0));
        if (requiresColumns) {
            throw closest.createMissingColumnsError(file, closest.listMissingColumns(required));
        }
        return closest.withPadding(file);
    }

    CsvException createMissingColumnsError(SourceFile file, List<CsvColumn> missing) {
        String name = missing.get(0).names().get(0);
        String remedy = mapping.findHeader(missing.get(0))
                .map(rule -> "None matches " + rule.formatOption())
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
        return mapping.findHeader(column)
                .map(rule -> findIndex(rule.header()))
                .orElseGet(() -> findIndexes(column.names()).findFirst().orElse(ABSENT));
    }

    /** Returns the indexes of those {@code headers} that the file has and that keep their usual meaning. */
    IntStream findIndexes(List<String> headers) {
        return headers.stream()
                .map(CsvColumn::normalizeName)
                .mapToInt(normalizedNames::indexOf)
                .filter(index -> index != ABSENT && !mapping.isOverridden(names.get(index)));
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
                    mapping);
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

    private static Header fromRow(RowBuffer row, char separator, List<List<String>> titleRows, ColumnMapping mapping) {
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
                mapping);
    }

    private static String formatColumns(List<CsvColumn> columns) {
        return (columns.size() == 1 ? "the column " : "the columns ")
                + columns.stream().map(column -> column.names().get(0)).collect(joining(", "));
    }
}
