package io.ruthven.state.prepare;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import org.jspecify.annotations.Nullable;

/**
 * The results of a batch. A command without one counts as applied at its own position. The bit sets are pairs of
 * fields, which cross cores in one cache line.
 */
final class BatchResults {
    private long lowSingleApplyBits;
    private long highSingleApplyBits;
    private long lowEarlyBits;
    private long highEarlyBits;
    /** One bit for each duplicate whose result is only its element of {@link #originalPositions}. */
    private long lowDuplicateBits;

    private long highDuplicateBits;
    private final long[] originalPositions = new long[PreparedBatch.MAX_COMMAND_COUNT];
    private @Nullable Result @Nullable [] results;
    private long firstPosition;

    void clear() {
        lowSingleApplyBits = 0;
        highSingleApplyBits = 0;
        lowEarlyBits = 0;
        highEarlyBits = 0;
        lowDuplicateBits = 0;
        highDuplicateBits = 0;
        results = null;
    }

    void markForSingleApply(int index) {
        lowSingleApplyBits |= getLowBit(index);
        highSingleApplyBits |= getHighBit(index);
    }

    /** Returns at least {@link PreparedBatch#MAX_COMMAND_COUNT} if there is none. */
    int findSingleApplyCommand(int startIndex) {
        if (startIndex < Long.SIZE && lowSingleApplyBits >>> startIndex != 0) {
            return startIndex + Long.numberOfTrailingZeros(lowSingleApplyBits >>> startIndex);
        }
        int index = Math.max(startIndex, Long.SIZE);
        return index + Long.numberOfTrailingZeros(highSingleApplyBits >>> index);
    }

    void markEarly(int index) {
        lowEarlyBits |= getLowBit(index);
        highEarlyBits |= getHighBit(index);
    }

    /** The command stays marked for single apply. */
    void discardResult(int index) {
        lowEarlyBits &= ~getLowBit(index);
        highEarlyBits &= ~getHighBit(index);
        lowDuplicateBits &= ~getLowBit(index);
        highDuplicateBits &= ~getHighBit(index);
        if (results != null) {
            results[index] = null;
        }
    }

    boolean isEarly(int index) {
        return hasBit(lowEarlyBits, highEarlyBits, index);
    }

    void setFirstPosition(long position) {
        firstPosition = position;
    }

    void setResult(int index, Result result) {
        if (results == null) {
            results = new Result[PreparedBatch.MAX_COMMAND_COUNT];
        }
        results[index] = result;
        markForSingleApply(index);
    }

    void setDuplicate(int index, long originalPosition) {
        originalPositions[index] = originalPosition;
        lowDuplicateBits |= getLowBit(index);
        highDuplicateBits |= getHighBit(index);
        markForSingleApply(index);
    }

    Status getStatus(int index) {
        if (isDuplicate(index)) {
            return Status.DUPLICATE;
        }
        Result result = findResult(index);
        return result == null ? Status.APPLIED : result.status();
    }

    void emitResults(int commandCount, ResultSink sink) {
        long position = firstPosition;
        for (int index = 0; index < commandCount; index++) {
            Result result = findResult(index);
            if (isDuplicate(index)) {
                sink.onResult(Status.DUPLICATE, originalPositions[index], Reason.NONE);
            } else if (result == null) {
                sink.onResult(Status.APPLIED, position, Reason.NONE);
            } else {
                sink.onResult(result.status(), result.position(), result.reason());
            }
            position += isEarly(index) ? 0 : 1;
        }
    }

    @Nullable
    Result getResult(int index) {
        return isDuplicate(index) ? Result.ofDuplicate(originalPositions[index]) : findResult(index);
    }

    private @Nullable Result findResult(int index) {
        return results == null ? null : results[index];
    }

    boolean isDuplicate(int index) {
        return hasBit(lowDuplicateBits, highDuplicateBits, index);
    }

    private static long getLowBit(int index) {
        return index < Long.SIZE ? 1L << index : 0;
    }

    private static long getHighBit(int index) {
        return index < Long.SIZE ? 0 : 1L << index;
    }

    private static boolean hasBit(long lowBits, long highBits, int index) {
        return ((index < Long.SIZE ? lowBits : highBits) & (1L << index)) != 0;
    }
}
