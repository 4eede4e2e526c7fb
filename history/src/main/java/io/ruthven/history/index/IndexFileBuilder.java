package io.ruthven.history.index;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Rebuilds index files from their history segments. Threads may rebuild different files at once. */
final class IndexFileBuilder {
    private final DataDirectory directory;
    private final KeyScanner scanner;
    private final int memtableSlotCount;

    private final Queue<Memtable> spares = new ConcurrentLinkedQueue<>();

    IndexFileBuilder(DataDirectory directory, KeyScanner scanner, int memtableSlotCount) {
        this.directory = directory;
        this.scanner = scanner;
        this.memtableSlotCount = memtableSlotCount;
    }

    void buildFile(IndexedSegment segment) {
        String scratchName =
                DataDirectory.SCRATCH + "/" + segment.indexFileName().replace("/", "-rebuild-");
        Memtable spare = spares.poll();
        Memtable memtable = spare != null ? spare : new Memtable(memtableSlotCount);
        try (IndexFileWriter writer = new IndexFileWriter(directory, scratchName, IoPacer.UNPACED, 0)) {
            scanner.scanKeys(segment.history().name(), (block, hashes, tradeDates, keyCount) -> {
                Prefetch.keepLoads(memtable.prefetch(hashes, keyCount));
                for (int i = 0; i < keyCount; i++) {
                    if (!memtable.hasCapacity(block)) {
                        flushMemtable(memtable, writer);
                    }
                    memtable.addEntry(hashes[i], block, tradeDates[i]);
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
