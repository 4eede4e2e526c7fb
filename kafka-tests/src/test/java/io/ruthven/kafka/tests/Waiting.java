package io.ruthven.kafka.tests;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits with a timeout that only a hang reaches. */
final class Waiting {
    private static final long TIMEOUT_NS = TimeUnit.MINUTES.toNanos(3);
    private static final long POLL_INTERVAL_NS = 20_000_000;

    private Waiting() {}

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > TIMEOUT_NS) {
                throw new AssertionError("timed out waiting until " + description);
            }
            LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
    }

    static <T> T getResult(Future<T> future) {
        try {
            return future.get(TIMEOUT_NS, TimeUnit.NANOSECONDS);
        } catch (ExecutionException | InterruptedException | TimeoutException e) {
            throw new AssertionError(e);
        }
    }
}
