package io.ruthven.state.booking;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowBooking;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.action.ActionRules;
import io.ruthven.state.booking.action.CorporateActionPlan;
import io.ruthven.state.booking.action.PlannedChanges;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.OpeningBatchRows;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.StagedChanges;
import io.ruthven.state.booking.trade.AttemptOrder;
import io.ruthven.state.booking.trade.TradeRules;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bookings of one command, whose identities are new. Staging, by a visit, changes no shared state, and a later
 * booking sees the earlier ones. Either a method throws {@link RejectionException} or {@link #stageAndCommit} applies all.
 */
final class Transaction implements Booking.Visitor {
    private final BookingContext context;
    private final ActionRules actions;
    private final StagedChanges changes;
    private final TradeRules trades;
    private final List<Runnable> commitActions = new ArrayList<>();

    /** Present if the only booking is a corporate action or its reversal. */
    private @Nullable PlannedChanges bulkChanges;

    private Transaction(BookingContext context, ActionRules actions, AttemptOrder attempts) {
        this.context = context;
        this.actions = actions;
        this.changes = new StagedChanges(context);
        this.trades = new TradeRules(context, changes, attempts);
    }

    /** Applies all of {@code bookings} or throws. After an overflow, it omits the pending amendments that cause one. */
    static Result applyBookings(
            BookingContext context, ActionRules actions, List<? extends Booking> bookings, String principal) {
        AttemptOrder attempts = new AttemptOrder(context, bookings);
        Transaction transaction = new Transaction(context, actions, attempts);
        try {
            return transaction.stageAndCommit(bookings, principal);
        } catch (RejectionException e) {
            attempts.recordRejection();
            if (e.getResult().reason() != Reason.OVERFLOW || !transaction.trades.hasAttachedPending()) {
                throw e;
            }
        }
        Transaction retry = new Transaction(context, actions, new AttemptOrder(context, bookings));
        retry.trades.enableOverflowChecks();
        return retry.stageAndCommit(bookings, principal);
    }

    @Override
    public void visitFill(Fill fill) {
        trades.stageFill(fill);
    }

    @Override
    public void visitAmendment(Amendment amendment) {
        trades.stageAmendment(amendment);
    }

    @Override
    public void visitOpeningPosition(OpeningPosition opening) {
        RowChange change = evaluateRowBooking(opening);
        int epochDay = opening.id().getEpochDay();
        rejectIf(
                context.hasBalanceBefore(opening.accountId(), opening.instrumentId(), epochDay),
                Reason.ROW_HAS_BALANCE);
        rejectIf(mayHaveRetiredRow(opening.accountId(), opening.instrumentId()), Reason.ROW_HAS_BALANCE);
        changes.addBooking(opening, List.of(change), epochDay - 1);
        if (context.hasFeature(Feature.DATED_OPENINGS)) {
            commitActions.add(
                    () -> context.book().raiseOpeningDate(opening.accountId(), opening.instrumentId(), epochDay));
        }
    }

    @Override
    public void visitOpeningBatch(OpeningBatch batch) {
        OpeningBatchRows rows = OpeningBatchRows.resolve(context, batch);
        int epochDay = batch.id().getEpochDay();
        for (Delta row : rows.deltas()) {
            if (context.book().mayHaveRow(row.accountId(), row.instrumentId())) {
                rejectIf(
                        context.hasBalanceBefore(row.accountId(), row.instrumentId(), epochDay),
                        Reason.ROW_HAS_BALANCE);
            }
            rejectIf(mayHaveRetiredRow(row.accountId(), row.instrumentId()), Reason.ROW_HAS_BALANCE);
        }
        changes.addOpeningBatch(rows);
        commitActions.add(() -> rows.deltas()
                .forEach(row -> context.book().raiseBatchOpeningDate(row.accountId(), row.instrumentId(), epochDay)));
    }

    @Override
    public void visitAdjustment(Adjustment adjustment) {
        changes.addBooking(
                adjustment,
                List.of(evaluateRowBooking(adjustment)),
                adjustment.id().getEpochDay());
    }

    @Override
    public void visitTransfer(Transfer transfer) {
        context.requireInstrument(transfer.instrumentId());
        RowChange sale = evaluatePurchase(transfer, transfer.fromAccountId()).negate();
        RowChange purchase = evaluatePurchase(transfer, transfer.toAccountId());
        changes.addBooking(transfer, List.of(sale, purchase), transfer.id().getEpochDay());
    }

    @Override
    public void visitCorporateAction(CorporateAction action) {
        bulkChanges = actions.takePlan(action);
        commitActions.add(() -> actions.registerAction(action, context.getPosition()));
    }

    @Override
    public void visitReversal(Reversal reversal) {
        FillId originalId = reversal.originalId();
        HistoryEntry original = findReversibleEntry(originalId);
        if (original.command() instanceof CorporateAction action) {
            actions.checkReversal(reversal, action, original.position());
            bulkChanges = actions.takePlan(reversal);
            ReferenceCatalog reference = context.catalogs().getReference();
            commitActions.add(
                    () -> reference.removeAction(action.instrumentId(), original.position(), context.getPosition()));
            if (!context.hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)) {
                commitActions.add(() -> reference.removeVersion1Action(action.instrumentId(), original.position()));
            }
        } else if (original.command() instanceof OpeningBooking) {
            negateChanges(reversal, original, originalId.getEpochDay() - 1);
            changes.markOpeningAsCleared(originalId.getEpochDay());
            for (RowChange row : original.changes()) {
                commitActions.add(() ->
                        context.book().clearOpening(row.accountId(), row.instrumentId(), originalId.getEpochDay()));
            }
        } else {
            negateChanges(reversal, original, originalId.getEpochDay());
        }
        commitActions.add(() -> context.recorder().recordReversal(originalId, context.getPosition()));
    }

    private Result stageAndCommit(List<? extends Booking> bookings, String principal) {
        Set<FillId> ids = new HashSet<>();
        for (Booking booking : bookings) {
            rejectIf(bookings.size() > 1 && !ids.add(booking.id()), Reason.REPEATED_GROUP_MEMBER);
            booking.accept(this);
        }
        trades.checkPendingLimits();
        Result result = new Result(Status.APPLIED, context.getPosition(), trades.getReason());
        if (bulkChanges != null) {
            bulkChanges.commit(context, result, principal);
        } else {
            changes.commit(result, principal);
        }
        trades.commit();
        commitActions.forEach(Runnable::run);
        return result;
    }

    /**
     * Only the instrument and the account of a retired row are kept, so each combination of those counts as one. Before
     * version 3, the only trace of the account is its cash.
     */
    private boolean mayHaveRetiredRow(int accountId, int instrumentId) {
        Catalogs catalogs = context.catalogs();
        if (!catalogs.getReference().hasLockedUnits(instrumentId)) {
            return false;
        }
        Instrument instrument = CorporateActionPlan.requireInstrument(catalogs, instrumentId);
        return catalogs.getReference().hasRetiredRows(accountId)
                || context.book()
                                .findBalance(
                                        accountId,
                                        CorporateActionPlan.findCashInstrument(catalogs, instrument)
                                                .id())
                        != null;
    }

    private HistoryEntry findReversibleEntry(FillId id) {
        context.rejectIfClosed(id);
        HistoryEntry entry = context.recorder().findBooking(id);
        if (entry == null) {
            throw new RejectionException(Reason.ORIGINAL_NOT_FOUND, 0);
        }
        rejectIf(entry.command() instanceof Reversal || entry.command() instanceof Retirement, Reason.NOT_REVERSIBLE);
        Long reversalPosition = context.recorder().findReversalPosition(id);
        if (reversalPosition != null) {
            throw new RejectionException(Reason.ALREADY_REVERSED, reversalPosition);
        }
        return entry;
    }

    private void negateChanges(Reversal reversal, HistoryEntry original, int unitsEpochDay) {
        original.changes()
                .forEach(change ->
                        context.rejectIfSuperseded(change.instrumentId(), original.position(), unitsEpochDay));
        changes.addBooking(
                reversal, original.changes().stream().map(RowChange::negate).toList(), unitsEpochDay);
    }

    private RowChange evaluateRowBooking(RowBooking booking) {
        context.requireInstrument(booking.instrumentId());
        context.requireAccount(booking.accountId());
        return new RowChange(booking.accountId(), booking.instrumentId(), booking.quantity(), booking.cash());
    }

    private RowChange evaluatePurchase(Transfer transfer, int accountId) {
        return context.evaluateExecution(
                new Execution(accountId, transfer.instrumentId(), transfer.quantity(), transfer.price(), 0));
    }
}
