package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commands on their way through the pipeline, with what each stage has found out: {@link BatchParser} and
 * {@link FillResolver} on any thread, then {@link DuplicateDetector} and apply on the sequencer. One thread uses it at a time.
 *
 * <p>A command that has only fills, alone or as a group, is never decoded into objects unless it fails or repeats.
 * A <em>batch-eligible</em> command is a single fill about which no stage has found anything. Consecutive ones form a
 * <em>span</em>, which the sequencer handles as a whole. All other commands are applied singly.
 */
public final class PreparedBatch {
    public static final int MAX_COMMAND_COUNT = 128;

    private static final byte[] NO_BYTES = {};

    /** What is known about a command, unless it has only fills and simply applies. */
    private static final class Detail {
        @Nullable
        Command command;

        @Nullable
        Result result;
    }

    final FillList fills = new FillList();

    /** Those of the first {@link #effectCount} fills. The sequencer computes the others. */
    final FillEffects effects = new FillEffects(fills);

    int effectCount;

    /** The {@link InstrumentTable#getGeneration} for which the hashes and hints of {@link #fills} are valid, if any. */
    @Nullable
    Object resolvedGeneration;

    /** Covers the keys with which the fills were not compared when they were resolved. */
    @Nullable
    KeyFilter uncheckedKeys;

    private byte[] buffer = NO_BYTES;

    /** For each command and for the end of the batch: the offset in {@link #buffer}, and the index in {@link #fills}. */
    private int[] starts = new int[8];

    private int commandCount;

    /** One bit for each single-apply command. Fields, unlike an array, cross cores in the same cache line as the others. */
    private long lowSingleApplyBits;

    private long highSingleApplyBits;

    /** One bit for each command with an early result. */
    private long lowEarlyBits;

    private long highEarlyBits;

    /** One bit for each duplicate whose result is only its element of {@link #originalPositions}. */
    private long lowDuplicateBits;

    private long highDuplicateBits;
    private final long[] originalPositions = new long[MAX_COMMAND_COUNT];
    private boolean hasOnlyFills;
    private @Nullable Detail @Nullable [] details;
    private long firstPosition;

    /** Empties the batch, whose first command will be at {@code offset}. */
    public void reset(byte[] newBuffer, int offset) {
        buffer = newBuffer;
        starts[0] = offset;
        commandCount = 0;
        lowSingleApplyBits = 0;
        highSingleApplyBits = 0;
        lowEarlyBits = 0;
        highEarlyBits = 0;
        lowDuplicateBits = 0;
        highDuplicateBits = 0;
        hasOnlyFills = true;
        fills.clear();
        effectCount = 0;
        details = null;
        resolvedGeneration = null;
        uncheckedKeys = null;
    }

    /** Drops every reference, so that an idle batch retains neither its buffer nor a discarded state. */
    public void clear() {
        reset(NO_BYTES, 0);
    }

    /** Takes back the last command. Returns its offset in the buffer. */
    public int removeLastCommand() {
        commandCount--;
        fills.truncate(getFirstFill(commandCount));
        if (details != null) {
            details[commandCount] = null;
        }
        return getOffset(commandCount);
    }

    public int getCommandCount() {
        return commandCount;
    }

    public boolean hasOnlyFills(int index) {
        return getFirstFill(index) < getFirstFill(index + 1);
    }

    /** Returns the index of the first single-apply command from {@code startIndex} on, or else the command count. */
    public int findSingleApplyCommand(int startIndex) {
        if (startIndex < Long.SIZE && lowSingleApplyBits >>> startIndex != 0) {
            return Math.min(commandCount, startIndex + Long.numberOfTrailingZeros(lowSingleApplyBits >>> startIndex));
        }
        int index = Math.max(startIndex, Long.SIZE);
        return Math.min(commandCount, index + Long.numberOfTrailingZeros(highSingleApplyBits >>> index));
    }

    void markForSingleApply(int index) {
        lowSingleApplyBits |= getLowBit(index);
        highSingleApplyBits |= getHighBit(index);
    }

    /** Returns whether a resolved batch seems to repeat old fills, judging by its first and last. Affects only speed. */
    public boolean isLikelyReplay() {
        return fills.getCount() > 1 && fills.mayBeOld(0) && fills.mayBeOld(fills.getCount() - 1);
    }

    boolean hasOnlyFills() {
        return hasOnlyFills;
    }

    /** Returns the command, or null if it is malformed. Decodes it if it has only fills. */
    public @Nullable Command getCommand(int index) {
        if (hasOnlyFills(index)) {
            return Command.decode(new ByteReader(buffer, getOffset(index), getOffset(index + 1) - getOffset(index)));
        }
        Detail detail = findDetail(index);
        return detail == null ? null : detail.command;
    }

