package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The attributes of one account or instrument, in ascending order of the indexes of their names. */
public record Attributes(List<Entry> entries) {
    public static final Attributes NONE = new Attributes(List.of());

    /** The limit for accounts, and separately for instruments. */
    public static final int MAX_NAME_COUNT = 16;

    public static final int MAX_VALUE_BYTES = 64;

    /** A name is also that of a column in CSV, Parquet and SQL, where it needs no quotes. */
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-z][a-z0-9_]{0,47}");

    /** The other columns of the files that have attributes. */
    private static final Set<String> RESERVED_NAMES = Set.of(
            "account_id",
            "account_name",
            "name",
            "desk",
            "instrument_id",
            "symbol",
            "currency",
            "multiplier",
            "price_scale",
            "quantity_scale",
            "quantity",
            "cash",
            "mark",
            "profit",
            "market_value",
            "position");

    /** An empty {@code value} occurs only in a change, where it removes the attribute. */
    public record Entry(int nameIndex, String value) {
        public Entry {
            Fields.checkRange("attribute name index", nameIndex, 0, MAX_NAME_COUNT - 1);
            checkValue("attribute value", value);
        }
    }

    public Attributes {
        entries = List.copyOf(entries);
        for (int index = 1; index < entries.size(); index++) {
            if (entries.get(index).nameIndex() <= entries.get(index - 1).nameIndex()) {
                throw new InvalidCommandException(
                        "attribute name index " + entries.get(index).nameIndex() + " is repeated or unsorted");
            }
        }
    }

    /** Maps a header such as "Legal Entity" to the name legal_entity. */
    public static String normalizeName(String text) {
        return text.strip().toLowerCase(Locale.ROOT).replaceAll("[ -]+", "_");
    }

    /** Throws {@link InvalidCommandException} unless an attribute may have {@code name}. */
    public static void checkName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new InvalidCommandException("attribute name \"" + name
                    + "\" must have up to 48 lowercase letters, digits and underscores, and start with a letter");
        }
        if (RESERVED_NAMES.contains(name)) {
            throw new InvalidCommandException("attribute name \"" + name + "\" is that of a built-in column");
        }
    }

    /** Throws an {@link InvalidCommandException} that names {@code field}, unless an attribute may have {@code value}. */
    public static void checkValue(String field, String value) {
        Fields.checkText(field, value, 0, MAX_VALUE_BYTES);
        if (value.indexOf(0) >= 0) {
            throw new InvalidCommandException(field + " must not contain the character U+0000");
        }
    }

    /** Returns the value of the name with {@code nameIndex}, which is empty if there is none. */
    public String getValue(int nameIndex) {
        for (Entry entry : entries) {
            if (entry.nameIndex() == nameIndex) {
                return entry.value();
            }
        }
        return "";
    }

    /** Returns these attributes with those that {@code changes} names replaced or removed. */
    public Attributes withChanges(Attributes changes) {
        if (entries.isEmpty()
                && changes.entries.stream().noneMatch(entry -> entry.value().isEmpty())) {
            return changes;
        }
        Map<Integer, Entry> merged = new TreeMap<>();
        entries.forEach(entry -> merged.put(entry.nameIndex(), entry));
        changes.entries.forEach(entry -> merged.put(entry.nameIndex(), entry));
        return new Attributes(merged.values().stream()
                .filter(entry -> !entry.value().isEmpty())
                .toList());
    }

    public void encode(ByteWriter writer) {
        writer.writeList(
                entries, (entry, output) -> output.writeByte(entry.nameIndex()).writeString(entry.value()));
    }

    public static Attributes decode(ByteReader reader) {
        return Fields.decodeChecked(() ->
                new Attributes(reader.readList(input -> new Entry(input.readUnsignedByte(), input.readString()))));
    }
}
