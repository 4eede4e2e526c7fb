package io.ruthven.csv;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes rows that are not one record: totals, and rows whose fields have shifted or merged. */
final class RowStructure {
    private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)(.+ |sub-?)?totals?( for .+)?:?");
    private static final int MAX_LABEL_LENGTH = 200;
    private static final double MIN_NUMERIC_SHARE = 0.5;
    private static final Predicate<String> IS_AMOUNT = RowStructure::isAmount;
    private static final String REMEDY = "Put quotation marks around a value that contains the field separator";

    private final Header header;
    private final RowReader rows;
    private final RowBuffer row;
    private final ColumnScanner scanner;
    private final DataRowMatcher dataRowMatcher;
    private final int[] numericIndexes;
    private final int[] keyIndexes;
    private final int dateIndex;
    private final boolean isLastColumnRequired;

    RowStructure(Header header, RowReader rows, ColumnScanner scanner, List<CsvColumn> columns, int[] numericIndexes) {
        this.header = header;
        this.rows = rows;
        this.row = rows.getRow();
        this.scanner = scanner;
        this.numericIndexes = numericIndexes;
        dataRowMatcher = new DataRowMatcher(header, columns);
        List<CsvColumn> required = columns.stream().filter(CsvColumn::required).toList();
        keyIndexes = required.stream()
                .filter(column -> column.type() == CsvColumn.Type.TEXT)
                .mapToInt(header::findIndex)
                .filter(index -> index != Header.ABSENT)
                .toArray();
        dateIndex = IntStream.of(keyIndexes)
                .filter(index -> header.normalizedNames().get(index).endsWith("date"))
                .findFirst()
                .orElse(Header.ABSENT);
        isLastColumnRequired = required.stream()
                .anyMatch(column -> header.findIndex(column) == header.names().size() - 1);
    }

    /** A total starts with its label and has no other key. A row whose only key is the label may be a symbol's. */
    boolean isTotalRow() {
        int labelIndex = findFirstValue(row);
        if (labelIndex == dateIndex && Character.isLetter(row.getCharacters()[row.getOffset(labelIndex)])) {
            // A spreadsheet also sums the numeric IDs.
            return isTotalLabel(row.getString(labelIndex))
                    && IntStream.of(keyIndexes)
                            .allMatch(index -> index == dateIndex
                                    || row.getLength(index) == 0
                                    || NumberParser.isNumber(row.getString(index)));
        }
        boolean lacksKey = false;
        for (int index : keyIndexes) {
            if (row.getLength(index) == 0) {
                lacksKey = true;
            } else if (index != labelIndex) {
                return false;
            }
        }
        return lacksKey && isTotalLabel(row.getString(labelIndex));
    }

    static boolean startsWithTotalLabel(RowBuffer fields) {
        return isTotalLabel(fields.getString(findFirstValue(fields)));
    }

    private static int findFirstValue(RowBuffer fields) {
        int index = 0;
        while (fields.getLength(index) == 0) {
            index++;
        }
        return index;
    }

    static boolean isTotalLabel(String text) {
        return text.length() <= MAX_LABEL_LENGTH && TOTAL_LABEL.matcher(text).matches();
    }

    private static boolean isAmount(String text) {
        return !text.isEmpty() && NumberParser.isNumber(CurrencySign.removeSign(text));
    }

    void checkFields() {
        int columnCount = header.names().size();
        if (row.getWidth() > columnCount) {
            throw createWidthError(
                    row.getWidth(), "the last is " + CsvField.quoteValue(row.getString(row.getWidth() - 1)));
        }
        // A comma in a number shifts the later fields, which the width does not show if the last one is empty.
        if (row.getWrittenWidth() > header.fieldCount()
                && header.separator() == ','
                && !isLastColumnRequired
                && !scanner.hasTrailingSeparators(row.getWrittenWidth(), other -> findSplitNumber(other) != null)) {
            String number = findSplitNumber(row);
            if (number != null) {
                throw createWidthError(row.getWrittenWidth(), CsvField.quoteValue(number) + " may be one number");
            }
        }
        if (row.hasQuotedField()) {
            checkQuotesClosed();
        }
    }

    private @Nullable String findSplitNumber(RowBuffer fields) {
        for (int index : numericIndexes) {
            String joined = fields.getString(index) + "," + fields.getString(index + 1);
            if (fields.getLength(index) > 0
                    && fields.getLength(index + 1) > 0
                    && NumberParser.isNumber(CurrencySign.removeSign(joined))) {
                return joined;
            }
        }
        return null;
    }

    private CsvException createWidthError(int fieldCount, String detail) {
        return rows.createError("the row has " + fieldCount + " fields but the header has "
                + header.names().size() + "; " + detail + ". " + REMEDY);
    }

    /** An unclosed quotation mark turns the rows below it into one field, which an ignored column would hide. */
    private void checkQuotesClosed() {
        char[] characters = row.getCharacters();
        int rowSeparatorCount = Math.max(1, row.getWidth() - 1);
        for (int index = 0; index < row.getWidth(); index++) {
            int separatorCount = 0;
            boolean multiline = false;
            for (int i = row.getOffset(index), end = i + row.getLength(index); i < end; i++) {
                multiline |= characters[i] == '\n' || characters[i] == '\r';
                separatorCount += characters[i] == header.separator() ? 1 : 0;
            }
            if (multiline
                    && (separatorCount >= rowSeparatorCount
                            || dataRowMatcher.countDataLines(row.toUntrimmedStrings()) > 1)) {
                throw rows.createError("the quotation mark in field "
                        + CsvField.quoteValue(header.names().get(index)) + " is not closed, so the value "
                        + CsvField.quoteValue(row.getString(index))
                        + " includes the next row; close it, or remove the line break from the value");
            }
        }
    }

    /** Refuses the last row of a file that seems to end inside it, and a row that may have lost a field before a number. */
    void checkComplete() {
        if (row.getWrittenWidth() < header.names().size() && row.getLineNumber() == scanner.findTruncatedLine()) {
            throw rows.createError(
                    "the file seems to be truncated: its last row has no line end and only " + row.getWrittenWidth()
                            + " of " + header.names().size() + " fields. If the row is complete, add a line end");
        }
        // If every line ends with a separator, a short row still has as many fields as the header has names.
        int fieldCount =
                row.getWrittenWidth() < header.names().size() ? header.names().size() : header.fieldCount();
        if (row.getWrittenWidth() >= fieldCount || !scanner.hasOneShortRow(fieldCount)) {
            return;
        }
        int endIndex = 0;
        for (int index : numericIndexes) {
            if (index < endIndex || !IS_AMOUNT.test(row.getString(index))) {
                continue;
            }
            endIndex = index;
            while (IS_AMOUNT.test(row.getString(endIndex))) {
                endIndex++;
            }
            if (scanner.computeShare(endIndex, IS_AMOUNT) >= MIN_NUMERIC_SHARE) {
                throw rows.createError("only this row has fewer fields than the header, " + row.getWrittenWidth()
                        + " of "
                        + fieldCount + ", so " + CsvField.quoteValue(row.getString(endIndex - 1))
                        + " may belong to " + CsvField.quoteValue(header.names().get(endIndex))
                        + ". If only its last values are empty, add their field separators");
            }
        }
    }
}
