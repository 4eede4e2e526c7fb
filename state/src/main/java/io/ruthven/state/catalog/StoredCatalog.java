package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Entries that checkpoints have moved out of memory, such as cuts or marks names. The contents of an instance never
 * change, and any thread may read them. Its newest entries stay on the heap until the host attaches their file, so no
 * result depends on when that happens.
 */
public final class StoredCatalog implements CatalogTable {
    private static final CatalogTable NO_ENTRIES = firstKey -> Collections.emptyIterator();

    private record CutCount(long releaseVersion, long count) {}

    private final long position;
    private final long recordCount;
    private volatile CatalogTable table;
    private volatile CutCount cachedCutCount = new CutCount(-1, 0);

    StoredCatalog() {
        this(0, 0, NO_ENTRIES);
    }

    private StoredCatalog(long position, long recordCount, CatalogTable table) {
        this.position = position;
        this.recordCount = recordCount;
        this.table = table;
    }

    /** Returns the position of the checkpoint that created this catalog, which names its file; 0 if it has no file. */
    public long getPosition() {
        return position;
    }

    /** Reads from {@code file} from now on. A restored state needs this call before it applies commands; a replay does not. */
    public void attachFile(CatalogTable file) {
        table = file;
    }

    @Override
    public Iterator<CatalogEntry> scanFrom(byte[] firstKey) {
        return table.scanFrom(firstKey);
    }

    /** Returns how many cuts, releases and marks versions have been moved here. */
    long getRecordCount() {
        return recordCount;
    }

    /** Returns the result of {@code counter}, which is cached until {@code releaseVersion} changes. */
    long getRetainedCutCount(long releaseVersion, LongSupplier counter) {
        CutCount result = cachedCutCount;
        if (result.releaseVersion() != releaseVersion) {
            result = new CutCount(releaseVersion, counter.getAsLong());
            cachedCutCount = result;
        }
        return result.count();
    }

    Optional<ByteReader> findValue(byte[] key) {
        return streamFrom(key)
                .findFirst()
                .filter(entry -> Arrays.equals(entry.key(), key))
                .map(entry -> new ByteReader(entry.value()));
    }

    /** Returns the values from {@code firstKey} to the end of its {@link KeySpace}, lazily. */
    Stream<ByteReader> streamValues(byte[] firstKey) {
        return streamFrom(firstKey)
                .takeWhile(entry -> entry.key()[0] == firstKey[0])
                .map(entry -> new ByteReader(entry.value()));
    }

    /** Returns a catalog in which {@code entries} replace those with equal keys. The first reader consumes the stream. */
    StoredCatalog withEntries(long checkpointPosition, int addedRecordCount, Stream<CatalogEntry> entries) {
        return createOverlay(checkpointPosition, recordCount + addedRecordCount, entries, this);
    }

    static StoredCatalog createOverlay(
            long position, long recordCount, Stream<CatalogEntry> entries, CatalogTable base) {
        return new StoredCatalog(position, recordCount, new Overlay(entries, base));
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(position).writeVarLong(recordCount);
    }

    static StoredCatalog decode(ByteReader reader) {
        return new StoredCatalog(reader.readVarLong(), reader.readVarLong(), NO_ENTRIES);
    }

    /** Encodes and sorts its entries on first use, which is normally on the thread that writes the file. */
    private static final class Overlay implements CatalogTable {
        private final Stream<CatalogEntry> source;
        private final CatalogTable base;
        private @Nullable List<CatalogEntry> sortedEntries;

        Overlay(Stream<CatalogEntry> source, CatalogTable base) {
            this.source = source;
            this.base = base;
        }

        @Override
        public Iterator<CatalogEntry> scanFrom(byte[] firstKey) {
            List<CatalogEntry> entries = getSortedEntries();
            return new MergingIterator<>(
                    entries.listIterator(CatalogEntry.findCeilingIndex(entries, firstKey)),
                    base.scanFrom(firstKey),
                    CatalogEntry.KEY_ORDER);
        }

        private synchronized List<CatalogEntry> getSortedEntries() {
            if (sortedEntries == null) {
                sortedEntries = source.sorted(CatalogEntry.KEY_ORDER).toList();
            }
            return sortedEntries;
        }
    }
}
