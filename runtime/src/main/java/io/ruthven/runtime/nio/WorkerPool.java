package io.ruthven.runtime.nio;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads that share a lock-free queue, so a descheduled worker cannot block a submitter. A task unparks the idle
 * worker with the lowest index, which keeps a light load on threads whose caches are warm.
 */
final class WorkerPool implements Executor {
    private final NioPlatform platform;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Worker[] workers;

    private record Worker(Thread thread, AtomicBoolean idle) {}

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
    WorkerPool(NioPlatform platform, String name, int threadCount, int priority) {
        this.platform = platform;
        this.workers = new Worker[threadCount];
        for (int index = 0; index < threadCount; index++) {
            AtomicBoolean idle = new AtomicBoolean();
            Thread thread = platform.createThread(threadCount == 1 ? name : name + "-" + index, () -> runTasks(idle));
            thread.setPriority(priority);
            workers[index] = new Worker(thread, idle);
            platform.startThread(thread, () -> LockSupport.unpark(thread));
        }
    }

    @Override
    public void execute(Runnable task) {
        if (platform.isClosed()) {
            return;
        }
        tasks.add(task);
        for (Worker worker : workers) {
            if (worker.idle().get() && worker.idle().compareAndSet(true, false)) {
                LockSupport.unpark(worker.thread());
                return;
            }
        }
    }

    private void runTasks(AtomicBoolean idle) {
        while (!platform.isClosed()) {
            Runnable task = tasks.poll();
            if (task != null) {
                task.run();
                continue;
            }
            // A submitter adds and then reads the flag; this thread sets the flag and then reads the queue.
            idle.set(true);
            if (tasks.isEmpty()) {
                LockSupport.park(this);
            }
            idle.set(false);
        }
    }
}