    /** Returns {@link Reason#NONE}, {@link Reason#MALFORMED} or {@link Reason#FORBIDDEN}. */
    public Reason validateCommand(int index, CommandPermissions permissions) {
        boolean isAllowed = true;
        if (hasOnlyFills(index)) {
            for (int fill = getFirstFill(index); fill < getFirstFill(index + 1); fill++) {
                isAllowed &= permissions.allowsTrade(fills.getSource(fill));
            }
        } else {
            Command command = getCommand(index);
            if (command == null) {
                return Reason.MALFORMED;
            }
            isAllowed = permissions.allowsCommand(command);
        }
        return isAllowed ? Reason.NONE : Reason.FORBIDDEN;
    }

    /** Answers a command that is then neither logged nor applied. */
    public void setEarlyResult(int index, Result result) {
        setResult(index, result);
        markEarly(index);
    }

    /** Does {@link #setEarlyResult} for a duplicate that has no reason, without allocation. */
    void setEarlyDuplicate(int index, long originalPosition) {
        setDuplicate(index, originalPosition);
        markEarly(index);
    }

    /** Does {@link #setResult} for a duplicate that has no reason, without allocation. */
    void setDuplicate(int index, long originalPosition) {
        originalPositions[index] = originalPosition;
        lowDuplicateBits |= getLowBit(index);
        highDuplicateBits |= getHighBit(index);
        markForSingleApply(index);
    }

    /** Keeps the commands out of the log that a replica of {@code activeVersion} could not decode. */
    public void rejectCommandsAbove(int activeVersion) {
        for (int index = findSingleApplyCommand(0); index < commandCount; index = findSingleApplyCommand(index + 1)) {
            Detail detail = findDetail(index);
            if (detail != null
                    && !hasEarlyResult(index)
                    && detail.command != null
                    && detail.command.getMinVersion() > activeVersion) {
                setEarlyResult(index, Result.ofRejected(Reason.VERSION_NOT_ACTIVE));
            }
        }
    }

    public boolean hasEarlyResult(int index) {
        return hasBit(lowEarlyBits, highEarlyBits, index);
    }

    /** Copies the commands that have no early result. */
    public void copyLoggedCommands(ByteWriter target) {
        int start = getOffset(0);
        for (int index = findSingleApplyCommand(0); index < commandCount; index = findSingleApplyCommand(index + 1)) {
            if (hasEarlyResult(index)) {
                target.writeRaw(buffer, start, getOffset(index) - start);
                start = getOffset(index + 1);
            }
        }
        target.writeRaw(buffer, start, getOffset(commandCount) - start);
    }

    /** Sets the log position of the first command without an early result. */
    public void setFirstPosition(long position) {
        firstPosition = position;
    }

    /** Sets the result of a logged command. Without one, it counts as applied at its own position. */
    public void setResult(int index, Result result) {
        getOrAddDetail(index).result = result;
    }

    /** Requires that the batch has been applied. */
    public Status getStatus(int index) {
        if (isDuplicate(index)) {
            return Status.DUPLICATE;
        }
        Result result = findResult(index);
        return result == null ? Status.APPLIED : result.status();
    }

    /** Passes the result of every command to {@code sink}, in order. Requires that the batch has been applied. */
    public void emitResults(ResultSink sink) {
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
            position += hasEarlyResult(index) ? 0 : 1;
        }
    }

    byte[] getBuffer() {
        return buffer;
    }

    /** Loads what apply reads and another core wrote. The caller must use the result. */
    long prefetchContents() {
        return fills.prefetchFields()
                + (effectCount > 0
                        ? effects.prefetchContents()
                        : Prefetch.loadRange(buffer, getOffset(0), getOffset(commandCount)));
    }

    /** Returns the number of fills in the commands before {@code index}, which may be the command count. */
    int getFirstFill(int index) {
        return starts[2 * index + 1];
    }

    /** Appends a command that consists of the fills added since the previous one, or else of {@code decoded}. */
    void addCommand(int endOffset, @Nullable Command decoded) {
        if (decoded != null) {
            getOrAddDetail(commandCount).command = decoded;
        }
        int next = 2 * ++commandCount;
        if (next == starts.length) {
            starts = Arrays.copyOf(starts, 2 * next);
        }
        starts[next] = endOffset;
        starts[next + 1] = fills.getCount();
        if (fills.getCount() != getFirstFill(commandCount - 1) + 1) {
            markForSingleApply(commandCount - 1);
            hasOnlyFills &= hasOnlyFills(commandCount - 1);
        }
    }

    private void markEarly(int index) {
        lowEarlyBits |= getLowBit(index);
        highEarlyBits |= getHighBit(index);
    }

    private boolean isDuplicate(int index) {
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

    private int getOffset(int index) {
        return starts[2 * index];
    }

    private @Nullable Result findResult(int index) {
        Detail detail = findDetail(index);
        return detail == null ? null : detail.result;
    }

    private @Nullable Detail findDetail(int index) {
        return details == null ? null : details[index];
    }

    private Detail getOrAddDetail(int index) {
        if (details == null) {
            details = new Detail[MAX_COMMAND_COUNT];
        }
        Detail detail = details[index];
        if (detail == null) {
            detail = new Detail();
            details[index] = detail;
            markForSingleApply(index);
        }
        return detail;
    }
}
