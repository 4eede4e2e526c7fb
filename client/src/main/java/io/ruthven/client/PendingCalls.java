package io.ruthven.client;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Starts operations on the event loop for any thread, and fails the incomplete ones when the client closes. */
final class PendingCalls {
    private static final int MAX_PENDING_CALLS = 65_536;

    private final Executor loop;
    private final Map<Long, CompletableFuture<?>> futures = new LinkedHashMap<>();
    private long lastCallId;
    private boolean isClosed;

    PendingCalls(Executor loop) {
        this.loop = loop;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the returned future.
    synchronized <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> operation) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createClosedException());
        }
        if (futures.size() >= MAX_PENDING_CALLS) {
            return CompletableFuture.failedFuture(new RequestFailedException(
                    ErrorCode.OVERLOADED, "the client has " + MAX_PENDING_CALLS + " pending queries"));
        }
        CompletableFuture<T> future = new CompletableFuture<>();
        BiConsumer<T, Throwable> completion = registerCall(future);
        loop.execute(() -> startOperation(operation).whenComplete(completion));
        return future;
    }

    /** Returns a future with the outcome of {@code source}, which fails if the client closes first. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the returned future.
    <T> CompletableFuture<T> trackCall(CompletableFuture<T> source) {
        CompletableFuture<T> future = new CompletableFuture<>();
        source.whenComplete(registerCall(future));
        if (isClosed()) {
            future.completeExceptionally(createClosedException());
        }
        return future;
    }

    private synchronized <T> BiConsumer<T, Throwable> registerCall(CompletableFuture<T> future) {
        long callId = ++lastCallId;
        futures.put(callId, future);
        return (value, error) -> {
            synchronized (this) {
                futures.remove(callId);
            }
            if (error == null) {
                future.complete(value);
            } else {
                future.completeExceptionally(error instanceof CompletionException ? error.getCause() : error);
            }
        };
    }

    /** Refuses further calls. Returns false if it already did. */
    synchronized boolean tryClose() {
        boolean wasOpen = !isClosed;
        isClosed = true;
        return wasOpen;
    }

    synchronized boolean isClosed() {
        return isClosed;
    }

    void failAll() {
        List<CompletableFuture<?>> abandoned;
        synchronized (this) {
            abandoned = List.copyOf(futures.values());
        }
        abandoned.forEach(future -> future.completeExceptionally(createClosedException()));
    }

    private static RequestFailedException createClosedException() {
        return new RequestFailedException(ErrorCode.UNAVAILABLE, "the client is closed");
    }

    /** An exception that reached the event loop would close the client. */
    private static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
        try {
            return operation.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
