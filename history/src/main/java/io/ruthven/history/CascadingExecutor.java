package io.ruthven.history;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs short tasks in parallel on a pool, but lets each worker wake the next. Waking a thread takes microseconds. The
 * submitter pays that once for a burst of tasks, and not at all while several workers are about to finish theirs.
 */
final class CascadingExecutor implements Executor {
    private static final int MIN_WORKERS_WITHOUT_WAKE_UP = 3;

    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWorkerRequested = new AtomicBoolean();
    private final AtomicInteger busyWorkerCount = new AtomicInteger();

    CascadingExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        // The submitter adds and then reads the count; a worker lowers the count and then reads the queue.
        tasks.add(task);
        if (busyWorkerCount.get() < MIN_WORKERS_WITHOUT_WAKE_UP) {
            requestWorker();
        }
    }

    private void requestWorker() {
        if (!tasks.isEmpty() && isWorkerRequested.compareAndSet(false, true)) {
            pool.execute(this::runTasks);
        }
    }

    private void runTasks() {
        isWorkerRequested.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            busyWorkerCount.incrementAndGet();
            requestWorker();
            task.run();
            busyWorkerCount.decrementAndGet();
        }
    }
}
