package io.ruthven.history.index;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Rebuilds index files from their history segments. Threads may rebuild different files at once. */
final class IndexFileBuilder {
    private final DataDirectory directory;
    private final KeyScanner scanner;
    private final int memtableSlotCount;
    private final int maxSeriesPerSegment;
    private final Queue<Memtable> spares = new ConcurrentLinkedQueue<>();

    /** The {@code segmentCount} segments of the history share the index's limit on counter series. */
    IndexFileBuilder(DataDirectory directory, KeyScanner scanner, int memtableSlotCount, int segmentCount) {
        this.directory = directory;
        this.scanner = scanner;
        this.memtableSlotCount = memtableSlotCount;
        this.maxSeriesPerSegment = CounterTable.getMaxSeriesCount(memtableSlotCount) / Math.max(1, segmentCount);
    }

    void buildFile(IndexedSegment segment) {
        String scratchName =
                DataDirectory.SCRATCH + "/" + segment.indexFileName().replace("/", "-rebuild-");
        Memtable spare = spares.poll();
        Memtable memtable = spare != null ? spare : new Memtable(memtableSlotCount);
        CounterTable counters = new CounterTable(maxSeriesPerSegment);
        // The store into this array keeps the compiler from removing the prefetching loads.
        long[] prefetchSink = {0};
        try (IndexFileWriter writer = new IndexFileWriter(directory, scratchName, IoPacer.UNPACED, 0)) {
            scanner.scanKeys(segment.history().name(), (block, hashes, tradeDates, keyCount) -> {
                prefetchSink[0] = memtable.prefetch(hashes, keyCount);
                for (int i = 0; i < keyCount; i++) {
                    if (!memtable.hasCapacity(block)) {
                        flushMemtable(memtable, writer);
                    }
                    counters.addKey(hashes[i], block, tradeDates[i], memtable);
                }
            });
            flushMemtable(memtable, writer);
            writer.seal(segment.indexFileName(), segment.history().checksum());
        }
        spares.add(memtable);
    }

    private static void flushMemtable(Memtable memtable, IndexFileWriter writer) {
        if (!memtable.isEmpty()) {
            writer.writeRun(memtable);
            memtable.clear();
        }
    }
}
