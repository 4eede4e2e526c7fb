package io.ruthven.cli.backup;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads that copy and verify slice files. */
final class FileWorkers implements Executor, AutoCloseable {
    /** Enough to keep a disk's queue filled while other threads sync. */
    private static final int THREAD_COUNT = 8;

    private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);

    @Override
    public void execute(Runnable task) {
        threads.execute(task);
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
