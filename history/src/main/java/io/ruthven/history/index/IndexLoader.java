package io.ruthven.history.index;

import io.ruthven.history.index.IndexFileReader.FileRun;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Rebuilds and loads the index files of sealed segments on a thread pool. A future fails only once no task runs. */
public final class IndexLoader {

    private static final int MAX_PARALLEL_SEGMENTS = 8;

    /** A partition starts with this many chunks of the normal size, which bounds the unused share of its last one. */
    private static final int SMALL_CHUNK_COUNT = 6;

    private final DataDirectory directory;
    private final IndexSettings settings;
    private final List<IndexedSegment> segments;
    private final Executor pool;

    /** {@code segments} is in block order. */
    public IndexLoader(DataDirectory directory, IndexSettings settings, List<IndexedSegment> segments, Executor pool) {
        this.directory = directory;
        this.settings = settings;
        this.segments = segments;
        this.pool = pool;
    }

    /** Rebuilds the index files that are missing or have an invalid header. It reads only the headers of the others. */
    public CompletableFuture<?> repairFiles(KeyScanner scanner) {
        IndexFileBuilder builder = new IndexFileBuilder(directory, scanner, settings.memtableSlotCount());
        return mapSegments(segment -> {
            try {
                return new IndexFileReader(directory).readRuns(segment, Integer.MAX_VALUE);
            } catch (CorruptFileException e) {
                builder.buildFile(segment);
                return List.of();
            }
        });
    }

    /** Builds the contents of the empty {@code index}, and installs them on {@code owner}. */
    public CompletableFuture<?> loadInto(FingerprintIndex index, Executor owner) {
        int firstOpenDate = index.getFirstOpenDate();
        return mapSegments(segment -> new IndexFileReader(directory).readRuns(segment, firstOpenDate))
                .thenCompose(runs -> loadTable(runs, firstOpenDate).thenAcceptAsync(index::restoreContents, owner));
    }

    /** The first chunk is built alone, because threads that run uncompiled code contend for its profile counters. */
    private CompletableFuture<List<Chunk>> loadTable(List<FileRun> runs, int firstOpenDate) {
        TableLoader table = new TableLoader(directory, settings, runs, firstOpenDate);
        List<CompletableFuture<List<Chunk>>> results = new ArrayList<>();
        CompletableFuture<?> firstChunk = CompletableFuture.allOf();
        for (int index = 0; index < table.getPartitionCount(); index++) {
            int partition = index;
            List<Chunk> chunks = new ArrayList<>();
            CompletableFuture<ChunkBuilder> started =
                    firstChunk.thenApplyAsync(unused -> addChunk(table.openPartition(partition), chunks), pool);
            results.add(started.thenCompose(builder -> buildChunks(builder, chunks)));
            if (partition == 0) {
                firstChunk = started;
            }
        }
        return concatenateResults(results);
    }

    /** Builds each chunk in a task of its own, so that the load of a closed history ends soon. */
    private CompletableFuture<List<Chunk>> buildChunks(ChunkBuilder builder, List<Chunk> chunks) {
        if (builder.isDone()) {
            return CompletableFuture.completedFuture(chunks);
        }
        return CompletableFuture.supplyAsync(() -> addChunk(builder, chunks), pool)
                .thenCompose(unused -> buildChunks(builder, chunks));
    }

    private ChunkBuilder addChunk(ChunkBuilder builder, List<Chunk> chunks) {
        // The first page fault of each array is serialized, so a large table loads faster into fewer arrays.
        int minBytes = chunks.size() < SMALL_CHUNK_COUNT ? 0 : settings.getLargeChunkBytes();
        chunks.add(builder.buildChunk(length -> settings.allocateChunk(Math.max(length, minBytes))));
        return builder;
    }

    private CompletableFuture<List<FileRun>> mapSegments(Function<IndexedSegment, List<FileRun>> task) {
        List<CompletableFuture<List<FileRun>>> results = new ArrayList<>();
        for (IndexedSegment segment : segments) {
            int predecessorIndex = results.size() - getParallelSegmentCount();
            CompletableFuture<?> predecessor =
                    predecessorIndex < 0 ? CompletableFuture.allOf() : results.get(predecessorIndex);
            results.add(predecessor.thenApplyAsync(unused -> task.apply(segment), pool));
        }
        return concatenateResults(results);
    }

    /** The rebuild of each file needs a memtable, and together they get an eighth of the heap. */
    private int getParallelSegmentCount() {
        long memtableCount = Runtime.getRuntime().maxMemory() / 8 / Long.BYTES / settings.memtableSlotCount();
        return (int) Math.max(1, Math.min(MAX_PARALLEL_SEGMENTS, memtableCount));
    }

    private static <T> CompletableFuture<List<T>> concatenateResults(List<CompletableFuture<List<T>>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> results.stream()
                        .flatMap(result -> result.join().stream())
                        .toList());
    }
}
