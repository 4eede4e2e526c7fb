package io.ruthven.monitor;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the change stream ahead on a thread of its own, through any outage, and tells how current each batch is. */
final class ChangeReader implements AutoCloseable {
    private static final int MAX_QUEUED_BATCH_COUNT = 8;

    /** Each request costs a replica two thread wake-ups, however few changes it returns. */
    private static final long MIN_REQUEST_INTERVAL_NS = 4_000_000;

    private static final long RETRY_DELAY_MS = 100;

    /** The batch includes every command that its replica had applied at the {@link System#nanoTime} {@code currentAtNs}. */
    record TimedBatch(ChangeBatch batch, long currentAtNs) {}

    private final RuthvenClient client;
    private final ChangeStream stream;
    private final BlockingQueue<TimedBatch> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);
    private final Thread thread = new Thread(this::readStream, "monitor-changes");
    private volatile @Nullable RuntimeException failure;
    private volatile boolean isWaiting;
    private volatile long waitStartNs;

    /** The replica had applied {@link #sampledPosition} by the first answer after this time. */
    private long sampledAtNs;

    private long sampledPosition;
    private long currentAtNs;

    /** The state at {@code afterPosition} was current at {@code currentAtNs}. */
    ChangeReader(RuthvenClient client, long afterPosition, long currentAtNs) {
        this.client = client;
        this.currentAtNs = currentAtNs;
        stream = client.getHistoryClient()
                .openChangeStream(ChangeSubscription.after(afterPosition).withReference());
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns null after the timeout. Throws if the stream cannot continue, as after a restore. */
    @Nullable
    TimedBatch pollBatch(long timeoutMs) throws InterruptedException {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
        return batches.poll(timeoutMs, TimeUnit.MILLISECONDS);
    }

    /** Returns for how long no replica has answered. Thread-safe. */
    long measureSilenceNs() {
        return isWaiting ? System.nanoTime() - waitStartNs : 0;
    }

    /** Repeats {@code call} until it succeeds or fails permanently. */
    static <T> T retryCall(Supplier<CompletableFuture<T>> call) throws InterruptedException {
        while (true) {
            try {
                return call.get().get();
            } catch (ExecutionException e) {
                RequestFailedException cause = RequestFailedException.fromCause(Objects.requireNonNull(e.getCause()));
                if (!cause.getCode().isRetryable()) {
                    throw cause;
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void readStream() {
        try {
            while (!client.isClosed()) {
                long startNs = System.nanoTime();
                waitStartNs = startNs;
                isWaiting = true;
                ChangeBatch batch = retryCall(stream::readBatch);
                isWaiting = false;
                observeAnswer(batch.position(), startNs);
                batches.put(new TimedBatch(batch, currentAtNs));
                LockSupport.parkNanos(startNs + MIN_REQUEST_INTERVAL_NS - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private void observeAnswer(long position, long requestNs) {
        long highestPosition = client.getHighestPosition();
        if (position >= sampledPosition) {
            currentAtNs = sampledPosition > 0 ? sampledAtNs : currentAtNs;
            sampledAtNs = requestNs;
            sampledPosition = highestPosition;
        }
        if (position >= highestPosition) {
            currentAtNs = requestNs;
        }
    }
}
