package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.state.StateMachine;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's commands that wait for {@link Admission}, in order. Only the sequencer changes it. */
final class SubmissionQueue {
    static final int PREDICTED_BATCH_COUNT = 256;
    private static final int SERIAL_BATCH_COUNT = 4;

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

    /** For how many more batches {@link RowPrefetcher} examines trades too. */
    int predictedBatchCount;
    /** How many more batches wait until their predecessor is decided, so that repeated deferrals log little twice. */
    int serialBatchCount;
    /** The highest attempt that has arrived. */
    long lastAttempt;
    /** The entry of the last admitted batch. */
    long lastEntryNumber = -1;

    /** The batches that have started to look for repeats. They precede {@link #uncheckedBatches}. */
    private final ArrayDeque<SubmittedBatch> startedBatches = new ArrayDeque<>();

    private final ArrayDeque<SubmittedBatch> uncheckedBatches = new ArrayDeque<>();
    /** These follow the batches. The originals of their copies arrived before them, so no wait is circular. */
    private final ArrayDeque<Submission> waitingSubmissions = new ArrayDeque<>();

    private int startedBytes;
    private boolean mayHavePublishedFills;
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

    /** Requires that the queue is not empty. */
    boolean isUrgent() {
        return (hasBatch()
                        ? getFirstBatch()
                        : waitingSubmissions.element().batches.get(0))
                .isUrgent();
    }

    void addSubmission(Submission submission) {
        waitingSubmissions.add(submission);
        mayHavePublishedFills = true;
    }

    /** Reports a wait for rows. It is no sign of a blocked leader, and the copies of other connections must not share it. */
    void recordHold() {
        waitNs = 0;
        getFirstBatch().getSubmission().recordWait();
        if (mayHavePublishedFills) {
            mayHavePublishedFills = false;
            Stream.concat(streamBatches(), waitingSubmissions.stream().flatMap(waiting -> waiting.batches.stream()))
                    .forEach(SubmittedBatch::unpublishFills);
        }
    }

    void recordDeferral() {
        getFirstBatch().getSubmission().recordWait();
        predictedBatchCount = PREDICTED_BATCH_COUNT;
        serialBatchCount = SERIAL_BATCH_COUNT;
    }

    Stream<SubmittedBatch> streamBatches() {
        return Stream.concat(startedBatches.stream(), uncheckedBatches.stream());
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
        if (!areLookupsDone()) {
            return false;
        }
        requeueCommands(getFirstBatch(), 0, state);
        return true;
    }

    /** Makes command {@code index} of the first batch start another, which takes the lease. Requires {@link #areLookupsDone}. */
    void splitFirstBatch(int index, StateMachine state) {
        SubmittedBatch first = getFirstBatch();
        Submission submission = first.getSubmission();
        int batchIndex = submission.batches.indexOf(first);
        BatchRows requiredRows = first.rows.moveRequirements();
        submission.limitNextBatch(first.getStartIndex(), index);
        requeueCommands(first, 0, state);
        submission.batches.get(batchIndex + 1).rows.inheritRequirements(requiredRows);
    }

    boolean areLookupsDone() {
        return startedBatches.stream().allMatch(batch -> batch.retries.hasCheckedRepeats());
    }

    /**
     * Keeps {@code retainedCount} commands in {@code first}, and puts the rest of its submission at the head of this queue,
     * copies included. Requires {@link #areLookupsDone}.
     */
    void requeueCommands(SubmittedBatch first, int retainedCount, StateMachine state) {
        Submission submission = first.getSubmission();
        startedBatches.removeIf(batch -> batch.getSubmission().equals(submission));
        uncheckedBatches.removeIf(batch -> batch.getSubmission().equals(submission));
        startedBytes = startedBatches.stream().mapToInt(batch -> batch.length).sum();
        watermarkChecked = false;
        waitNs = 0;
        int batchIndex = submission.batches.indexOf(first) + (retainedCount > 0 ? 1 : 0);
        while (retainedCount > 0 && first.commands.getCommandCount() > retainedCount) {
            first.commands.removeLastCommand();
        }
        submission.parseAgain(batchIndex, first.getStartIndex() + retainedCount);
        for (int index = submission.batches.size() - 1; index >= batchIndex; index--) {
            SubmittedBatch batch = submission.batches.get(index);
            startedBatches.addFirst(batch);
            startedBytes += batch.length;
            batch.checkRepeats(state);
        }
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
