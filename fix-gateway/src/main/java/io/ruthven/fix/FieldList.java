package io.ruthven.fix;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import quickfix.FieldConvertError;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * An index over the text of a message. Every method throws
 * {@link UnbookableReportException} for invalid input.
 */
final class FieldList {
    /** Contra firm, contra clearing firm, underlying contra firm and contra trader. */
    private static final Set<String> CONTRA_ROLES = Set.of("17", "18", "20", "37");

    private static final int TAG_FILTER_BITS = 512;
    private static final int TYPICAL_FIELD_COUNT = 40;
    private static final int DATE_LENGTH = 8;

    private record Field(int tag, int valueStart, int valueEnd) {}

    private final String message;
    private final List<Field> fields = new ArrayList<>(TYPICAL_FIELD_COUNT);

    /** Spares the scan for an absent tag, which most of the tags that the mapper reads are. */
    private final BitSet tagFilter = new BitSet(TAG_FILTER_BITS);

    /** The bits of {@link #tagFilter} that several fields have set. */
    private final BitSet repeatFilter = new BitSet(TAG_FILTER_BITS);

    private FieldList(String message) {
        this.message = message;
    }

    static FieldList parse(String message) {
        FieldList list = new FieldList(message);
        FieldCursor cursor = new FieldCursor(message);
        while (cursor.nextField()) {
            list.addField(new Field(cursor.tag, cursor.valueStart, cursor.valueEnd));
        }
        if (cursor.fieldStart < message.length()) {
            throw new UnbookableReportException("the field at offset " + cursor.fieldStart + " is not valid FIX");
        }
        return list;
    }

    /** Returns the first value of {@code tag}, or an empty string if it is absent. */
    String findText(int tag) {
        if (!tagFilter.get(tag % TAG_FILTER_BITS)) {
            return "";
        }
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

    /** Returns the distinct values of {@code tag}, of which there is at least one. */
    List<String> listTexts(int tag) {
        if (!mayRepeat(tag) || !hasTag(tag)) {
            return List.of(getText(tag));
        }
        return fields.stream()
                .filter(field -> field.tag() == tag)
                .map(field -> message.substring(field.valueStart(), field.valueEnd()))
                .distinct()
                .toList();
    }

    /** Returns whether every entry of the Parties group with {@code partyId} has a role on the other side of the trade. */
    boolean isContraParty(String partyId) {
        int ownEntryCount = 0;
        boolean isInEntry = false;
        for (var field : fields) {
            String value = message.substring(field.valueStart(), field.valueEnd());
            if (field.tag() == Tags.PARTY_ID) {
                isInEntry = value.equals(partyId);
                ownEntryCount += isInEntry ? 1 : 0;
            } else if (isInEntry && field.tag() == Tags.PARTY_ROLE && CONTRA_ROLES.contains(value)) {
                ownEntryCount--;
            }
        }
        return ownEntryCount <= 0;
    }

    /** Refuses a tag with several values, which FIX allows only in the entries of a repeating group. */
    String getText(int tag) {
        String text = findText(tag);
        if (text.isEmpty()) {
            throw new UnbookableReportException("tag " + tag + " is missing");
        }
        if (mayRepeat(tag) && listTexts(tag).size() > 1) {
            throw new UnbookableReportException("tag " + tag + " has the values " + listTexts(tag));
        }
        return text;
    }

    BigDecimal getDecimal(int tag) {
        String text = getText(tag);
        if (text.indexOf('E') >= 0 || text.indexOf('e') >= 0) {
            throw createError(tag, "is not a decimal number");
        }
        try {
            return new BigDecimal(text);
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
                entries.add(new FieldList(message));
            }
            if (!entries.isEmpty()) {
                entries.get(entries.size() - 1).addField(field);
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

    private boolean mayRepeat(int tag) {
        return repeatFilter.get(tag % TAG_FILTER_BITS);
    }

    private void addField(Field field) {
        fields.add(field);
        int bitIndex = field.tag() % TAG_FILTER_BITS;
        (tagFilter.get(bitIndex) ? repeatFilter : tagFilter).set(bitIndex);
    }
}
