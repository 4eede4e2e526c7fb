package io.ruthven.state.booking.fastpath;

import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.prepare.AmendmentEffects;
import io.ruthven.state.prepare.BookingPlanner;
import io.ruthven.state.prepare.PreparedAmendment;
import io.ruthven.state.prepare.PreparedChange;
import org.jspecify.annotations.Nullable;

/**
 * Applies the first amendment of a fill from its prepared effects, if it certainly succeeds and no pending amendment,
 * split, expiry or opening position is involved. In any doubt it leaves the command to the general rules, which give the
 * same state and history bytes for the commands that both accept.
 */
public final class AmendmentFastPath {
    private final BookingContext context;
    private final HistoryRecorder recorder;
    private final OverflowGuard book;
    private final BookingPlanner planner;

    public AmendmentFastPath(BookingContext context, BookingPlanner planner) {
        this.context = context;
        this.recorder = context.recorder();
        this.book = context.book();
        this.planner = planner;
    }

    /** Applies {@code amendment} at the current log position, or returns false without an effect. */
    public boolean tryApplyAmendment(PreparedAmendment amendment, String principal) {
        AmendmentEffects effects = context.isFirstAmendment(amendment) ? getOrComputeEffects(amendment) : null;
        if (effects == null
                || isAffectedByLaterBooking(amendment, effects, effects.removed())
                || isAffectedByLaterBooking(amendment, effects, effects.added())
                || !book.tryAddChanges(effects.removed(), effects.added(), amendment.getEpochDay())) {
            return false;
        }
        recorder.recordFirstAmendment(amendment, effects.records(), principal);
        context.countBooking(amendment);
        return true;
    }

    /** An original that applied after the batch was resolved is among the newest records, so its lookup reads no disk. */
    private @Nullable AmendmentEffects getOrComputeEffects(PreparedAmendment amendment) {
        PreparedAmendment.Original original = amendment.getOriginal();
        if (original != null) {
            return original.effects();
        }
        HistoryRecord record = recorder.findRecord(amendment.getAmendment().originalId(), ChainKeys.BOOKING_REVISION);
        return record == null ? null : planner.planAmendment(amendment.getAmendment(), record, book.getReference());
    }

    /** Returns whether a split, an expiry or an opening position of the instrument of {@code change} may follow the fill. */
    private boolean isAffectedByLaterBooking(
            PreparedAmendment amendment, AmendmentEffects effects, @Nullable PreparedChange change) {
        if (change == null) {
            return false;
        }
        int rootEpochDay = amendment.getOriginalEpochDay();
        try {
            context.rejectIfFillSuperseded(change.instrumentId(), effects.rootPosition(), rootEpochDay);
        } catch (RejectionException e) {
            return true;
        }
        return book.getInstruments().mayPrecedeBoundary(change.instrumentIndex(), rootEpochDay);
    }
}
