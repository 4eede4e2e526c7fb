package io.ruthven.faults.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The threads of a workload, and the steps that follow their end. */
final class Activities {
    static final Duration POLL_INTERVAL = Duration.ofMillis(1);
    static final Duration READ_INTERVAL = Duration.ofMillis(20);

    /** The time in which a cluster with a majority must complete each step. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private final Recorder recorder;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final List<Thread> threads = new ArrayList<>();
    private final List<Runnable> finalSteps = new ArrayList<>();
    private final CompletableFuture<Boolean> uncaughtFailure = new CompletableFuture<>();

    Activities(Recorder recorder) {
        this.recorder = recorder;
    }

    void startActivity(Duration interval, Runnable step) {
        Thread thread = new Thread(() -> {
            try {
                while (!stopSignal.await(interval.toNanos(), TimeUnit.NANOSECONDS)) {
                    step.run();
                }
            } catch (InterruptedException | RuntimeException e) {
                uncaughtFailure.completeExceptionally(e);
            }
        });
        thread.setDaemon(true);
        thread.start();
        threads.add(thread);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        // getNow throws the uncaught failure of any client or activity.
        while (uncaughtFailure.getNow(true) && !condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("waited " + PROGRESS_TIMEOUT.toSeconds() + " s for " + description
                        + "; " + recorder.getEventCounts());
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    void reportFailure(Throwable failure) {
        uncaughtFailure.completeExceptionally(failure);
    }

    /** {@link #runFinalSteps} repeats {@code step} until it returns true. */
    void addFinalStep(String description, BooleanSupplier step) {
        finalSteps.add(() -> waitUntil(description, step));
    }

    void runFinalSteps() {
        finalSteps.forEach(Runnable::run);
    }

    void requestStop() {
        stopSignal.countDown();
    }

    boolean isStopped() {
        return threads.stream().noneMatch(Thread::isAlive);
    }
}
