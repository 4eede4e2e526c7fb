package io.ruthven.server.sequencer;

import io.ruthven.protocol.wire.Response.Failure;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One connection's commands that wait for {@link Admission}, in order. Only the sequencer uses it. */
public final class SubmissionQueue {
    final String principal;
    final ArrayDeque<CommandRun> runs = new ArrayDeque<>();

    /** The checks that the first run has started, and the number of them that have not completed. */
    boolean watermarkChecked;

    boolean repeatsChecked;
    int pendingCheckCount;

    private long quotaEntryNumber;
    private int quotaUsedBytes;
    private long refusedAttempt = -1;
    private @Nullable Failure refusal;

    public SubmissionQueue(String principal) {
        this.principal = principal;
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

    void removeFirstRun() {
        runs.remove();
        watermarkChecked = false;
        repeatsChecked = false;
    }
}
