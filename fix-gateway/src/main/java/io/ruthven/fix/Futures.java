package io.ruthven.fix;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Interruptible waits, so that a gateway stops without waiting for an unavailable cluster. */
final class Futures {
    private static final long STOP_TIMEOUT_SECONDS = 5;

    private Futures() {}

    /** Returns the result, or throws the future's own unchecked exception. */
    static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new CompletionException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        }
    }

    static void awaitDelay(long delayMs) {
        awaitResult(new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS));
    }

    static void stopExecutor(ExecutorService executor) {
        executor.shutdownNow();
        try {
            executor.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
