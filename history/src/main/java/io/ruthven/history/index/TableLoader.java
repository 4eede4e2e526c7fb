package io.ruthven.history.index;

import static io.ruthven.history.index.IndexFileWriter.WORDS_PER_BLOCK;

import io.ruthven.history.index.IndexFileReader.FileRun;
import io.ruthven.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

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
        List<Run> newRuns = runs.stream().map(FileRun::run).toList();
        this.directory = directory;
        this.chunkBytes = settings.chunkBytes();
        this.runs = runs;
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
        int blocksPerRead = Math.max(1, Math.min(MAX_BLOCKS_PER_READ, MAX_BUFFER_BLOCKS / runs.size()));
        int maxEntryCount = runs.stream()
                .mapToInt(run -> run.run().stored().getEntryCount())
                .max()
                .orElseThrow();
        int wordsPerRead = Math.min(blocksPerRead * WORDS_PER_BLOCK, maxEntryCount);
        // One large array, because a garbage collection would copy small ones.
        ReadBuffer buffer =
                new ReadBuffer(new IndexFileReader(directory), new long[runs.size() * wordsPerRead], wordsPerRead);
        List<RunCursor> cursors = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            Refiller refiller = new Refiller(runs.get(i), firstFingerprint, endFingerprint, buffer, i * wordsPerRead);
            cursors.add(new RunCursor(pointersByRun.get(i), buffer.words(), i * wordsPerRead, 0, refiller));
        }
        return cursors;
    }

    private record ReadBuffer(IndexFileReader reader, long[] words, int wordsPerRead) {}

    /** Reads the file blocks of one run that overlap a range of fingerprints. */
    private static final class Refiller implements IntSupplier {
        private final FileRun run;
        private final ReadBuffer buffer;
        private final int bufferIndex;
        private final int endEntryIndex;
        private int entryIndex;

        Refiller(FileRun run, long firstFingerprint, long endFingerprint, ReadBuffer buffer, int bufferIndex) {
            StoredRun stored = run.run().stored();
            this.run = run;
            this.buffer = buffer;
            this.bufferIndex = bufferIndex;
            entryIndex = stored.findFence(firstFingerprint) * WORDS_PER_BLOCK;
            endEntryIndex = Math.min(stored.getEntryCount(), (stored.findFence(endFingerprint) + 1) * WORDS_PER_BLOCK);
        }

        @Override
        public int getAsInt() {
            int entryCount = Math.min(endEntryIndex - entryIndex, buffer.wordsPerRead());
            if (entryCount > 0) {
                long fileBlock = run.run().stored().getFirstFileBlock() + entryIndex / WORDS_PER_BLOCK;
                buffer.reader().readWords(run.fileName(), fileBlock, entryCount, buffer.words(), bufferIndex);
                entryIndex += entryCount;
            }
            return entryCount;
        }
    }
}
