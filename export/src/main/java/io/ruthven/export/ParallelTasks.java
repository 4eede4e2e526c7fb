package io.ruthven.export;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Runs blocking tasks on several threads. */
public final class ParallelTasks {
    @FunctionalInterface
    public interface Task<T> {
        void processItem(T item) throws IOException;
    }

    private ParallelTasks() {}

    /** After a failure it starts no further task, waits for the running ones and throws that failure. */
    public static <T> void processAll(Collection<T> items, int threadCount, Task<T> task) throws IOException {
        AtomicReference<Throwable> failure = new AtomicReference<>();
        List<Callable<Object>> calls = items.stream()
                .map(item -> Executors.callable(() -> {
                    try {
                        if (failure.get() == null) {
                            task.processItem(item);
                        }
                    } catch (IOException | RuntimeException | Error e) {
                        failure.compareAndSet(null, e);
                    }
                }))
                .toList();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            executor.invokeAll(calls);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + calls.size() + " tasks");
        } finally {
            executor.shutdown();
        }
        if (failure.get() instanceof IOException e) {
            throw e;
        }
        if (failure.get() instanceof RuntimeException e) {
            throw e;
        }
        if (failure.get() instanceof Error e) {
            throw e;
        }
    }
}
