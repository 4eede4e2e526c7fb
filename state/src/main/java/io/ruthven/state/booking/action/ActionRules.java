package io.ruthven.state.booking.action;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.InstrumentBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans corporate actions and their reversals, on workers if asked in time, and keeps the catalog of actions. */
public final class ActionRules {
    /** {@code outcome} returns the changes or throws the rejection. */
    private record Plan(BackOfficeBooking booking, long position, Supplier<PlannedChanges> outcome) {}

    private final BookingContext context;
    private final StagingRules staging;

    /** Set by a worker, which {@link #planAhead} has started. */
    private volatile @Nullable Plan preparedPlan;

    public ActionRules(BookingContext context) {
        this.context = context;
        staging = new StagingRules(context);
    }

    public StagingRules getStaging() {
        return staging;
    }

    /** Implements {@link Ledger#planAhead}. */
    public CompletableFuture<Void> planAhead(BackOfficeBooking booking, Executor workers) {
        if (staging.hasOutcome(booking, context.getPosition() + 1)) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<?> originalCached = booking instanceof Reversal reversal
                ? context.recorder().findBookingAsync(reversal.originalId())
                : CompletableFuture.allOf();
        return originalCached.thenCompose(unused -> startPlanning(booking, workers));
    }

    private CompletableFuture<Void> startPlanning(BackOfficeBooking booking, Executor workers) {
        if (booking instanceof Reversal reversal && findActionEntry(reversal.originalId()) == null) {
            return CompletableFuture.allOf();
        }
        long position = context.getPosition() + 1;
        Function<List<DatedRows>, BulkChanges> planner = createPlanner(booking, position);
        CompletableFuture<List<DatedRows>> read = booking instanceof CorporateAction action
                ? context.book().getRowReader().readInstrumentRows(action.instrumentId())
                : CompletableFuture.completedFuture(List.of());
        if (read == null) {
            return CompletableFuture.allOf();
        }
        return read.thenAcceptAsync(
                rows -> {
                    try {
                        BulkChanges changes = planner.apply(rows);
                        preparedPlan = new Plan(booking, position, () -> changes);
                    } catch (RejectionException e) {
                        preparedPlan = new Plan(booking, position, () -> {
                            throw e;
                        });
                    }
                },
                workers);
    }

    /** Returns the changes of an action, or of the reversal of one, at the current position. */
    public PlannedChanges takePlan(BackOfficeBooking booking) {
        if (staging.hasOutcome(booking, context.getPosition())) {
            return staging.takeOutcome();
        }
        Plan plan = preparedPlan;
        preparedPlan = null;
        if (plan != null
                && plan.position() == context.getPosition()
                && plan.booking().equals(booking)) {
            return plan.outcome().get();
        }
        List<DatedRows> rows = booking instanceof CorporateAction action
                ? context.book().getRowReader().findInstrumentRows(action.instrumentId())
                : List.of();
        return createPlanner(booking, context.getPosition()).apply(rows);
    }

