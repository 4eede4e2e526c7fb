package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One entry of a {@link CatalogTable}. */
public record CatalogEntry(byte[] key, byte[] value) {
    public static final Comparator<CatalogEntry> KEY_ORDER =
            Comparator.comparing(CatalogEntry::key, Arrays::compareUnsigned);

    /** Returns the index of the first of {@code sortedEntries} whose key is at least {@code key}, or their count. */
    public static int findCeilingIndex(List<CatalogEntry> sortedEntries, byte[] key) {
        int index = Collections.binarySearch(sortedEntries, new CatalogEntry(key, key), KEY_ORDER);
        return index >= 0 ? index : -index - 1;
    }

    public void encode(ByteWriter writer) {
        writer.writeBytes(key).writeBytes(value);
    }

    public static CatalogEntry decode(ByteReader reader) {
        return new CatalogEntry(reader.readBytes(), reader.readBytes());
    }
}
