package io.ruthven.client.changes;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The committed row changes after a log position: in order, without gap or repeat, through failover. It holds nothing
 * on a replica between reads, so it may pause for as long as the history is retained, and it needs no closing.
 *
 * @see io.ruthven.client.history.HistoryClient#openChangeStream
 */
public final class ChangeStream {
    /** Decoding a page of this size takes about as long as waking another thread. */
    private static final int MAX_INLINE_PAGE_BYTES = 16 << 10;

    private final RuthvenClient client;
    private final Executor executor;
    private final ChangeSubscription subscription;
    private final ChangeCursor cursor;
    private boolean isStartVerified;

    /** The position before {@link #fetch}. */
    private long startPosition;

    /** The latest batch, which stays here until a read has delivered it. */
    private CompletableFuture<ChangeBatch> fetch;

    /** The caller's future, which the caller may complete or cancel at any time. */
    private CompletableFuture<ChangeBatch> read;

    /** Decodes large pages on {@code executor}. */
    public ChangeStream(RuthvenClient client, Executor executor, ChangeSubscription subscription) {
        this.client = client;
        this.executor = executor;
        this.subscription = subscription;
        cursor = new ChangeCursor(subscription);
        fetch = CompletableFuture.completedFuture(new ChangeBatch(List.of(), subscription.afterPosition()));
        read = fetch;
    }

    /**
     * Reads the next batch. At the end of the log it completes with the next commit, or without events after about 100 ms.
     * A read that fails, or that the caller cancels or times out, leaves the stream unchanged.
     * The error code is {@link ErrorCode#UNAVAILABLE} after the client's timeout,
     * {@link ErrorCode#NOT_FOUND} for deleted history and {@link ErrorCode#HISTORY_CONFLICT} after a restore.
     *
     * @throws IllegalStateException if the previous read has not completed
     */
    public synchronized CompletableFuture<ChangeBatch> readBatch() {
        if (!read.isDone()) {
            throw new IllegalStateException("the previous readBatch call has not completed");
        }
        if (isDelivered() || fetch.isCompletedExceptionally()) {
            startPosition = getPosition();
            fetch = client.trackCall(
                    isStartVerified ? readPage() : verifyStart().thenCompose(unused -> readPage()));
        }
        read = fetch.copy();
        return read;
    }

    /** Returns the position of the last delivered batch, or the start position before the first. */
    public synchronized long getPosition() {
        return isDelivered() ? fetch.join().position() : startPosition;
    }

    /** Returns whether the stream has reached {@link ChangeSubscription#lastPosition}. */
    public boolean isFinished() {
        return getPosition() == subscription.lastPosition();
    }

    private boolean isDelivered() {
        return hasSucceeded(read) && hasSucceeded(fetch) && fetch.join().equals(read.join());
    }

    private static boolean hasSucceeded(CompletableFuture<?> future) {
        return future.isDone() && !future.isCompletedExceptionally();
    }

    /** Afterwards the client's watermark covers the start, so a replica that is behind it never answers. */
    private CompletableFuture<Void> verifyStart() {
        HistoryToken token = subscription.historyToken();
        CompletableFuture<?> barrier = token == null ? client.query(new Query.Empty()) : client.verifyHistory(token);
        return barrier.thenRun(() -> {
            if (cursor.getPosition() > client.getHighestPosition()) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        "position " + cursor.getPosition() + " is beyond the last log position "
                                + client.getHighestPosition());
            }
            isStartVerified = true;
        });
    }

    private CompletableFuture<ChangeBatch> readPage() {
        if (cursor.isFinished()) {
            return CompletableFuture.completedFuture(new ChangeBatch(List.of(), cursor.getPosition()));
        }
        return client.query(cursor.createQuery())
                .thenCompose(answer -> CompletableFuture.supplyAsync(
                        () -> cursor.acceptPage(answer.value()),
                        answer.value().length <= MAX_INLINE_PAGE_BYTES ? Runnable::run : executor));
    }
}
