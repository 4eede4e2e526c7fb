package io.ruthven.fix;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import quickfix.FieldConvertError;
import quickfix.StringField;
import quickfix.field.converter.UtcTimestampConverter;

/** Fields in wire order. Getters read a tag's first occurrence and throw {@link UnbookableReportException}. */
record FieldList(List<StringField> fields) {
    /** Returns the value of {@code tag}, or an empty string if it is absent. */
    String findText(int tag) {
        for (StringField field : fields) {
            if (field.getTag() == tag) {
                return field.getValue();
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
        try {
            return LocalDate.parse(getText(tag), DateTimeFormatter.BASIC_ISO_DATE);
        } catch (DateTimeException e) {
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
        for (StringField field : fields) {
            if (field.getTag() == delimiterTag) {
                entries.add(new FieldList(new ArrayList<>()));
            }
            if (!entries.isEmpty()) {
                entries.get(entries.size() - 1).fields().add(field);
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
}
