package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.state.booking.action.ActionRules;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells the leader how much work an action or a reversal is, and creates staged plans. Changes no state. */
public final class PlanFactory {
    private final BookingContext context;
    private final ActionRules actions;

    public PlanFactory(BookingContext context, ActionRules actions) {
        this.context = context;
        this.actions = actions;
    }

    /** Finds what {@code booking} would plan, which for a reversal may be nothing. The future completes on the sequencer. */
    public CompletableFuture<Optional<PlanSubject>> findSubject(BackOfficeBooking booking) {
        if (booking instanceof Reversal reversal) {
            return context.recorder()
                    .findBookingAsync(reversal.originalId())
                    .thenApply(record -> record.map(RecordDecoder::decodeBooking)
                            .filter(entry -> entry.command() instanceof Split || entry.command() instanceof Expiry)
                            .map(entry ->
                                    new PlanSubject(booking, (CorporateAction) entry.command(), entry.position())));
        }
        return CompletableFuture.completedFuture(
                booking instanceof CorporateAction action
                        ? Optional.of(new PlanSubject(booking, action, 0))
                        : Optional.empty());
    }

    /** Returns a bound on the positions of the history that an inline plan would read, whatever the rows. */
    public long countScannedPositions(PlanSubject subject) {
        OpenHistory history = new OpenHistory(context, context.catalogs(), context.getPosition());
        if (subject.reversedPosition() == 0) {
            return history.countLaterPositions(subject.action());
        }
        BookedAction<?> reversed = history.findBookedAction(subject.action(), subject.reversedPosition());
        return reversed.lastPosition() - reversed.position();
    }

    /** Returns false if the instrument certainly has at most {@code rowCount} rows. */
    public boolean mayExceedRowCount(int instrumentId, int rowCount) {
        ReferenceCatalog reference = context.catalogs().getReference();
        return reference.getAccountIds().getIdCount() > rowCount
                && reference.hasInstrument(instrumentId)
                && context.book().hasRows(instrumentId);
    }

    public StagedPlan createPlan(PlanSubject subject) {
        return new StagedPlan(context, actions, subject);
    }
}
