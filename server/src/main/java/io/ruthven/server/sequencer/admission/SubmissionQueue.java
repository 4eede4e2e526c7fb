package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.state.StateMachine;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One connection's commands that wait for {@link Admission}, in order. Only the sequencer changes it. */
final class SubmissionQueue {
    final String principal;
    final CommandPermissions permissions;
    final EarlyResultGuard earlyResults = new EarlyResultGuard();

    /** Set before the first submission. */
    boolean isFromLearner;

    /** Whether the first batch has started the check of its watermark, and whether that check is incomplete. */
    boolean watermarkChecked;

    boolean isAwaitingWatermark;

    /** For how long no batch has left this queue, while it was active. */
    long waitNs;

    /** The batches that have started to look for repeats. They precede {@link #uncheckedBatches}. */
    private final ArrayDeque<SubmittedBatch> startedBatches = new ArrayDeque<>();

    private final ArrayDeque<SubmittedBatch> uncheckedBatches = new ArrayDeque<>();
    /** These follow the batches. The originals of their copies arrived before them, so no wait is circular. */
    private final ArrayDeque<Submission> waitingSubmissions = new ArrayDeque<>();

    private int startedBytes;
    private long quotaEntryNumber;
    private int quotaUsedBytes;
    private long refusedAttempt = -1;
    private @Nullable Failure refusal;

    SubmissionQueue(String principal, CommandPermissions permissions) {
        this.principal = principal;
        this.permissions = permissions;
    }

    /** Returns the failure of an earlier submission of {@code attempt}, or null. */
    @Nullable
    Failure findRefusal(long attempt) {
        return attempt <= refusedAttempt ? refusal : null;
    }

    void refuseAttempt(long attempt, Failure failure) {
        refusedAttempt = Math.max(refusedAttempt, attempt);
        refusal = failure;
    }

    /** Returns the bytes admitted from this queue since the entry with {@code entryNumber} was opened. */
    int getUsedBytes(long entryNumber) {
        return entryNumber == quotaEntryNumber ? quotaUsedBytes : 0;
    }

    void addUsedBytes(long entryNumber, int byteCount) {
        quotaUsedBytes = getUsedBytes(entryNumber) + byteCount;
        quotaEntryNumber = entryNumber;
    }

    boolean isEmpty() {
        return !hasBatch() && waitingSubmissions.isEmpty();
    }

    void addSubmission(Submission submission) {
        waitingSubmissions.add(submission);
    }

    /** Queues the batches of the leading submissions that wait for no original. */
    void releaseSubmissions() {
        while (!waitingSubmissions.isEmpty()
                && waitingSubmissions.element().copies.areOriginalsDequeued()) {
            Submission submission = waitingSubmissions.remove();
            if (submission.copies.hasRefusedOriginal()) {
                submission.restoreCopies(0);
            }
            for (int index = 0; index < submission.batches.size(); index++) {
                uncheckedBatches.add(submission.batches.get(index));
            }
        }
    }

    /**
     * Restores the copies in the rest of the first batch's submission, and starts the lookups of its new batches. Returns false
     * while a lookup still reads an old batch, whose buffer is reused once the submission is answered.
     */
    boolean tryRestoreCopies(StateMachine state) {
        Submission submission = getFirstBatch().getSubmission();
        if (!startedBatches.stream().allMatch(SubmittedBatch::hasCheckedRepeats)) {
            return false;
        }
        int batchIndex = submission.batches.indexOf(getFirstBatch());
        for (int index = batchIndex; index < submission.batches.size(); index++) {
            removeFirstBatch();
        }
        submission.restoreCopies(batchIndex);
        for (int index = submission.batches.size() - 1; index >= batchIndex; index--) {
            SubmittedBatch batch = submission.batches.get(index);
            startedBatches.addFirst(batch);
            startedBytes += batch.length;
            batch.checkRepeats(state);
        }
        return true;
    }

    boolean hasBatch() {
        return !startedBatches.isEmpty() || !uncheckedBatches.isEmpty();
    }

    SubmittedBatch getFirstBatch() {
        return (startedBatches.isEmpty() ? uncheckedBatches : startedBatches).element();
    }

    /** Returns the next batch to check for repeats, or null if none starts within the first {@code lookaheadBytes}. */
    @Nullable
    SubmittedBatch pollUncheckedBatch(int lookaheadBytes) {
        SubmittedBatch batch = startedBytes < lookaheadBytes ? uncheckedBatches.poll() : null;
        if (batch != null) {
            startedBatches.add(batch);
            startedBytes += batch.length;
        }
        return batch;
    }

    /** Called when the state is replaced, because the lookups in its history never complete. */
    void failStartedBatches() {
        startedBatches.forEach(batch ->
                batch.getSubmission().fail(new Failure(ErrorCode.UNAVAILABLE, "the leader is reloading its state")));
    }

    void removeFirstBatch() {
        if (startedBatches.isEmpty()) {
            uncheckedBatches.remove();
        } else {
            startedBytes -= startedBatches.remove().length;
        }
        watermarkChecked = false;
        waitNs = 0;
    }
}
