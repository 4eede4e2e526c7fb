package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.index.FingerprintIndex;
import io.ruthven.history.index.IndexFileReader;
import io.ruthven.history.index.IndexFileWriter;
import io.ruthven.history.index.Memtable;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Loads the index of sealed segments from their index files, and rebuilds those that are missing or corrupt. */
final class IndexLoader {
    private final DataDirectory directory;
    private final HistorySettings settings;
    private final ToLongFunction<HistoryRecord> keyHasher;
    private final List<Segment> segments = new ArrayList<>();
    private final List<Long> checksums = new ArrayList<>();

    IndexLoader(HistoryEnvironment environment, List<HistorySegment> sealed, ToLongFunction<HistoryRecord> keyHasher) {
        this.directory = environment.directory();
        this.settings = environment.settings();
        this.keyHasher = keyHasher;
        long firstBlock = 0;
        for (HistorySegment segment : sealed) {
            String name = SealedFileNames.formatName(SealedFileNames.HISTORY, segment.endPosition());
            try (SealedFile file = SealedFile.open(directory, name)) {
                long endBlock = firstBlock + file.getBlockCount();
                segments.add(new Segment(segment.startPosition(), segment.endPosition(), firstBlock, endBlock));
                checksums.add(file.getInfo().checksum());
                firstBlock = endBlock;
            }
        }
    }

    List<Segment> getSegments() {
        return segments;
    }

    void loadInto(FingerprintIndex index) {
        for (Segment segment : segments) {
            if (!directory.hasFile(segment.getIndexFileName())) {
                rebuildIndexFile(segment);
            }
        }
        Set<String> rebuiltNames = new HashSet<>();
        while (true) {
            try {
                readIndexFiles(index);
                return;
            } catch (CorruptFileException e) {
                if (!rebuiltNames.add(e.getFileName())) {
                    throw e;
                }
                rebuildIndexFile(segments.stream()
                        .filter(segment -> segment.getIndexFileName().equals(e.getFileName()))
                        .findFirst()
                        .orElseThrow(() -> e));
            }
        }
    }

    private void readIndexFiles(FingerprintIndex index) {
        List<IndexFileReader> readers = new ArrayList<>();
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            readers.add(
                    new IndexFileReader(directory, segment.getIndexFileName(), segment.firstBlock(), checksums.get(i)));
        }
        index.loadFiles(readers);
    }

    private void rebuildIndexFile(Segment segment) {
        String scratchName = SealedFileNames.SCRATCH + "/index-rebuild-" + segment.endPosition();
        try (SealedFile file = SealedFile.open(directory, segment.getFileName());
                IndexFileWriter writer = new IndexFileWriter(directory, scratchName, IoPacer.UNPACED, 0)) {
            Memtable memtable = new Memtable(settings.memtableSlotCount());
            BlockParser parser = new BlockParser();
            int batchSize = (int) Math.min(8L * RecordLog.BLOCKS_PER_STEP, file.getBlockCount());
            byte[] buffer = new byte[batchSize * BLOCK_BYTES];
            for (long block = 0; block < file.getBlockCount(); block++) {
                int indexInBatch = (int) (block % batchSize);
                if (indexInBatch == 0) {
                    int blockCount = (int) Math.min(batchSize, file.getBlockCount() - block);
                    file.getBlockReader().readBlocks(block, blockCount, buffer, 0);
                }
                indexBlock(parser.wrap(buffer, indexInBatch * BLOCK_BYTES), block, memtable, writer);
            }
            writer.writeRun(memtable);
            writer.seal(segment.getIndexFileName(), file.getInfo().checksum());
        }
    }

    private void indexBlock(BlockParser parser, long block, Memtable memtable, IndexFileWriter writer) {
        for (HistoryRecord record = parser.readNext(); record != null; record = parser.readNext()) {
            if (record.getKeyLength() > 0) {
                if (!memtable.hasCapacity(block)) {
                    writer.writeRun(memtable);
                    memtable.clear();
                }
                memtable.insert(keyHasher.applyAsLong(record), block, record.getTradeDate());
            }
        }
    }
}
