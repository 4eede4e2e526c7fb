package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.PreloadedRecords;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commands on their way through the pipeline. One thread uses a batch at a time. Outside this package, the
 * output of each stage is read-only.
 *
 * <p>A command that has only fills, alone or as a group, is never decoded into objects unless it fails or repeats.
 * A <em>batch-eligible</em> command is a single fill about which no stage has found anything. Consecutive ones form a
 * <em>span</em>, which the sequencer handles as a whole. All other commands are applied singly.
 */
public final class PreparedBatch {
    public static final int MAX_COMMAND_COUNT = 128;
    private static final byte[] NO_BYTES = {};

    private final ParsedCommands commands = new ParsedCommands();
    private final Resolution resolution = new Resolution(commands.fills);
    private final BatchResults results = new BatchResults();
    private @Nullable PreloadedRecords preloadedRecords;

    /** Empties the batch, whose first command will be at {@code offset}. */
    public void reset(byte[] newBuffer, int offset) {
        commands.reset(newBuffer, offset);
        resolution.clear();
        results.clear();
        preloadedRecords = null;
    }

    /** Drops every reference, so that an idle batch retains neither its buffer nor a discarded state. */
    public void clear() {
        reset(NO_BYTES, 0);
    }

    /** Takes back the last command. Returns its offset in the buffer. */
    public int removeLastCommand() {
        return commands.removeLastCommand();
    }

    public byte[] getBuffer() {
        return commands.getBuffer();
    }

    public int getCommandCount() {
        return commands.getCommandCount();
    }

    public FillList getFills() {
        return commands.fills;
    }

    /** Returns the number of fills in the commands before {@code index}, which may be the command count. */
    public int getFirstFill(int index) {
        return commands.getFirstFill(index);
    }

    public boolean hasOnlyFills() {
        return commands.hasOnlyFills();
    }

    public boolean hasOnlyFills(int index) {
        return commands.getFillCount(index) > 0;
    }

    /** Returns whether the command is one fill, or a group of only that fill. */
    public boolean isSingleFill(int index) {
        return commands.getFillCount(index) == 1;
    }

    /** Returns the command, or null if it is malformed. Decodes it if it has only fills. */
    public @Nullable Command getCommand(int index) {
        return commands.getCommand(index);
    }

    /** Returns {@link Reason#NONE}, {@link Reason#MALFORMED} or {@link Reason#FORBIDDEN}. */
    public Reason validateCommand(int index, CommandPermissions permissions) {
        return commands.validateCommand(index, permissions);
    }

    /** Returns the effects of the leading fills of a resolved batch, perhaps of none. The sequencer computes the others. */
    public FillEffects getEffects() {
        return resolution.effects;
    }

    /** Returns null unless the command at {@code index} of a resolved batch is an opening position or a first amendment, and probably new. */
    public @Nullable PreparedBooking findBooking(int index) {
        return resolution.bookings == null ? null : resolution.bookings.findBooking(index);
    }

    /** Loads what admission and preloading read for the bookings of {@link #findBooking}. */
    public void prefetchBookingKeys() {
        if (resolution.bookings != null) {
            resolution.bookings.prefetchKeys();
        }
    }

    /** Loads what apply reads for the bookings of {@link #findBooking}. */
    public void prefetchBookings() {
        if (resolution.bookings != null) {
            resolution.bookings.prefetchContents();
        }
    }

    /** Returns the history records that were requested for the amendments and reversals, or null if none were. */
    public @Nullable PreloadedRecords getPreloadedRecords() {
        return preloadedRecords;
    }

    public void setPreloadedRecords(PreloadedRecords records) {
        preloadedRecords = records;
    }

    /** Returns a filter for the keys with which the fills were not compared when they were resolved. */
    public KeyFilter getUncheckedKeys() {
        return resolution.getUncheckedKeys();
    }

    /** Returns whether no batch-eligible fill was booked when {@link RetryFinder} ran. Apply detects later originals. */
    public boolean areRepeatsMarked() {
        return resolution.areRepeatsMarked;
    }

    /** Makes admission also detect the originals that were booked after {@link RetryFinder} ran. */
    public void requireCurrentRepeats() {
        resolution.areRepeatsMarked = false;
    }

