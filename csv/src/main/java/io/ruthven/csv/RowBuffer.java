package io.ruthven.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The trimmed fields of the current row in one reused array, so that reading a row allocates nothing. */
final class RowBuffer extends AbstractBaseCsvCallbackHandler<RowBuffer> {
    /** A price history has one column per instrument, so the limits allow for two million columns. */
    static final int MAX_FIELD_COUNT = 1 << 21;

    static final int MAX_ROW_LENGTH = 1 << 26;

    private final long precedingLineCount;
    private final Map<Integer, String> untrimmedValues = new HashMap<>();
    private char[] characters = new char[1024];
    private int[] offsets = new int[32];
    private int fieldCount;
    private int nonEmptyFieldCount;
    private boolean hasPaddedField;
    private boolean hasQuotedField;
    private boolean oversized;

    RowBuffer(long precedingLineCount) {
        this.precedingLineCount = precedingLineCount;
    }

    /** Creates a row with one field. */
    static RowBuffer ofValue(String value) {
        RowBuffer row = new RowBuffer(0);
        row.handleField(0, value.toCharArray(), 0, value.length(), false);
        return row;
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
        fieldCount = 0;
        nonEmptyFieldCount = 0;
        untrimmedValues.clear();
        hasPaddedField = false;
        hasQuotedField = false;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
        int start = offset;
        int end = offset + length;
        while (start < end && isPadding(buffer[start])) {
            start++;
        }
        while (start < end && isPadding(buffer[end - 1])) {
            end--;
        }
        if (quoted && end - start < length) {
            untrimmedValues.put(fieldCount, new String(buffer, offset, length));
        }
        int rowLength = offsets[fieldCount] + end - start;
        oversized |= rowLength > MAX_ROW_LENGTH || fieldCount == MAX_FIELD_COUNT;
        if (oversized) {
            return;
        }
        if (rowLength > characters.length) {
            characters = Arrays.copyOf(characters, 2 * rowLength);
        }
        if (fieldCount + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        System.arraycopy(buffer, start, characters, offsets[fieldCount], end - start);
        offsets[++fieldCount] = rowLength;
        if (start < end) {
            nonEmptyFieldCount = fieldCount;
        }
        hasPaddedField |= end - start < length;
        hasQuotedField |= quoted;
    }

    @Override
    protected RowBuffer buildRecord() {
        return this;
    }

    long getLineNumber() {
        return precedingLineCount + getStartingLineNumber();
    }

    /** Returns the number of fields up to the last one that is not empty. */
    int getWidth() {
        return nonEmptyFieldCount;
    }

    /** Returns the number of fields, including empty ones at the end. */
    int getWrittenWidth() {
        return fieldCount;
    }

    List<String> toStrings() {
        return IntStream.range(0, getWidth()).mapToObj(this::getString).toList();
    }

    /** Keeps the padding of quoted values, in which a tab may be a field separator between stray quotation marks. */
    List<String> toUntrimmedStrings() {
        return IntStream.range(0, getWidth())
                .mapToObj(index -> untrimmedValues.getOrDefault(index, getString(index)))
                .toList();
    }

    boolean hasPaddedField() {
        return hasPaddedField;
    }

    boolean hasQuotedField() {
        return hasQuotedField;
    }

    boolean isOversized() {
        return oversized;
    }

    char[] getCharacters() {
        return characters;
    }

    /** Requires a field that is not empty. */
    int getOffset(int index) {
        return offsets[index];
    }

    /** Returns 0 for an {@code index} that the row does not have. */
    int getLength(int index) {
        return index < 0 || index >= fieldCount ? 0 : offsets[index + 1] - offsets[index];
    }

    String getString(int index) {
        int length = getLength(index);
        return length == 0 ? "" : new String(characters, offsets[index], length);
    }

    boolean hasText(int index, String text) {
        boolean matches = getLength(index) == text.length();
        for (int i = 0; matches && i < text.length(); i++) {
            matches = characters[offsets[index] + i] == text.charAt(i);
        }
        return matches;
    }

    boolean hasTextIgnoringCase(int index, String text) {
        boolean matches = getLength(index) == text.length();
        for (int i = 0; matches && i < text.length(); i++) {
            matches = Character.toLowerCase(characters[offsets[index] + i]) == Character.toLowerCase(text.charAt(i));
        }
        return matches;
    }

    private static boolean isPadding(char character) {
        return character == ' ' || character == '\t' || character == '\u00a0';
    }
}
