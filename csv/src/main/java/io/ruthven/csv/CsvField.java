package io.ruthven.csv;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/** One column's value in the current row of a {@link CsvInput}. Every getter refuses an empty value. */
public final class CsvField {
    private static final int MAX_QUOTED_LENGTH = 80;
    private static final int MAX_FAST_INT_DIGITS = 9;

    /** Also accepts the offsets +0100 and +01, which strftime and PostgreSQL write. */
    private static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private final CsvInput input;
    private final int index;
    private final String name;
    private final String normalizedName;
    private final NumberParser numberParser;
    private final DateParser dateParser;

    CsvField(CsvInput input, int index, String name, NumberParser numberParser, DateParser dateParser) {
        this.input = input;
        this.index = index;
        this.name = name;
        this.normalizedName = CsvColumn.normalizeName(name);
        this.numberParser = numberParser;
        this.dateParser = dateParser;
    }

    /** Returns whether the file has this column. */
    public boolean isPresent() {
        return index != Header.ABSENT;
    }

    /** Returns the header's name for this column, in lower case and without spaces or punctuation. */
    public String getNormalizedName() {
        return normalizedName;
    }

    /** Returns the index in {@link CsvInput#getColumnNames} of a column that is present. */
    public int getIndex() {
        return index;
    }

    public boolean isEmpty() {
        return input.getRow().getLength(index) == 0;
    }

    /** Returns the trimmed text in Unicode normalization form C, with no-break spaces as spaces. Refuses control characters and invalid UTF-8. */
    public String getText() {
        String text = getNonEmptyRow().getString(index);
        boolean ascii = true;
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            if (character < ' ' || character > '~') {
                if (character == '\ufffd') {
                    throw createError("the text is not valid UTF-8; save the file as CSV UTF-8");
                }
                if (Character.isISOControl(character)) {
                    throw createError("the text contains a line break or another control character");
                }
                ascii = false;
            }
        }
        return ascii ? text : Normalizer.normalize(text.replace('\u00a0', ' '), Normalizer.Form.NFC);
    }

    public BigDecimal getDecimal() {
        RowBuffer row = getNonEmptyRow();
        try {
            return numberParser.parseNumber(row.getCharacters(), row.getOffset(index), row.getLength(index));
        } catch (IllegalArgumentException e) {
            throw createError(e);
        }
    }

    public int getInt(int minimum, int maximum) {
        int digits = parseDigits();
        if (digits >= 0 && digits >= minimum && digits <= maximum) {
            return digits;
        }
        BigDecimal value = getDecimal();
        if (value.stripTrailingZeros().scale() > 0
                || value.compareTo(BigDecimal.valueOf(minimum)) < 0
                || value.compareTo(BigDecimal.valueOf(maximum)) > 0) {
            throw createError("expected an integer from " + minimum + " to " + maximum);
        }
        return value.intValue();
    }

    /** Returns whether the value is spelled as a number, under either decimal separator. */
    public boolean isNumber() {
        return parseDigits() >= 0 || NumberParser.isNumber(input.getRow().getString(index));
    }

    public LocalDate getDate() {
        RowBuffer row = getNonEmptyRow();
        try {
            return dateParser.parseDate(row.getCharacters(), row.getOffset(index), row.getLength(index));
        } catch (IllegalArgumentException e) {
            throw createError(e);
        }
    }

    /** Returns an ISO 8601 time. It must have a UTC offset, because a local time is ambiguous. */
    public Instant getInstant() {
        try {
            return OffsetDateTime.parse(getText().replace(' ', 'T'), TIME_FORMAT)
                    .toInstant();
        } catch (DateTimeParseException e) {
            throw createError("expected a time with a UTC offset, such as 2024-01-31T14:30:00.25Z");
        }
    }

    /** Looks the value up without regard to letter case; the keys of {@code choices} are in lower case. */
    public <T> T getChoice(Map<String, T> choices) {
        T choice = choices.get(getText().toLowerCase(Locale.ROOT));
        if (choice == null) {
            throw createError("expected one of: " + String.join(", ", new TreeSet<>(choices.keySet())));
        }
        return choice;
    }

    /** Creates an error that names the file, the line, this field and its value. */
    public CsvException createError(String problem) {
        return new CsvException(input.getFileName() + ", line " + input.getLineNumber() + ", field " + name + ", value "
                + quoteValue(input.getRow().getString(index)) + ": " + problem);
    }

    /** Like {@link #createError(String)}, with the message of a failed validation. */
    public CsvException createError(RuntimeException cause) {
        return createError(String.valueOf(cause.getMessage()));
    }

    long getLineNumber() {
        return input.getLineNumber();
    }

    /** Quotes a value for a message: truncated, and with control characters escaped so that a terminal shows them. */
    static String quoteValue(String value) {
        StringBuilder quoted = new StringBuilder("'");
        value.codePoints()
                .limit(MAX_QUOTED_LENGTH)
                .forEach(codePoint -> quoted.append(
                        Character.isISOControl(codePoint)
                                ? String.format("\\x%02x", codePoint)
                                : Character.toString(codePoint)));
        return quoted.append(value.length() > MAX_QUOTED_LENGTH ? "...'" : "'").toString();
    }

    /** Returns the value if it consists of up to nine ASCII digits, else -1. */
    private int parseDigits() {
        RowBuffer row = getNonEmptyRow();
        int length = row.getLength(index);
        if (length > MAX_FAST_INT_DIGITS) {
            return -1;
        }
        char[] characters = row.getCharacters();
        int value = 0;
        for (int i = row.getOffset(index), end = i + length; i < end; i++) {
            if (characters[i] < '0' || characters[i] > '9') {
                return -1;
            }
            value = value * 10 + characters[i] - '0';
        }
        return value;
    }

    private RowBuffer getNonEmptyRow() {
        if (isEmpty()) {
            throw createError(
                    isPresent() ? "a value is required" : "this row needs the column, which the header lacks");
        }
        return input.getRow();
    }
}
