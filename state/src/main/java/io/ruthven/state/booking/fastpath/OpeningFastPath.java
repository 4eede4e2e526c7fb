package io.ruthven.state.booking.fastpath;

import io.ruthven.protocol.command.Result;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.prepare.OpeningEffects;
import io.ruthven.state.prepare.PreparedChange;
import io.ruthven.state.prepare.PreparedOpening;
import io.ruthven.state.prepare.PreparedOpeningBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies an opening position or a batch of them from its prepared effects, if it certainly succeeds and no split or retirement is involved.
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
        if (!isPlainOpening(change, epochDay)
                || !context.book().tryAddChanges(change, null, RowDates.encodeOpening(epochDay))) {
            return false;
        }
        context.recorder().recordEncodedBooking(opening, effects.record(), principal);
        context.countBooking(opening);
        context.book().raiseOpeningDate(change.accountId(), change.instrumentId(), epochDay);
        return true;
    }

    /** Does {@link #tryApplyOpening} for a batch. On a sharded cluster, it declines one that needs a read. */
    public boolean tryApplyBatch(PreparedOpeningBatch prepared, String principal) {
        if (!context.recorder().isSelfContained() || !context.isNewBooking(prepared)) {
            return false;
        }
        OverflowGuard book = context.book();
        int epochDay = prepared.getEpochDay();
        List<PreparedChange> firstOpenings = new ArrayList<>();
        List<PreparedChange> changes = prepared.completeChanges(book.getReference(), firstOpenings);
        if (changes == null
                || !changes.stream().allMatch(change -> isPlainOpening(change, epochDay))
                || !book.tryAddOpenings(changes, epochDay)) {
            return false;
        }
        for (PreparedChange change : firstOpenings) {
            book.markHasRows(change.instrumentIndex(), change.instrumentId());
            book.raiseBoundaryDate(change.instrumentId(), epochDay);
        }
        Result result = Result.ofApplied(context.getPosition());
        context.recorder().recordOpeningBatch(prepared.getBatch(), prepared.getScales(), result, principal);
        context.countEntry(prepared.getBatch(), false);
        ShardCatalog shards = context.catalogs().findCopies();
        if (shards != null) {
            shards.getDurability().addBulkChanges(changes.size());
        }
        return true;
    }

    /** Returns whether the row certainly has no earlier balance, and no split or retirement concerns its instrument. */
    private boolean isPlainOpening(PreparedChange change, int epochDay) {
        int accountId = change.accountId();
        int instrumentId = change.instrumentId();
        return !context.catalogs().getReference().hasLockedUnits(instrumentId)
                && context.getActions()
                        .getSplitsAfter(instrumentId, epochDay - 1)
                        .isEmpty()
                && (context.catalogs().findShards() == null
                        ? !context.hasBalanceBefore(accountId, instrumentId, epochDay)
                        : !context.book().mayHaveRow(accountId, instrumentId));
    }
}
