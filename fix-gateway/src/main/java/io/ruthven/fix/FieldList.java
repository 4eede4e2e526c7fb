package io.ruthven.fix;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import quickfix.FieldConvertError;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * An index over the text of a message. Scanning the text again is cheaper than reading the session's parsed fields,
 * which are many small objects in another core's cache. Getters read a tag's first occurrence. Every method throws
 * {@link UnbookableReportException} for invalid input.
 */
final class FieldList {
    private static final char DELIMITER = '\001';
    private static final int TYPICAL_FIELD_COUNT = 40;
    private static final int DATE_LENGTH = 8;

    private record Field(int tag, int valueStart, int valueEnd) {}

    private final String message;
    private final List<Field> fields;

    private FieldList(String message, List<Field> fields) {
        this.message = message;
        this.fields = fields;
    }

    static FieldList parse(String message) {
        List<Field> fields = new ArrayList<>(TYPICAL_FIELD_COUNT);
        int offset = 0;
        try {
            for (int dataLength = 0; offset < message.length(); ) {
                int valueStart = message.indexOf('=', offset) + 1;
                int tag = Integer.parseInt(message, offset, valueStart - 1, 10);
                int valueEnd = message.indexOf(DELIMITER, valueStart + dataLength);
                Objects.checkFromToIndex(valueStart, valueEnd, message.length());
                fields.add(new Field(tag, valueStart, valueEnd));
                dataLength = isDataLength(tag) ? Integer.parseInt(message, valueStart, valueEnd, 10) : 0;
                offset = valueEnd + 1;
            }
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new UnbookableReportException("the field at offset " + offset + " is not valid FIX");
        }
        return new FieldList(message, fields);
    }

    /** Returns the value of {@code tag}, or an empty string if it is absent. */
    String findText(int tag) {
        for (Field field : fields) {
            if (field.tag() == tag) {
                return message.substring(field.valueStart(), field.valueEnd());
            }
        }
        return "";
    }

    boolean hasTag(int tag) {
        return !findText(tag).isEmpty();
    }

    String getText(int tag) {
        String text = findText(tag);
        if (text.isEmpty()) {
            throw new UnbookableReportException("tag " + tag + " is missing");
        }
        return text;
    }

    BigDecimal getDecimal(int tag) {
        try {
            return new BigDecimal(getText(tag));
        } catch (NumberFormatException e) {
            throw createError(tag, "is not a decimal number");
        }
    }

    LocalDate getDate(int tag) {
        String text = getText(tag);
        try {
            int digits = text.length() == DATE_LENGTH ? Integer.parseInt(text) : 0;
            return LocalDate.of(digits / 10_000, digits / 100 % 100, digits % 100);
        } catch (NumberFormatException | DateTimeException e) {
            throw createError(tag, "is not a date in the form YYYYMMDD");
        }
    }

    Instant getTimestamp(int tag) {
        try {
            return UtcTimestampConverter.convertToLocalDateTime(getText(tag)).toInstant(ZoneOffset.UTC);
        } catch (FieldConvertError | DateTimeException e) {
            throw createError(tag, "is not a UTC timestamp");
        }
    }

    /** Returns the entries of a repeating group, each of which starts with {@code delimiterTag}. */
    List<FieldList> getGroup(int countTag, int delimiterTag) {
        List<FieldList> entries = new ArrayList<>();
        for (Field field : fields) {
            if (field.tag() == delimiterTag) {
                entries.add(new FieldList(message, new ArrayList<>()));
            }
            if (!entries.isEmpty()) {
                entries.get(entries.size() - 1).fields.add(field);
            }
        }
        if (getDecimal(countTag).compareTo(BigDecimal.valueOf(entries.size())) != 0) {
            throw createError(countTag, "differs from the " + entries.size() + " occurrences of tag " + delimiterTag);
        }
        return entries;
    }

    UnbookableReportException createError(int tag, String problem) {
        return new UnbookableReportException("tag " + tag + " value \"" + findText(tag) + "\" " + problem);
    }

    /** Returns whether {@code tag} gives the length of the next field, whose value may contain the delimiter. */
    private static boolean isDataLength(int tag) {
        return switch (tag) {
            case 90, 93, 95, 212, 348, 350, 352, 354, 356, 358, 360, 362, 364, 445, 618, 621 -> true;
            default -> false;
        };
    }
}