    /** Returns whether a resolved batch seems to repeat old fills, judging by its first and last. Affects only speed. */
    public boolean isLikelyReplay() {
        FillList fills = getFills();
        return fills.getCount() > 1 && fills.mayBeOld(0) && fills.mayBeOld(fills.getCount() - 1);
    }

    /** Loads what apply reads and another core wrote. */
    public void prefetchContents() {
        Prefetch.keepLoads(getFills().prefetchFields()
                + (getEffects().getEnd() > 0
                        ? getEffects().prefetchContents()
                        : Prefetch.loadRange(
                                getBuffer(), commands.getOffset(0), commands.getOffset(getCommandCount()))));
    }

    /** Returns the index of the first single-apply command from {@code startIndex} on, or else the command count. */
    public int findSingleApplyCommand(int startIndex) {
        return Math.min(getCommandCount(), results.findSingleApplyCommand(startIndex));
    }

    /** Answers a command that is then neither logged nor applied. */
    public void setEarlyResult(int index, Result result) {
        setResult(index, result);
        results.markEarly(index);
    }

    /** Does {@link #setEarlyResult} for the duplicate of a fill that has no amendment, without allocation. */
    public void setEarlyDuplicate(int index, long originalPosition) {
        setDuplicate(index, originalPosition);
        results.markEarly(index);
    }

    /** Returns whether the result is that of {@link #setEarlyDuplicate}. */
    public boolean isUnamendedDuplicate(int index) {
        return results.isEarly(index) && results.isDuplicate(index);
    }

    /** Takes back an early result, so that the command is logged and applied. */
    public void discardEarlyResult(int index) {
        results.discardResult(index);
    }

    public boolean hasEarlyResult(int index) {
        return results.isEarly(index);
    }

    /** Keeps the commands out of the log that a replica of {@code activeVersion} could not decode. */
    public void rejectCommandsAbove(int activeVersion) {
        for (int index = findSingleApplyCommand(0);
                index < getCommandCount();
                index = findSingleApplyCommand(index + 1)) {
            Command command = hasOnlyFills(index) || hasEarlyResult(index) ? null : getCommand(index);
            if (command != null && command.getMinVersion() > activeVersion) {
                setEarlyResult(index, Result.ofRejected(Reason.VERSION_NOT_ACTIVE));
            }
        }
    }

    /** Copies the commands that have no early result. */
    public void copyLoggedCommands(ByteWriter target) {
        int start = commands.getOffset(0);
        for (int index = findSingleApplyCommand(0);
                index < getCommandCount();
                index = findSingleApplyCommand(index + 1)) {
            if (hasEarlyResult(index)) {
                target.writeRaw(getBuffer(), start, commands.getOffset(index) - start);
                start = commands.getOffset(index + 1);
            }
        }
        target.writeRaw(getBuffer(), start, commands.getOffset(getCommandCount()) - start);
    }

    /** Sets the log position of the first command without an early result. */
    public void setFirstPosition(long position) {
        results.setFirstPosition(position);
    }

    /** Sets the result of a logged command. Without one, it counts as applied at its own position. */
    public void setResult(int index, Result result) {
        results.setResult(index, result);
    }

    /** Does {@link #setResult} for a duplicate that has no reason, without allocation. */
    public void setDuplicate(int index, long originalPosition) {
        results.setDuplicate(index, originalPosition);
    }

    /** Requires that the batch has been applied. */
    public Status getStatus(int index) {
        return results.getStatus(index);
    }

    /** Returns null for a command that has simply applied at its own position, or has no result yet. */
    public @Nullable Result getResult(int index) {
        return results.getResult(index);
    }

    /** Passes the result of every command to {@code sink}, in order. Requires that the batch has been applied. */
    public void emitResults(ResultSink sink) {
        results.emitResults(getCommandCount(), sink);
    }

    Resolution getResolution() {
        return resolution;
    }

    void markForSingleApply(int index) {
        results.markForSingleApply(index);
    }

    void addCommand(int endOffset, @Nullable Command decoded) {
        commands.addCommand(endOffset, decoded);
        if (!isSingleFill(getCommandCount() - 1)) {
            markForSingleApply(getCommandCount() - 1);
        }
    }
}
