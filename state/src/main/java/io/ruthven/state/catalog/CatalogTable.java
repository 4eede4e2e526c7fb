package io.ruthven.state.catalog;

import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** An immutable table with distinct keys. Thread-safe. */
@FunctionalInterface
public interface CatalogTable {
    /** Returns the entries from {@code firstKey} on, in key order. This call and the iterator may block for the disk. */
    Iterator<CatalogEntry> scanFrom(byte[] firstKey);

    default Stream<CatalogEntry> streamFrom(byte[] firstKey) {
        return StreamSupport.stream(
                Spliterators.spliteratorUnknownSize(scanFrom(firstKey), Spliterator.ORDERED), false);
    }
}
