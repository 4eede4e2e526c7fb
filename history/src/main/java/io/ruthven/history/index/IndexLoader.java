package io.ruthven.history.index;

import io.ruthven.history.index.IndexFileReader.FileRun;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/** Loads the index of sealed segments on a thread pool, and rebuilds the index files that are missing or corrupt. */
public final class IndexLoader {
    /** A power of two. Each task needs a memtable or a read buffer of about 32 MiB. */
    static final int MAX_PARALLEL_TASKS = 8;

    private final DataDirectory directory;
    private final IndexSettings settings;
    private final List<IndexedSegment> segments;
    private final Executor pool;
    private final IndexFileBuilder fileBuilder;

    /** A file is rebuilt once. If it is corrupt again, the load fails. */
    private final Set<String> rebuiltNames = ConcurrentHashMap.newKeySet();

    /** {@code segments} is in block order. */
    public IndexLoader(
            DataDirectory directory,
            IndexSettings settings,
            List<IndexedSegment> segments,
            KeyScanner scanner,
            Executor pool) {
        this.directory = directory;
        this.settings = settings;
        this.segments = segments;
        this.pool = pool;
        this.fileBuilder = new IndexFileBuilder(directory, scanner, settings.memtableSlotCount(), segments.size());
    }

    /** Fills an empty index, which no other thread may use meanwhile. A failure leaves it empty and no task running. */
    public CompletableFuture<Void> loadInto(FingerprintIndex index) {
        int firstOpenDate = index.getFirstOpenDate();
        return runInParallel(segments.size(), i -> readRuns(segments.get(i), firstOpenDate))
                .thenCompose(runs -> {
                    TableLoader table = new TableLoader(directory, settings, runs, firstOpenDate);
                    return runInParallel(table.getPartitionCount(), table::loadPartition)
                            .thenAccept(chunks -> index.restoreContents(runs, chunks))
                            .exceptionallyCompose(failure -> retryLoad(index, failure));
                });
    }

    /** Corrupt entries show only while the table is built, so the load starts again without their file. */
    private CompletableFuture<Void> retryLoad(FingerprintIndex index, Throwable failure) {
        if (failure.getCause() instanceof CorruptFileException cause && !rebuiltNames.contains(cause.getFileName())) {
            directory.deleteFile(cause.getFileName());
            return loadInto(index);
        }
        return CompletableFuture.failedFuture(failure);
    }

    private List<FileRun> readRuns(IndexedSegment segment, int firstOpenDate) {
        try {
            return new IndexFileReader(directory).readRuns(segment, firstOpenDate);
        } catch (CorruptFileException e) {
            if (!rebuiltNames.add(segment.indexFileName())) {
                throw e;
            }
            fileBuilder.buildFile(segment);
            return readRuns(segment, firstOpenDate);
        }
    }

    /** Concatenates the results of the tasks. The future completes after all of them, even if one fails. */
    private <T> CompletableFuture<List<T>> runInParallel(int taskCount, IntFunction<List<T>> task) {
        List<CompletableFuture<List<T>>> results = new ArrayList<>();
        for (int i = 0; i < taskCount; i++) {
            int taskIndex = i;
            CompletableFuture<?> predecessor =
                    i < MAX_PARALLEL_TASKS ? CompletableFuture.allOf() : results.get(i - MAX_PARALLEL_TASKS);
            results.add(predecessor.thenApplyAsync(unused -> task.apply(taskIndex), pool));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> results.stream()
                        .flatMap(result -> result.join().stream())
                        .toList());
    }
}
