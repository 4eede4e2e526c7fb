package io.ruthven.loadgen.run;

import io.ruthven.loadgen.verify.VerificationException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Starts background tasks and provides waits that all throw as soon as any thread of the run has failed. */
public final class Supervisor {
    private static final long POLL_INTERVAL_NS = 2_000_000;
    private static final long MAX_SLEEP_NS = 50_000_000;

    private final Duration timeout;
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    public Supervisor(Duration timeout) {
        this.timeout = timeout;
    }

    public void reportFailure(Throwable failure) {
        firstFailure.compareAndSet(null, failure);
    }

    public void throwIfFailed() {
        Throwable failure = firstFailure.get();
        if (failure instanceof RuntimeException exception) {
            throw exception;
        }
        if (failure != null) {
            throw new IllegalStateException(failure);
        }
    }

    public Thread startTask(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failedThread, failure) -> reportFailure(failure));
        thread.start();
        return thread;
    }

    /** Waits without a timeout, because every wait inside a task has its own. */
    public void joinTask(Thread task) {
        do {
            sleepUntil(System.nanoTime() + POLL_INTERVAL_NS);
        } while (task.isAlive());
        throwIfFailed();
    }

    public void sleepUntil(long deadlineNs) {
        sleepUntil(deadlineNs, () -> false);
    }

    /** Returns true at {@code deadlineNs}, or false as soon as {@code isCancelled} holds. */
    public boolean sleepUntil(long deadlineNs, BooleanSupplier isCancelled) {
        while (!isCancelled.getAsBoolean()) {
            throwIfFailed();
            long remainingNs = deadlineNs - System.nanoTime();
            if (remainingNs <= 0) {
                return true;
            }
            LockSupport.parkNanos(Math.min(remainingNs, MAX_SLEEP_NS));
        }
        return false;
    }

    public void waitUntil(String description, BooleanSupplier condition) {
        waitUntil(description, condition, () -> 0);
    }

    /** Waits for {@code condition}, and fails if {@code progress} keeps one value for the timeout. */
    public void waitUntil(String description, BooleanSupplier condition, LongSupplier progress) {
        long lastProgress = progress.getAsLong();
        long lastProgressNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            sleepUntil(System.nanoTime() + POLL_INTERVAL_NS);
            long currentProgress = progress.getAsLong();
            if (currentProgress != lastProgress) {
                lastProgress = currentProgress;
                lastProgressNs = System.nanoTime();
            } else if (System.nanoTime() - lastProgressNs > timeout.toNanos()) {
                throw new VerificationException(
                        "no progress for %d ms while waiting for %s".formatted(timeout.toMillis(), description));
            }
        }
    }
}
