package io.ruthven.state.booking.fastpath;

import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.booking.context.InstrumentTable;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.booking.context.PendingFilter;
import io.ruthven.state.booking.context.SourceCounters;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.prepare.EffectCalculator;
import io.ruthven.state.prepare.FillEffects;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedBatch;

/**
 * Applies fills and groups of fills without allocation, if they certainly succeed. In any doubt it leaves the command to
 * {@link Transaction}, which gives the same state and history bytes for the commands that both accept.
 *
 * <p>Each step is a short loop over a range of the batch's fills, from {@code start} to {@code end} exclusive, so that
 * their cache misses overlap. A step that checks returns the index of the first fill that fails, or else {@code end}.
 */
public final class FillFastPath {
    private final BookingContext context;
    private final Catalogs catalogs;
    private final HistoryRecorder recorder;
    private final OverflowGuard book;
    private final InstrumentTable instruments;
    private final SourceCounters counters;
    private final PendingFilter pendingFilter;

    private final EffectCalculator calculator;

    public FillFastPath(BookingContext context) {
        this.context = context;
        catalogs = context.catalogs();
        recorder = context.recorder();
        book = context.book();
        instruments = book.getInstruments();
        calculator = new EffectCalculator(book.getReference(), recorder::isSelfContained);
        counters = context.counters();
        pendingFilter = context.pendingFilter();
    }

    /** The batch was written by another core, and the keys are scattered over memory. */
    public void prefetchBatch(PreparedBatch batch) {
        batch.prefetchContents();
        context.prefetchKeys(batch);
    }

    /** Implements {@link Ledger#applySpan}. */
    public int applySpan(PreparedBatch batch, int commandIndex) {
        int start = batch.getFirstFill(commandIndex);
        int end = checkDatesAndAmendments(
                batch.getFills(), start, start + context.countUnbookedFills(batch, commandIndex));
        if (start == end || context.attribution().needsEntry()) {
            return 0;
        }
        FillEffects effects = calculator.getOrComputeEffects(batch, start, end);
        end = raiseBounds(batch.getFills(), effects, start, Math.min(end, effects.getEnd()));
        if (start == end) {
            return 0;
        }
        LogState log = catalogs.getLog();
        addToRows(batch, effects, start, end);
        recordFills(batch, effects, start, end, log.getPosition() + 1);
        log.advancePosition(end - start);
        return end - start;
    }

    public boolean tryApplyCommand(PreparedBatch batch, int commandIndex) {
        int start = batch.getFirstFill(commandIndex);
        int end = batch.getFirstFill(commandIndex + 1);
        if (start == end
                || context.attribution().needsEntry()
                || checkIdentities(batch, start, end) < end
                || checkDatesAndAmendments(batch.getFills(), start, end) < end) {
            return false;
        }
        FillEffects effects = calculator.getOrComputeEffects(batch, start, end);
        int raisedEnd = effects.getEnd() < end ? start : raiseBounds(batch.getFills(), effects, start, end);
        if (raisedEnd < end) {
            for (int index = start; index < raisedEnd; index++) {
                book.refundFill(batch.getFills(), effects, index);
            }
            return false;
        }
        addToRows(batch, effects, start, end);
        for (int index = start; index < end; index++) {
            recordFills(batch, effects, index, index + 1, catalogs.getLog().getPosition());
        }
        return true;
    }

    /** Repeats the effect of the recorded fill at {@code index} on its row and on the statistics. */
    public boolean tryReplayFill(FillList fills, int index, long position, long timestampMicros) {
        FillEffects effects = calculator.computeAmounts(fills, index, index + 1);
        if (effects.getEnd() == index) {
            return false;
        }
        markInstruments(fills, effects, index, index + 1);
        book.addFills(fills, effects, index, index + 1);
        counters.countFills(fills, index, index + 1, position, timestampMicros);
        return true;
    }

    private int checkIdentities(PreparedBatch batch, int start, int end) {
        int index = start;
        while (index < end
                && !context.mayBeBooked(batch, index)
                && !batch.getFills().repeatsHash(start, index)) {
            index++;
        }
        return index;
    }

    /** Checks that each fill's date is open and that no pending amendment names it. */
    private int checkDatesAndAmendments(FillList fills, int start, int end) {
        ClosedDates closedDates = catalogs.getClosedDates();
        if (pendingFilter.isEmpty() && !closedDates.isClosed(fills.getMinEpochDay())) {
            return end;
        }
        int index = start;
        while (index < end
                && !closedDates.isClosed(fills.getEpochDay(index))
                && !pendingFilter.mayAwait(fills.getHash(index))) {
            index++;
        }
        return index;
    }

    /** Also checks that no fill precedes an opening position or a split. */
    private int raiseBounds(FillList fills, FillEffects effects, int start, int end) {
        int index = start;
        while (index < end
                && !instruments.mayPrecedeBoundary(effects.getInstrumentIndex(index), effects.getTradeDate(index))
                && book.tryRaiseBounds(fills, effects, index)) {
            index++;
        }
        return index;
    }

    private void addToRows(PreparedBatch batch, FillEffects effects, int start, int end) {
        // A batch has effects only for instruments with rows.
        if (effects != batch.getEffects()) {
            markInstruments(batch.getFills(), effects, start, end);
        }
        book.addFills(batch.getFills(), effects, start, end);
    }

    private void recordFills(PreparedBatch batch, FillEffects effects, int start, int end, long firstPosition) {
        recorder.getRecentFills().addFills(batch, start, end, firstPosition);
        counters.countFills(
                batch.getFills(), start, end, firstPosition, catalogs.getLog().getTimestampMicros());
        recorder.recordFills(
                effects, start, end, firstPosition, context.attribution().createStamp());
    }

    private void markInstruments(FillList fills, FillEffects effects, int start, int end) {
        for (int index = start; index < end; index++) {
            book.markHasRows(effects.getInstrumentIndex(index), fills.getInstrumentId(index));
        }
    }
}
