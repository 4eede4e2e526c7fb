package io.ruthven.server.cut;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.LogState.TimeReset;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import java.util.List;

/**
 * Finds the highest position whose log time is not after a given time. Log time never decreases between two resets, so
 * it searches the history itself and needs no index. It blocks for the disk.
 */
public final class TimeSearch {
    private final FillHistory history;
    private final List<TimeReset> resets;
    private final long oldestPosition;
    private final long closedPosition;
    private final long appliedPosition;
    private final long logTimeMicros;

    /** Called on the sequencer. Any thread may use the instance. */
    public TimeSearch(StateMachine state, FillHistory history) {
        this.history = history;
        resets = state.getTimeResets();
        oldestPosition = state.getOldestPosition();
        closedPosition = history.getClosedPosition();
        appliedPosition = state.getPosition();
        logTimeMicros = state.getTimestampMicros();
    }

    /** Returns whether {@link #findPosition} may read closed history. This method reads none. */
    public boolean needsClosedHistory(long timeMicros) {
        if (closedPosition <= oldestPosition) {
            return false;
        }
        // Each range between two resets is searched from its end.
        long firstRangeEnd = resets.stream()
                .mapToLong(reset -> reset.position() - 1)
                .filter(position -> position > oldestPosition)
                .findFirst()
                .orElse(appliedPosition);
        return readTime(closedPosition + 1, firstRangeEnd) > timeMicros;
    }

    /** Throws {@link RequestFailedException} unless the result is final and unambiguous. */
    public long findPosition(long timeMicros) {
        if (timeMicros >= logTimeMicros) {
            throw createRefusal(
                    timeMicros, "is not before the current log time " + EpochMicros.toInstant(logTimeMicros));
        }
        long position = 0;
        long firstPosition = oldestPosition + 1;
        for (TimeReset reset : resets) {
            long lastPosition = reset.position() - 1;
            if (lastPosition >= firstPosition) {
                long found = searchRange(firstPosition, lastPosition, timeMicros);
                // The commands with times after the reset's target happened at unknown times before it.
                long neighbor = timeMicros < reset.toMicros() ? Math.min(found + 1, lastPosition) : found;
                if (neighbor >= firstPosition
                        && readTime(neighbor, lastPosition) > reset.toMicros()
                        && timeMicros < reset.fromMicros()) {
                    throw createRefusal(
                            timeMicros, "is ambiguous, because log time was reset at position " + reset.position());
                }
                position = found < firstPosition ? position : found;
                firstPosition = reset.position();
            }
        }
        long found = searchRange(firstPosition, appliedPosition, timeMicros);
        position = found < firstPosition ? position : found;
        // The commands that create a cluster have log time 0, which is not the time at which they were logged.
        if (position == 0 || readTime(position, appliedPosition) == 0) {
            throw createRefusal(
                    timeMicros, "precedes the retained history, which starts at position " + (oldestPosition + 1));
        }
        return position;
    }

    /**
     * Returns {@code firstPosition - 1} if the whole range is later. Steps double from its end, and enter
     * the closed history only if the position after it is later.
     */
    private long searchRange(long firstPosition, long lastPosition, long timeMicros) {
        long low = firstPosition - 1;
        long high = lastPosition;
        for (long step = 1; low < high; step = Math.min(2 * step, lastPosition)) {
            long minProbe = high > closedPosition ? Math.max(closedPosition + 1, high - step) : high - step;
            long probe = Math.max((low + high + 1) >>> 1, minProbe);
            if (readTime(probe, lastPosition) <= timeMicros) {
                low = probe;
            } else {
                high = probe - 1;
            }
        }
        return low;
    }

    /** Returns the time of the first recorded command in a range. */
    private long readTime(long firstPosition, long lastPosition) {
        for (long position = firstPosition; position <= lastPosition; position++) {
            for (HistoryCursor cursor : history.openParallelCursors(position, position)) {
                for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                    HistoryEntry entry = RecordDecoder.decodeEntry(record);
                    if (entry != null) {
                        return entry.timestampMicros();
                    }
                }
            }
        }
        return Long.MAX_VALUE;
    }

    private static RequestFailedException createRefusal(long timeMicros, String cause) {
        return new RequestFailedException(
                ErrorCode.FAILED_PRECONDITION, "time " + EpochMicros.toInstant(timeMicros) + " " + cause);
    }
}
