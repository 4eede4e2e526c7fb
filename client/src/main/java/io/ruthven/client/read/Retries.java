package io.ruthven.client.read;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Repeats an operation after each retryable failure, until the client's timeout. */
final class Retries<T> {
    private static final long FIRST_TIMEOUT_NS = 250_000_000;
    private static final long FIRST_DELAY_NS = 5_000_000;
    private static final long MAX_DELAY_NS = 500_000_000;

    /** One execution of the operation. */
    static final class Attempt {
        private final long timeoutNs;
        private final boolean isRetry;
        private boolean hasTimedOut;

        private Attempt(long timeoutNs, boolean isRetry) {
            this.timeoutNs = timeoutNs;
            this.isRetry = isRetry;
        }

        /** Returns how long to wait for one server. */
        long getTimeoutNs() {
            return timeoutNs;
        }

        boolean isRetry() {
            return isRetry;
        }

        /** Doubles the timeout of the next attempt, so that a request which is slow on every server finishes. */
        void recordTimeout() {
            hasTimedOut = true;
        }
    }

    private final ReadContext context;
    private final Function<Attempt, CompletableFuture<T>> operation;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long deadlineNs;
    private long delayNs = FIRST_DELAY_NS;

    private Retries(ReadContext context, Function<Attempt, CompletableFuture<T>> operation) {
        this.context = context;
        this.operation = operation;
        deadlineNs = context.getNowNs() + context.timeoutNs();
    }

    static <T> CompletableFuture<T> runWithRetries(
            ReadContext context, Function<Attempt, CompletableFuture<T>> operation) {
        Retries<T> retries = new Retries<>(context, operation);
        retries.startAttempt(FIRST_TIMEOUT_NS, false);
        return retries.result;
    }

    private void startAttempt(long timeoutNs, boolean isRetry) {
        // A round may wait for three copies in turn.
        long maxTimeoutNs = Math.max(FIRST_DELAY_NS, (deadlineNs - context.getNowNs()) / 3);
        Attempt attempt = new Attempt(Math.min(timeoutNs, maxTimeoutNs), isRetry);
        var unused = CompletableFuture.completedFuture(attempt)
                .thenCompose(operation)
                .whenComplete((value, error) -> {
                    if (error == null) {
                        result.complete(value);
                    } else {
                        handleFailure(attempt, RequestFailedException.fromCause(error));
                    }
                });
    }

    private void handleFailure(Attempt attempt, RequestFailedException failure) {
        if (!failure.getCode().isRetryable()) {
            result.completeExceptionally(failure);
        } else if (context.getNowNs() + delayNs - deadlineNs >= 0) {
            result.completeExceptionally(new RequestFailedException(
                    ErrorCode.UNAVAILABLE,
                    "the read failed for " + context.timeoutNs() / 1_000_000 + " ms: " + failure.getMessage()));
        } else {
            context.loop()
                    .schedule(delayNs, () -> startAttempt(attempt.timeoutNs * (attempt.hasTimedOut ? 2 : 1), true));
            delayNs = Math.min(2 * delayNs, MAX_DELAY_NS);
        }
    }
}