    /** Rejects the reversal of the action at {@code position} if a later action has used its result. */
    public void checkReversal(Reversal reversal, CorporateAction action, long position) {
        // The dates in between would keep the new units, although no later booking of theirs would be converted.
        rejectIf(
                context.hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)
                        && action instanceof Split
                        && reversal.id().getEpochDay() > action.id().getEpochDay(),
                Reason.NOT_REVERSIBLE);
        // Retiring an instrument discards the later actions that would forbid the reversal.
        context.requireInstrument(action.instrumentId());
        context.rejectIfSuperseded(action.instrumentId(), position, action.id().getEpochDay());
        if (action instanceof Expiry expiry && expiry.delivery() != null) {
            context.rejectIfSuperseded(
                    expiry.delivery().instrumentId(),
                    position,
                    context.hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)
                            ? context.getActions().getTermsEpochDay(expiry)
                            : expiry.id().getEpochDay());
        }
    }

    /** Updates the reference data for an action that was applied at {@code position}. */
    public void registerAction(CorporateAction action, long position) {
        ReferenceCatalog reference = context.catalogs().getReference();
        if (!context.hasFeature(Feature.DATED_ACTIONS)) {
            reference.putVersion1Action(action.instrumentId(), position);
            return;
        }
        action.acceptAction(new CorporateAction.ActionVisitor() {
            @Override
            public void visitExpiry(Expiry expiry) {
                reference.setActions(reference.getActions().withExpiry(new BookedAction<>(position, position, expiry)));
            }

            @Override
            public void visitSplit(Split split) {
                reference.setActions(reference.getActions().withSplit(new BookedAction<>(position, position, split)));
                context.book()
                        .raiseBoundaryDate(split.instrumentId(), split.id().getEpochDay());
            }

            @Override
            public void visitRetirement(Retirement retirement) {
                if (retirement.removesInstrument()) {
                    reference.retireInstrument(
                            retirement.instrumentId(), context.catalogs().getLog());
                    context.book().removeInstrument(retirement.instrumentId());
                } else if (context.catalogs().getLog().hasFeature(Feature.RETIREMENT_RECORDS)) {
                    reference.lockUnits(retirement.instrumentId());
                }
            }
        });
    }

    /** Registers each instrument's latest action of version 1 if its date is open, so that every replica has its record. */
    public void importVersion1Actions() {
        OpenHistory history = new OpenHistory(context, context.catalogs().copy(), context.getPosition() - 1);
        for (ReferenceCatalog.Version1Action known :
                context.catalogs().getReference().getVersion1Actions()) {
            history.findAction(known.position()).ifPresent(action -> registerAction(action, known.position()));
        }
    }

    /** Registers the splits and opening positions of version 1 that version 2 does not know, if their dates are open. */
    public void importVersion1Bookings() {
        long lastPosition = context.catalogs().getLog().getActivationPosition() - 1;
        new OpenHistory(context, context.catalogs().copyWithoutClients(), context.getPosition() - 1)
                .readBackOfficeEntries(lastPosition, entry -> {
                    if (entry.continuation()
                            || !(entry.command() instanceof InstrumentBooking booking)
                            || !context.catalogs().getReference().hasInstrument(booking.instrumentId())
                            || context.recorder().findReversalPosition(booking.id()) != null) {
                        return;
                    }
                    if (booking instanceof OpeningPosition opening) {
                        importOpening(opening);
                    } else if (booking instanceof Split split
                            && context.getActions().getSplits(split.instrumentId()).stream()
                                    .noneMatch(known -> known.position() == entry.position())) {
                        registerAction(split, entry.position());
                    }
                });
    }

    /** Version 1 dates an opening position the day before. A row with an even earlier date has nothing left to protect. */
    private void importOpening(OpeningPosition opening) {
        int epochDay = opening.id().getEpochDay();
        Balance balance = context.book().findBalance(opening.accountId(), opening.instrumentId());
        if (balance != null && balance.firstTradeDate() == epochDay - 1) {
            RowChange noChange =
                    new RowChange(opening.accountId(), opening.instrumentId(), BigDecimal.ZERO, BigDecimal.ZERO);
            context.book().addDelta(context.convertToDelta(noChange, opening));
            context.book().raiseOpeningDate(opening.accountId(), opening.instrumentId(), epochDay);
        }
    }

    /** Captures the state, so that any thread may apply the result to the rows of the booking's instrument. */
    private Function<List<DatedRows>, BulkChanges> createPlanner(BackOfficeBooking booking, long position) {
        Catalogs catalogs = context.catalogs().copyWithoutClients();
        OpenHistory history = new OpenHistory(context, catalogs, position - 1);
        InlinePlan plan = new InlinePlan(position, catalogs, history);
        if (booking instanceof CorporateAction action) {
            return rows -> plan.planAction(action, rows);
        }
        Reversal reversal = (Reversal) booking;
        HistoryEntry entry = Objects.requireNonNull(findActionEntry(reversal.originalId()));
        BookedAction<?> reversed = history.findBookedAction((CorporateAction) entry.command(), entry.position());
        return rows -> plan.planReversal(reversal, reversed);
    }

    private @Nullable HistoryEntry findActionEntry(FillId id) {
        HistoryEntry entry = context.recorder().findBooking(id);
        return entry != null && entry.command() instanceof CorporateAction ? entry : null;
    }
}
