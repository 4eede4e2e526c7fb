package io.ruthven.cli.framework;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for the state of another process. */
public final class Polling {
    private static final long INTERVAL_MS = 20;

    private Polling() {}

    /** Returns false if {@code condition} is still false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        return pollUntil(timeout, Boolean::booleanValue, condition::getAsBoolean);
    }

    /** Returns the first value of {@code probe} that satisfies {@code condition}, or the last one at the timeout. */
    public static <T> T pollUntil(Duration timeout, Predicate<T> condition, Supplier<T> probe) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            T value = probe.get();
            if (condition.test(value) || System.nanoTime() - deadlineNs >= 0) {
                return value;
            }
            try {
                Thread.sleep(INTERVAL_MS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CommandFailedException("interrupted while waiting for a replica", e);
            }
        }
    }
}
