package io.ruthven.history;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The files and threads of a {@link DiskFillHistory}.
 *
 * @param owner runs tasks on the thread that calls the history
 * @param writeExecutor one thread, which writes history segments
 * @param mergeExecutor one thread, which writes index files and merges the index
 * @param readExecutor a pool, which reads single blocks for lookups, loads the index and allocates large arrays
 * @param onCorruptFile receives, on any thread, the name of a file that fails a checksum after loading. For an
 *     index file, the host deletes it and loads a new history
 */
public record HistoryEnvironment(
        DataDirectory directory,
        HistorySettings settings,
        IoPacer pacer,
        Executor owner,
        Executor writeExecutor,
        Executor mergeExecutor,
        Executor readExecutor,
        Consumer<String> onCorruptFile) {}
