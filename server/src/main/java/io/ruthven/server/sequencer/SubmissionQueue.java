package io.ruthven.server.sequencer;

import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One connection's commands that wait for {@link Admission}, in order. Only the sequencer changes it. */
public final class SubmissionQueue {
    final String principal;
    final CommandPermissions permissions;

    /** Whether the first run has started the check of its watermark, and whether that check is incomplete. */
    boolean watermarkChecked;

    boolean isAwaitingWatermark;

    /** The runs that have started to look for repeats. They precede {@link #uncheckedRuns}. */
    private final ArrayDeque<CommandRun> startedRuns = new ArrayDeque<>();

    private final ArrayDeque<CommandRun> uncheckedRuns = new ArrayDeque<>();
    private int startedBytes;
    private long quotaEntryNumber;
    private int quotaUsedBytes;
    private long refusedAttempt = -1;
    private @Nullable Failure refusal;

    public SubmissionQueue(String principal, CommandPermissions permissions) {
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
        return startedRuns.isEmpty() && uncheckedRuns.isEmpty();
    }

    void addRun(CommandRun run) {
        uncheckedRuns.add(run);
    }

    CommandRun getFirstRun() {
        return (startedRuns.isEmpty() ? uncheckedRuns : startedRuns).element();
    }

    /** Returns the next run to check for repeats, or null if none starts within the first {@code lookaheadBytes}. */
    @Nullable
    CommandRun pollUncheckedRun(int lookaheadBytes) {
        CommandRun run = startedBytes < lookaheadBytes ? uncheckedRuns.poll() : null;
        if (run != null) {
            startedRuns.add(run);
            startedBytes += run.length;
        }
        return run;
    }

    void removeFirstRun() {
        if (startedRuns.isEmpty()) {
            uncheckedRuns.remove();
        } else {
            startedBytes -= startedRuns.remove().length;
        }
        watermarkChecked = false;
    }
}
