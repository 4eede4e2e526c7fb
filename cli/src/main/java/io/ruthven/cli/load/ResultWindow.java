package io.ruthven.cli.load;

import io.ruthven.protocol.command.Result;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A bounded ring that restores input order to results that arrive on several connections. Any thread may call {@link
 * #completeSlot}; the other methods belong to the submitting thread.
 */
final class ResultWindow {
    private static final long POLL_INTERVAL_NS = 100_000;

    /** Receives results in input order. */
    interface Listener {
        void onResult(long lineNumber, int rowCount, Result result);
    }

    private final Listener listener;
    private final AtomicReferenceArray<@Nullable Result> results;
    private final long[] lineNumbers;
    private final int[] rowCounts;
    private final int mask;
    private long head;
    private long tail;

    /** {@code capacity} must be a power of two. */
    ResultWindow(int capacity, Listener listener) {
        this.listener = listener;
        results = new AtomicReferenceArray<>(capacity);
        lineNumbers = new long[capacity];
        rowCounts = new int[capacity];
        mask = capacity - 1;
    }

    /** Delivers the results that are ready, waits while the ring is full, and returns a free slot. */
    int reserveSlot(long lineNumber, int rowCount) {
        deliverResults(tail - mask);
        int slot = (int) tail++ & mask;
        lineNumbers[slot] = lineNumber;
        rowCounts[slot] = rowCount;
        return slot;
    }

    void completeSlot(int slot, Result result) {
        results.setRelease(slot, result);
    }

    /** Waits for all results. The client gives every command one within its timeout. */
    void deliverAllResults() {
        deliverResults(tail);
    }

    private void deliverResults(long minimumHead) {
        while (head < tail) {
            int slot = (int) head & mask;
            Result result = results.getAcquire(slot);
            if (result != null) {
                results.setPlain(slot, null);
                head++;
                listener.onResult(lineNumbers[slot], rowCounts[slot], result);
            } else if (head < minimumHead) {
                LockSupport.parkNanos(POLL_INTERVAL_NS);
            } else {
                return;
            }
        }
    }
}
