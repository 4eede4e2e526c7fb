package io.ruthven.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The source of all nondeterminism except files. Code that runs on a platform never blocks to wait for another thread:
 * it passes a callback. An exception that escapes a task or a handler is fatal to the whole platform.
 */
public interface Platform extends AutoCloseable {
    /**
     * Returns whether threads may poll or run at low priority. Without spare cores, one that polls takes the core of the
     * thread that it waits for, and one at low priority takes a second to reach a safepoint, at which all others wait.
     */
    static boolean hasSpareCores(int coreCount) {
        return coreCount >= 8;
    }

    Clock getClock();

    /** Returns a thread-safe generator, which is cryptographically strong in production. */
    RandomGenerator getRandom();

    /** Starts a loop that, under sustained load, polls for {@code spinNs} after its last event before it blocks. */
    EventLoop startEventLoop(String name, long spinNs);

    /** Starts a loop for large transfers, which never polls and calls {@link #yieldCore} in each iteration. */
    default EventLoop startBulkEventLoop(String name) {
        return startEventLoop(name, 0);
    }

    /** Starts threads for file I/O or computation. A pool with one thread runs its tasks in submission order. */
    Executor startWorkerPool(String name, int threadCount);

    /** Starts a pool for bursts of computation, whose threads give their cores to any other thread that wakes. */
    default Executor startLowPriorityPool(String name, int threadCount) {
        return startWorkerPool(name, threadCount);
    }

    /**
     * Lets any thread that waits for the calling thread's core run first. A long computation calls this every few hundred
     * microseconds, because the kernel would otherwise keep that thread waiting for a time slice of several milliseconds.
     */
    default void yieldCore() {}

    /** Runs {@code task}, which only trains the JIT compiler, on a thread that then ends. A simulation skips it. */
    default void startWarmUp(String name, Runnable task) {}

    /** Stops every thread and closes every socket. Tasks submitted afterwards are dropped. */
    @Override
    void close();
}
