package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.rows.collection.PackedMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attribute names, and the values that a voter holds. An ID without attributes has no entry. Immutable. */
public final class AttributeTables {
    private static final PackedMap<Entry> NO_ENTRIES = new PackedMap<>(Entry::encode, Entry::decode);

    public static final AttributeTables EMPTY = new AttributeTables(List.of(), NO_ENTRIES, NO_ENTRIES);

    record Entry(int id, Attributes attributes) {
        void encode(ByteWriter writer) {
            attributes.encode(writer.writeVarLong(id));
        }

        static Entry decode(ByteReader reader) {
            return new Entry(reader.readVarInt(Integer.MAX_VALUE), Attributes.decode(reader));
        }
    }

    private final List<AttributeName> names;
    private final PackedMap<Entry> accounts;
    private final PackedMap<Entry> instruments;

    private AttributeTables(List<AttributeName> names, PackedMap<Entry> accounts, PackedMap<Entry> instruments) {
        this.names = names;
        this.accounts = accounts;
        this.instruments = instruments;
    }

    /** Returns the names in the order of a cut. */
    public List<AttributeName> getNames() {
        return names;
    }

    public @Nullable AttributeName findName(String name) {
        return names.stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public int countNames(AttributeOwner owner) {
        return (int) names.stream().filter(entry -> entry.kind() == owner).count();
    }

    /** Gives a new {@code name} the next index of {@code owner}. */
    public AttributeTables withName(AttributeOwner owner, String name) {
        List<AttributeName> extended = Stream.concat(
                        names.stream(), Stream.of(new AttributeName(owner, countNames(owner), name)))
                .sorted(Comparator.comparing(AttributeName::kind))
                .toList();
        return new AttributeTables(extended, accounts, instruments);
    }

    public Attributes getAttributes(AttributeOwner owner, int id) {
        ByteReader entry = getEntries(owner).findEncoding(id);
        return entry == null ? Attributes.NONE : Entry.decode(entry).attributes();
    }

    /** Replaces all attributes of one account or instrument. */
    public AttributeTables withAttributes(AttributeOwner owner, int id, Attributes attributes) {
        PackedMap<Entry> entries = attributes.entries().isEmpty()
                ? getEntries(owner).remove(id)
                : getEntries(owner).put(id, new Entry(id, attributes));
        return owner == AttributeOwner.ACCOUNT
                ? new AttributeTables(names, entries, instruments)
                : new AttributeTables(names, accounts, entries);
    }

    /** Keeps the names of the accounts' attributes, but not their values. */
    public AttributeTables withoutAccounts() {
        return new AttributeTables(names, NO_ENTRIES, instruments);
    }

    PackedMap<Entry> getEntries(AttributeOwner owner) {
        return owner == AttributeOwner.ACCOUNT ? accounts : instruments;
    }

    public void encode(ByteWriter writer) {
        writer.writeList(names, AttributeName::encode);
        accounts.writeValues(writer);
        instruments.writeValues(writer);
    }

    public static AttributeTables decode(ByteReader reader) {
        return new AttributeTables(
                List.copyOf(reader.readList(AttributeName::decode)),
                NO_ENTRIES.readValues(reader, Entry::id),
                NO_ENTRIES.readValues(reader, Entry::id));
    }
}
