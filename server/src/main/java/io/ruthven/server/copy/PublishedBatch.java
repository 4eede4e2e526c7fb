package io.ruthven.server.copy;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The results that copies of one batch's fills receive. A session loop creates it, and from the batch's admission on only
 * the sequencer changes it. A copy's submission is decided after the batch, and only then reads its result.
 */
public final class PublishedBatch {
    static final long QUEUED = 0;
    static final long REFUSED = -1;
    private static final long CHECKING = -2;

    /** The states of a command. Any other state is the distance of an applied fill from {@link #firstPosition}. */
    private static final byte UNUSABLE = -1;

    private static final byte LIKELY_TO_APPLY = -2;

    final long startOffset;

    /** The epoch of the batch's admission, {@link #QUEUED}, {@link #CHECKING} or {@link #REFUSED}. */
    volatile long epoch;

    /** The client that the log names for the admitted batch, and whether all its commands have their results. */
    long clientId;

    boolean isDecided;

    private final byte[] states;

    /** For each published command, the offset of its record from {@link #startOffset} above its length. */
    private final int[] records;

    private long firstPosition;
    private Result @Nullable [] copyResults;

    PublishedBatch(long startOffset, int commandCount) {
        this.startOffset = startOffset;
        states = new byte[commandCount];
        records = new int[commandCount];
        Arrays.fill(states, UNUSABLE);
    }

    /** Reports that the batch answers no copy, so that its copies become ordinary commands. Runs on the sequencer. */
    public void markRefused() {
        epoch = REFUSED;
    }

    /** Precedes the sequencer's search for duplicates, whose results may be outdated for a copy that arrives later. */
    public void markChecking() {
        epoch = CHECKING;
    }

    public void setClientId(long clientId) {
        this.clientId = clientId;
    }

    public void markDecided() {
        isDecided = true;
    }

    void markAdmitted(PreparedBatch commands, long currentEpoch) {
        for (int index = commands.findSingleApplyCommand(0);
                index < states.length;
                index = commands.findSingleApplyCommand(index + 1)) {
            if (states[index] == LIKELY_TO_APPLY && commands.hasEarlyResult(index)) {
                setCopyResult(index, Objects.requireNonNull(commands.getResult(index)));
            }
        }
        epoch = currentEpoch;
    }

    boolean isDequeued() {
        long current = epoch;
        return current != QUEUED && current != CHECKING;
    }

    /** Lets copies refer to the fill at {@code index} before it is applied, if it is new and valid. */
    void markIfLikelyToApply(PreparedBatch commands, int index) {
        if (commands.getFirstFill(index) < commands.getEffects().getEnd()
                && commands.findSingleApplyCommand(index) > index) {
            states[index] = LIKELY_TO_APPLY;
        }
    }

    /** Runs directly after {@code state} has applied {@code commands}, from {@code position} on. */
    public void recordResults(PreparedBatch commands, long position, StateMachine state) {
        firstPosition = position;
        int distance = 0;
        for (int index = 0; index < states.length; index++) {
            for (int spanEnd = commands.findSingleApplyCommand(index); index < spanEnd; index++) {
                states[index] = (byte) distance++;
            }
            if (index < states.length && !commands.hasEarlyResult(index)) {
                distance++;
                if (states[index] == LIKELY_TO_APPLY) {
                    Result result = Objects.requireNonNullElse(
                            commands.getResult(index), Result.ofApplied(position + distance - 1));
                    setCopyResult(
                            index,
                            result.status() == Status.APPLIED
                                    ? state.explainDuplicate(
                                            Objects.requireNonNull(commands.getCommand(index)), result.position())
                                    : result);
                }
            }
        }
    }

    /** Accepts any arguments, because they may come from an overwritten record. */
    boolean isUsable(int index, int recordOffset, int recordLength) {
        return index >= 0
                && index < states.length
                && states[index] != UNUSABLE
                && (char) records[index] == recordLength
                && records[index] >>> Character.SIZE == recordOffset - (int) startOffset;
    }

    void setRecord(int index, int recordOffset, int recordLength) {
        records[index] = ((recordOffset - (int) startOffset) << Character.SIZE) | recordLength;
    }

    /**
     * Answers the copies that already refer to a fill, and excludes later ones. A copy cannot inherit a rejection,
     * because an earlier command of its own client may have removed the cause.
     */
    private void setCopyResult(int index, Result result) {
        copyResults = copyResults == null ? new Result[states.length] : copyResults;
        copyResults[index] = result.status() == Status.REJECTED ? Result.ofUnknown(Reason.OUT_OF_ORDER) : result;
        states[index] = UNUSABLE;
    }

    void emitCopyResult(int index, ResultSink sink) {
        if (states[index] >= 0) {
            sink.onResult(Status.DUPLICATE, firstPosition + states[index], Reason.NONE);
        } else {
            Result result = Objects.requireNonNull(copyResults)[index];
            sink.onResult(result.status(), result.position(), result.reason());
        }
    }
}
