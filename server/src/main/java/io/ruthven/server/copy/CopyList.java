package io.ruthven.server.copy;

import io.ruthven.protocol.command.ResultSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** The copies that were removed from one submission, in order, each with its original. Reusable. */
public final class CopyList {
    /** No original was admitted before this epoch. */
    long epoch;

    /** The table's count of amendments before the copies were removed, or when they were last found unamended. */
    long amendmentCount;

    boolean hasOnlyFills;

    // The trade date and source of the last copy.
    int lastEpochDay;
    int lastSource;

    /** Consecutive copies mostly have their originals in one batch, which is then listed once. */
    private final List<PublishedBatch> batches = new ArrayList<>();

    /** From the high bits: the index in the submission (32), in {@link #batches} (24) and in that batch (8). */
    private long[] copies = {};

    private long[] hashes = {};
    private int count;
    private int dequeuedBatchCount;
    private boolean hasRefusedOriginal;

    /** Returns whether every command of the submission is a fill. {@link #clear} keeps this value. */
    public boolean hasOnlyFills() {
        return hasOnlyFills;
    }

    public int getLastEpochDay() {
        return lastEpochDay;
    }

    public int getLastSource() {
        return lastSource;
    }

    public int getCount() {
        return count;
    }

    /** Returns the index of a copy in its submission, or {@link Integer#MAX_VALUE} if {@code copyIndex} is the count. */
    public int getSubmissionIndex(int copyIndex) {
        return copyIndex < count ? (int) (copies[copyIndex] >>> Integer.SIZE) : Integer.MAX_VALUE;
    }

    /** Returns the number of remaining commands that precede a copy, or more than any if {@code copyIndex} is the count. */
    public int getRemainingIndex(int copyIndex) {
        return getSubmissionIndex(copyIndex) - copyIndex;
    }

    /** Returns the number of copies before the remaining command at {@code remainingIndex}, given that it is at least {@code minCount}. */
    public int countCopiesBefore(int remainingIndex, int minCount) {
        int copyCount = minCount;
        while (getRemainingIndex(copyCount) <= remainingIndex) {
            copyCount++;
        }
        return copyCount;
    }

    /** Requires that the submission has been decided. */
    public void emitResult(int copyIndex, ResultSink sink) {
        int original = (int) copies[copyIndex];
        batches.get(original >>> Byte.SIZE).emitCopyResult(original & 0xFF, sink);
    }

    /** Returns whether every original has left its admission queue. Runs on the sequencer. */
    public boolean areOriginalsDequeued() {
        while (dequeuedBatchCount < batches.size()
                && batches.get(dequeuedBatchCount).isDequeued()) {
            hasRefusedOriginal |= batches.get(dequeuedBatchCount++).epoch == PublishedBatch.REFUSED;
        }
        return dequeuedBatchCount == batches.size();
    }

    /** Requires {@link #areOriginalsDequeued}. */
    public boolean hasRefusedOriginal() {
        return hasRefusedOriginal;
    }

    /** Returns whether an admitted original has been skipped, or may be because {@code isDeferred} holds for its client. */
    public boolean hasSkippedOriginal(LongPredicate isDeferred) {
        for (PublishedBatch batch : batches) {
            if (batch.epoch == PublishedBatch.REFUSED || (!batch.isDecided && isDeferred.test(batch.clientId))) {
                return true;
            }
        }
        return false;
    }

    /** Passes the client of each admitted original that has no result yet to {@code consumer}, perhaps more than once. */
    public void forEachUndecidedClient(LongConsumer consumer) {
        PublishedBatch previous = null;
        for (PublishedBatch batch : batches) {
            if (!batch.isDecided && (previous == null || previous.clientId != batch.clientId)) {
                consumer.accept(batch.clientId);
                previous = batch;
            }
        }
    }

    /** Keeps only the first {@code retainedCount} copies. Requires {@link #areOriginalsDequeued}. */
    public void truncateCopies(int retainedCount) {
        count = retainedCount;
    }

    public void clear() {
        count = 0;
        dequeuedBatchCount = 0;
        hasRefusedOriginal = false;
        batches.clear();
    }

    long getHash(int copyIndex) {
        return hashes[copyIndex];
    }

    void addCopy(int submissionIndex, long hash, PublishedBatch batch, int batchIndex) {
        if (count == 0 || batches.get(batches.size() - 1) != batch) {
            batches.add(batch);
        }
        if (count == copies.length) {
            copies = Arrays.copyOf(copies, Math.max(8, 2 * count));
            hashes = Arrays.copyOf(hashes, copies.length);
        }
        hashes[count] = hash;
        copies[count++] = ((long) submissionIndex << Integer.SIZE) | ((batches.size() - 1L) << Byte.SIZE) | batchIndex;
    }
}
