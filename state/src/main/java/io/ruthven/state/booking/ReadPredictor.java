package io.ruthven.state.booking;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.action.CorporateActionPlan;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.IdentityCheck;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.RemoteRows;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.HistoryRecord;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the leader of a sharded cluster what a command would read in the applied state. A wrong prediction costs a
 * needless watch or a deferral, and changes no result.
 */
public final class ReadPredictor {
    private final BookingContext context;
    private final RemoteRows rows;
    private final Collection<WatchTarget> targets;

    /** The predictions are added to {@code targets}. */
    public ReadPredictor(Ledger ledger, Collection<WatchTarget> targets) {
        context = ledger.getContext();
        rows = Objects.requireNonNull(ledger.findRemoteRows());
        this.targets = targets;
    }

    /** {@code includesChanges} also examines the amounts and dates of trades, adjustments and transfers, which rarely read. */
    public void predictReads(Command command, boolean includesChanges) {
        try {
            if (command instanceof OpeningPosition opening) {
                predictOpening(opening.accountId(), opening.instrumentId(), true);
            } else if (command instanceof OpeningBatch batch) {
                predictBatch(batch);
            } else if (command instanceof CorporateAction action) {
                context.requireInstrument(action.instrumentId());
                if (context.book().hasRows(action.instrumentId())) {
                    targets.add(WatchTarget.ofInstrument(action.instrumentId()));
                }
            } else if (command instanceof UpdateAccount update) {
                if (context.readsAccount(update)) {
                    targets.add(WatchTarget.ofAccount(update.account().id()));
                }
            } else if (includesChanges) {
                IdentityCheck.getBookings(command).forEach(this::predictChanges);
            }
        } catch (RejectionException e) {
            // The command will probably be rejected before it reads anything more.
        }
    }

    private void predictBatch(OpeningBatch batch) {
        for (OpeningRows.Cursor row = batch.rows().openCursor(); row.advance(); ) {
            int accountId = row.getAccountId();
            int instrumentId = row.getInstrumentId();
            predictOpening(accountId, instrumentId, context.book().mayHaveRow(accountId, instrumentId));
        }
    }

    private void predictOpening(int accountId, int instrumentId, boolean readsOwnRow) {
        if (readsOwnRow) {
            targets.add(WatchTarget.ofRow(accountId, instrumentId));
        }
        Catalogs catalogs = context.catalogs();
        if (catalogs.getReference().hasLockedUnits(instrumentId)) {
            Instrument instrument = CorporateActionPlan.requireInstrument(catalogs, instrumentId);
            targets.add(WatchTarget.ofRow(
                    accountId,
                    CorporateActionPlan.findCashInstrument(catalogs, instrument).id()));
        }
    }

    private void predictChanges(Booking booking) {
        if (booking instanceof Amendment amendment) {
            predictNegation(amendment.originalId());
        } else if (booking instanceof Reversal reversal) {
            predictNegation(reversal.originalId());
        }
        if (booking instanceof Fill fill) {
            predictChange(booking, context.evaluateExecution(fill.execution()));
        } else if (booking instanceof Correction correction) {
            predictChange(booking, context.evaluateExecution(correction.execution()));
        } else if (booking instanceof Adjustment adjustment) {
            predictChange(
                    booking,
                    new RowChange(
                            adjustment.accountId(),
                            adjustment.instrumentId(),
                            adjustment.quantity(),
                            adjustment.cash()));
        } else if (booking instanceof Transfer transfer) {
            for (int accountId : List.of(transfer.fromAccountId(), transfer.toAccountId())) {
                predictChange(
                        booking,
                        context.evaluateExecution(new Execution(
                                accountId, transfer.instrumentId(), transfer.quantity(), transfer.price(), 0)));
            }
        }
    }

    /** Predicts nothing if the record of the original is not in memory. */
    private void predictNegation(FillId originalId) {
        CompletableFuture<Optional<HistoryRecord>> lookup = context.recorder().findBookingAsync(originalId);
        if (lookup.isDone() && !lookup.isCompletedExceptionally()) {
            lookup.join()
                    .map(RecordDecoder::decodeBooking)
                    .ifPresent(original ->
                            original.changes().forEach(change -> predictChange((Booking) original.command(), change)));
        }
    }

    private void predictChange(Booking booking, RowChange change) {
        if (!rows.areWithinAllowances(List.of(context.convertToDelta(change, booking)))
                || context.book()
                        .mayPrecedeOpening(
                                change.accountId(), change.instrumentId(), context.getOriginalEpochDay(booking.id()))) {
            targets.add(WatchTarget.ofRow(change.accountId(), change.instrumentId()));
        }
    }
}
