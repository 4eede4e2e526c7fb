package io.ruthven.storage.log;

import io.ruthven.runtime.Platform;
import java.util.concurrent.Executor;

/**
 * The threads of a {@link SegmentedLog}. Each executor runs one task at a time, in submission order.
 *
 * @param sequencer calls the log, and receives a task whenever a write or read completes
 * @param writer writes and syncs, and must run nothing else
 * @param reader reads entries that have left the cache
 * @param allocator zero-fills, recycles and deletes segment files
 */
public record LogExecutors(Executor sequencer, Executor writer, Executor reader, Executor allocator) {
    public static final String WRITER_THREAD_NAME = "log-writer";

    public static LogExecutors start(Platform platform, Executor sequencer) {
        return new LogExecutors(
                sequencer,
                platform.startWorkerPool(WRITER_THREAD_NAME, 1),
                platform.startWorkerPool("log-reader", 1),
                platform.startWorkerPool("log-allocator", 1));
    }
}
