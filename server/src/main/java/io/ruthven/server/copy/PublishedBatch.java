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
    /** The states of a command. Any other state is the distance of an applied fill from {@link #firstPosition}. */
    private static final byte UNUSABLE = -1;

    private static final byte LIKELY_TO_APPLY = -2;

    final long startOffset;

    /** The epoch of the batch's admission, or 0 before it. */
    volatile long epoch;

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

    /** Lets copies refer to the new, valid fills of a resolved batch before those are applied. */
    void markLikelyFills(PreparedBatch commands) {
        int validCount = commands.getEffects().getEnd();
        for (int index = 0; index < states.length && commands.getFirstFill(index) < validCount; index++) {
            states[index] = commands.findSingleApplyCommand(index) == index ? UNUSABLE : LIKELY_TO_APPLY;
        }
    }

    /** An early result may be outdated by the time that a copy arrives. */
    void excludeUnloggedFills(PreparedBatch commands) {
        for (int index = commands.findSingleApplyCommand(0);
                index < states.length;
                index = commands.findSingleApplyCommand(index + 1)) {
            states[index] = UNUSABLE;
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
                    // Only the copies that already refer to the fill get this result: it may not hold for later ones.
                    copyResults = copyResults == null ? new Result[states.length] : copyResults;
                    copyResults[index] = computeCopyResult(commands, index, state);
                    states[index] = UNUSABLE;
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
     * Returns the result of a copy that directly follows its original. It cannot inherit a rejection, because an earlier
     * command of its own client may have removed the cause.
     */
    private static Result computeCopyResult(PreparedBatch commands, int index, StateMachine state) {
        Result original = Objects.requireNonNull(commands.getResult(index));
        return switch (original.status()) {
            case APPLIED, DUPLICATE ->
                state.explainDuplicate(Objects.requireNonNull(commands.getCommand(index)), original.position());
            case CONFLICT, UNKNOWN -> original;
            case REJECTED -> Result.ofUnknown(Reason.OUT_OF_ORDER);
        };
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
