package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.index.ColumnReader.BlockSource;
import io.ruthven.history.index.IndexFileReader.FileRun;
import io.ruthven.history.index.StoredRun.EntryRange;
import io.ruthven.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the packed table from index files, as independent partitions of the fingerprint range. Thread-safe. */
final class TableLoader {
    /** A power of two. A partition spends three quarters of its time waiting for reads and page faults. */
    private static final int MAX_PARTITION_COUNT = 16;

    private static final int MAX_BLOCKS_PER_READ = 64;

    /** The read buffer of a partition, 32 MiB, which all runs share. */
    private static final int MAX_BUFFER_BLOCKS = 8192;

    private final DataDirectory directory;
    private final int chunkBytes;
    private final List<FileRun> runs;
    private final PointerMap pointerMap;
    private final Layout layout;
    private final List<int[]> pointersByRun;

    TableLoader(DataDirectory directory, IndexSettings settings, List<FileRun> runs, int firstOpenDate) {
        this.runs = runs;
        List<Run> newRuns = runs.stream().map(FileRun::run).toList();
        this.directory = directory;
        this.chunkBytes = settings.chunkBytes();
        this.pointerMap = PointerMap.EMPTY.addRuns(newRuns, firstOpenDate, settings.maxBlockPointerCount());
        this.layout = pointerMap.chooseLayout();
        this.pointersByRun = newRuns.stream().map(pointerMap::translateBlocks).toList();
    }

    int getPartitionCount() {
        long sliceCount = layout.getBucketCount() / layout.getBucketsPerSlice(chunkBytes);
        return pointerMap.isEmpty() ? 0 : (int) Math.min(MAX_PARTITION_COUNT, sliceCount);
    }

    ChunkBuilder openPartition(int partitionIndex) {
        long bucketCount = layout.getBucketCount() / getPartitionCount();
        long endBucket = (partitionIndex + 1) * bucketCount;
        Slice firstSlice = new Slice(layout, chunkBytes, endBucket - bucketCount);
        List<RunCursor> cursors = openCursors(firstSlice.getFirstFingerprint(), endBucket << layout.getRemainderBits());
        return new ChunkBuilder(pointerMap, cursors, List.of(), firstSlice, endBucket);
    }

    private List<RunCursor> openCursors(long firstFingerprint, long endFingerprint) {
        int columnCount = runs.size()
                + (int) IntStream.range(0, runs.size())
                        .filter(this::needsBlockFields)
                        .count();
        int maxBlockCount = runs.stream()
                .mapToInt(run -> run.run().stored().getFingerprints().getBlockCount())
                .max()
                .orElseThrow();
        int blocksPerRead =
                Math.max(1, Math.min(Math.min(MAX_BLOCKS_PER_READ, maxBlockCount), MAX_BUFFER_BLOCKS / columnCount));
        // One large array, because a garbage collection would copy small ones.
        byte[] array = new byte[columnCount * blocksPerRead * BLOCK_BYTES];
        Iterator<ColumnReader.Buffer> buffers = IntStream.range(0, columnCount)
                .mapToObj(index -> new ColumnReader.Buffer(array, index * blocksPerRead * BLOCK_BYTES, blocksPerRead))
                .iterator();
        List<RunCursor> cursors = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            StoredRun stored = runs.get(i).run().stored();
            EntryRange range = stored.findEntries(firstFingerprint, endFingerprint);
            BlockSource file =
                    IndexFileReader.createBlockSource(directory, runs.get(i).fileName());
            Function<Column, ColumnReader> opener =
                    column -> new ColumnReader(file, column, range.firstIndex(), range.endIndex(), buffers.next());
            EntryDecoder decoder = new EntryDecoder(
                    range,
                    opener.apply(stored.getFingerprints()),
                    needsBlockFields(i) ? opener.apply(stored.getBlockFields()) : null);
            cursors.add(new RunCursor(pointersByRun.get(i), decoder.entries, 0, decoder::decodeEntries));
        }
        return cursors;
    }

    /** Returns false if one pointer stands for several blocks, which saves a third of the bytes to read. */
    private boolean needsBlockFields(int runIndex) {
        return pointersByRun.get(runIndex).length == runs.get(runIndex).run().maxDates().length;
    }

    /** Joins the columns of a run into {@link Entries}. Without block fields, each entry names the first block. */
    private static final class EntryDecoder {
        /** The arrays of all runs together should fit the L2 cache. */
        final long[] entries = new long[128];

        private final ColumnReader fingerprints;
        private final @Nullable ColumnReader blockFields;
        private long lastFingerprint;
        private int remainingCount;

        EntryDecoder(EntryRange range, ColumnReader fingerprints, @Nullable ColumnReader blockFields) {
            this.fingerprints = fingerprints;
            this.blockFields = blockFields;
            this.lastFingerprint = range.firstFingerprint();
            this.remainingCount = range.endIndex() - range.firstIndex();
        }

        /** Returns the number of entries that it has stored in {@link #entries}. */
        int decodeEntries() {
            int count = Math.min(remainingCount, entries.length);
            for (int i = 0; i < count; i++) {
                lastFingerprint = fingerprints.readAscendingValue(lastFingerprint);
                entries[i] =
                        (lastFingerprint << Entries.BLOCK_BITS) | (blockFields == null ? 1 : blockFields.readValue());
            }
            remainingCount -= count;
            return count;
        }
    }
}
