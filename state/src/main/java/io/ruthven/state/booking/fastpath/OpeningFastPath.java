package io.ruthven.state.booking.fastpath;

import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.prepare.OpeningEffects;
import io.ruthven.state.prepare.PreparedChange;
import io.ruthven.state.prepare.PreparedOpening;

/**
 * Applies an opening position from its prepared effects, if it certainly succeeds and no split or retirement is involved.
 * In any doubt it leaves the command to the general rules, which give the same state and history bytes.
 */
public final class OpeningFastPath {
    private final BookingContext context;

    public OpeningFastPath(BookingContext context) {
        this.context = context;
    }

    /** Applies {@code opening} at the current log position, or returns false without an effect. */
    public boolean tryApplyOpening(PreparedOpening opening, String principal) {
        OpeningEffects effects = opening.getEffects();
        if (effects == null
                || !context.recorder().isSelfContained()
                || context.catalogs().findShards() != null
                || !context.isNewBooking(opening)) {
            return false;
        }
        PreparedChange change = effects.change();
        int epochDay = opening.getEpochDay();
        if (context.catalogs().getReference().hasLockedUnits(change.instrumentId())
                || !context.getActions()
                        .getSplitsAfter(change.instrumentId(), epochDay - 1)
                        .isEmpty()
                || context.hasBalanceBefore(change.accountId(), change.instrumentId(), epochDay)
                || !context.book().tryAddChanges(change, null, RowDates.encodeOpening(epochDay))) {
            return false;
        }
        context.recorder().recordEncodedBooking(opening, effects.record(), principal);
        context.countBooking(opening);
        context.book().raiseOpeningDate(change.accountId(), change.instrumentId(), epochDay);
        return true;
    }
}
