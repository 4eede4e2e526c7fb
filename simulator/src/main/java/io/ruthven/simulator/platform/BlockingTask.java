package io.ruthven.simulator.platform;

import io.ruthven.client.Awaiter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code in virtual time. The code has a real thread, but that thread and the scheduler's never run at the
 * same time, so the seed still determines every event.
 */
public final class BlockingTask implements Awaiter {
    /** Unwinds the stack of an interrupted task. */
    private static final class Interruption extends Error {
        private static final long serialVersionUID = 1;
    }

    private final Scheduler scheduler;
    private final long typicalStepNs;
    private final Semaphore taskTurn = new Semaphore(0);
    private final Semaphore schedulerTurn = new Semaphore(0);
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    // The semaphores order all accesses.
    private boolean isInterrupted;
    private boolean hasEnded;
    private @Nullable Throwable failure;

    /** After each wait the task computes for about {@code typicalStepNs}. */
    public BlockingTask(Scheduler scheduler, long typicalStepNs) {
        this.scheduler = scheduler;
        this.typicalStepNs = typicalStepNs;
    }

    /** Runs {@code body} up to its first wait; the future tells whether it ran to its end. An exception fails the simulation. */
    public CompletableFuture<Boolean> start(Runnable body) {
        Thread thread = new Thread(() -> runBody(body), "blocking-task");
        thread.setDaemon(true);
        thread.start();
        resumeTask();
        return completion;
    }

    /** Ends the task at its current wait, unless it has ended. */
    public void interrupt() {
        isInterrupted = true;
        resumeTask();
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        var unused = future.whenComplete(
                (value, error) -> scheduler.scheduleEvent(scheduler.drawDelayNs(typicalStepNs), this::resumeTask));
        schedulerTurn.release();
        taskTurn.acquireUninterruptibly();
        if (isInterrupted) {
            throw new Interruption();
        }
        return future.join();
    }

    private void runBody(Runnable body) {
        taskTurn.acquireUninterruptibly();
        try {
            body.run();
        } catch (RuntimeException | Error e) {
            failure = e instanceof Interruption ? null : e;
        }
        hasEnded = true;
        schedulerTurn.release();
    }

    private void resumeTask() {
        if (hasEnded) {
            return;
        }
        taskTurn.release();
        schedulerTurn.acquireUninterruptibly();
        if (failure != null) {
            throw new AssertionError("a blocking task failed: " + failure, failure);
        }
        if (hasEnded) {
            completion.complete(!isInterrupted);
        }
    }
}
