package io.ruthven.history;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks in parallel on a pool, but lets each worker wake the next. Waking a thread takes microseconds, and the
 * submitter of a burst of tasks pays that only once.
 */
final class CascadingExecutor implements Executor {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWorkerRequested = new AtomicBoolean();

    CascadingExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        requestWorker();
    }

    private void requestWorker() {
        if (!tasks.isEmpty() && isWorkerRequested.compareAndSet(false, true)) {
            pool.execute(this::runNextTask);
        }
    }

    private void runNextTask() {
        Runnable task = tasks.poll();
        isWorkerRequested.set(false);
        requestWorker();
        if (task != null) {
            task.run();
        }
    }
}
