package io.ruthven.csv;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;

/** One statement of a {@link ColumnMapping}. Its {@link Kind} says which of the three texts it uses; the others are empty. */
public record MappingRule(String header, Kind kind, String value, String meaning) {
    public enum Kind {
        /** The column {@code meaning} is under {@code header}. Without a header, the rule is a draft's placeholder. */
        READ,
        /** Like {@link #READ}, for the attribute {@code meaning}. Without a header, that is its name. */
        ATTRIBUTE,
        /** The column {@code meaning} has {@code value} in every row. */
        CONSTANT,
        /** No value under {@code header} changes a row's meaning. */
        IGNORE,
        /** {@code value} under {@code header} does not change a row's meaning. Values that no rule lists are refused. */
        ALLOW,
        /** A row with {@code value} under {@code header} is no input. */
        SKIP,
        /** Only a row with {@code value}, or with that of another such rule, under {@code header} is input. */
        SELECT,
        /** {@code header} holds the sides, and its {@code value} stands for {@code meaning}. */
        SIDE,
        /** {@code header} holds the actions, and its {@code value} stands for {@code meaning}. */
        ACTION,
        /** {@code value} is the zone of a time without an offset. */
        TIME_ZONE,
        /** {@code value} is the zone whose calendar gives the date of a time. The default is {@link #TIME_ZONE}. */
        DATE_ZONE,
        DATE_ORDER,
        DECIMAL_SEPARATOR,
        /** {@code value} is the line of the header. Whatever precedes it is a title. */
        HEADER_LINE;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Throws {@link IllegalArgumentException} for an invalid setting. */
    public MappingRule {
        switch (kind) {
            case TIME_ZONE, DATE_ZONE -> checkZone(value);
            case DATE_ORDER -> checkSyntax(value, "(?i)dmy|mdy", "dmy or mdy");
            case DECIMAL_SEPARATOR -> checkSyntax(value, "(?i)point|comma", "point or comma");
            case HEADER_LINE -> checkSyntax(value, "[1-9]\\d{0,3}", "a line number from 1 to 9999");
            case READ, ATTRIBUTE, CONSTANT -> checkSyntax(meaning, ".+", "the name of a column as the meaning");
            default -> {}
        }
    }

    public static MappingRule ofSetting(Kind kind, String value) {
        return new MappingRule("", kind, value, "");
    }

    /** Headers match without regard to letter case and punctuation, unless they have nothing else. */
    boolean matchesHeader(String name) {
        String normalized = CsvColumn.normalizeName(header);
        return header.equals(name) || (!normalized.isEmpty() && normalized.equals(CsvColumn.normalizeName(name)));
    }

    /** Returns whether this rule says where the column with one of {@code names} comes from. */
    public boolean suppliesColumn(List<String> names) {
        String columnName = switch (kind) {
            case READ, ATTRIBUTE -> header.isEmpty() ? "" : meaning;
            case CONSTANT -> meaning;
            case SIDE, ACTION -> kind.getLabel();
            default -> "";
        };
        return !columnName.isEmpty()
                && names.stream().map(CsvColumn::normalizeName).anyMatch(CsvColumn.normalizeName(columnName)::equals);
    }

    boolean isTranslation() {
        return kind == Kind.SIDE || kind == Kind.ACTION;
    }

    /** Returns the equivalent option of a rule that supplies a column. */
    String formatOption() {
        return kind == Kind.CONSTANT
                ? "--value " + meaning + "=" + value
                : "--column " + getColumnName() + "=" + header;
    }

    String getColumnName() {
        return isTranslation() ? kind.getLabel() : meaning;
    }

    private static void checkZone(String value) {
        try {
            ZoneId unused = ZoneId.of(value);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "expected a time zone such as America/New_York or UTC, not " + CsvField.quoteValue(value), e);
        }
    }

    private static void checkSyntax(String value, String syntax, String expected) {
        if (!value.matches(syntax)) {
            throw new IllegalArgumentException("expected " + expected + ", not " + CsvField.quoteValue(value));
        }
    }
}
