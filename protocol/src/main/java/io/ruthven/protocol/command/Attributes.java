package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The attributes of one account or instrument, in ascending order of the indexes of their names. */
public record Attributes(List<Entry> entries) {
    public static final Attributes NONE = new Attributes(List.of());

    /** The limit for accounts, and separately for instruments. */
    public static final int MAX_NAME_COUNT = 16;

    public static final int MAX_VALUE_BYTES = 64;

    /** An empty {@code value} occurs only in a change, where it removes the attribute. */
    public record Entry(int nameIndex, String value) {
        public Entry {
            Fields.checkRange("attribute name index", nameIndex, 0, MAX_NAME_COUNT - 1);
            Fields.checkText("attribute value", value, 0, MAX_VALUE_BYTES);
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

    /** Returns these attributes with those that {@code changes} names replaced or removed. */
    public Attributes withChanges(Attributes changes) {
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
