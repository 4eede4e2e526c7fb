package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.RowScan;
import io.ruthven.state.booking.action.ActionRules;
import io.ruthven.state.booking.action.CorporateActionPlan;
import io.ruthven.state.booking.action.DatedChangeReader;
import io.ruthven.state.booking.action.LaterQuantities;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.action.ReversalPlan;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.StagedChange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plans an action or a reversal while other commands apply. It starts from the rows at one position. Each <em>round</em>
 * then follows the history to a later position, and plans the accounts again that have changed.
 *
 * <p>The sequencer calls the methods, except where noted, and none while a worker uses the plan.
 */
public final class StagedPlan {
    /** The heap for a row of the private table. */
    private static final int BYTES_PER_ROW = 60;

    /** The heap for a change, in the store and in the logged parts. A reversal also stores its source. */
    private static final int BYTES_PER_CHANGE = 50;

    /** The further heap for a row with bookings of a split's ex-date, whose sum the scan keeps. */
    private static final int BYTES_PER_EX_DATE_ROW = 120;

    /** The same for a row with bookings after the action's date, of which the scan keeps one per date. */
    private static final int BYTES_PER_LATER_ROW = 500;

    private final BookingContext context;
    private final ActionRules actions;
    private final PlanSubject subject;
    private final PlanTerms terms;

    /** Null if {@link #terms} decide the outcome. */
    private final @Nullable Progress progress;

    /** The position that the rows show once the last round has run. */
    private long position;

    private boolean hasStarted;
    private long maxHeapBytes = Long.MAX_VALUE;
    private long requiredHeapBytes;

    StagedPlan(BookingContext context, ActionRules actions, PlanSubject subject) {
        this.context = context;
        this.actions = actions;
        this.subject = subject;
        terms = PlanTerms.capture(context, actions, subject);
        progress = terms.rejection() == null ? new Progress(context.catalogs().copyWithoutClients()) : null;
    }

    /** Returns the instruments whose rows the plan needs, which may be none. */
    public List<Integer> listInstrumentIds() {
        return terms.listInstrumentIds();
    }

    /** Makes the plan only count further rows once {@link #getRequiredHeapBytes} exceeds {@code byteCount}. It is then unusable. */
    public void limitHeap(long byteCount) {
        maxHeapBytes = byteCount;
    }

    /** Returns an estimate of the heap that planning the added rows takes. */
    public long getRequiredHeapBytes() {
        return requiredHeapBytes;
    }

    /** Adds rows that the instruments have at one position. Runs on a worker. */
    public void addRows(List<RowValue> rows) {
        rows.forEach(this::addRow);
    }

    /** Does {@link #addRows} for all rows of an open snapshot. */
    public void addSnapshot(PositionSnapshot snapshot) {
        for (int instrumentId : listInstrumentIds()) {
            for (RowScan scan = snapshot.scanInstrument(instrumentId); scan.advanceRow(); ) {
                addRow(scan.getBalance().toRowValue(scan.getKey()));
            }
        }
    }

    /** States the position of the added rows, before the first round. */
    public void setRowsPosition(long rowsPosition) {
        position = rowsPosition;
    }

    /** Returns false if the plan must be replaced by a new one. */
    public boolean isValid() {
        return terms.equals(PlanTerms.capture(context, actions, subject))
                && (progress == null || !progress.accounts.failures.isIncomplete());
    }

    /**
     * Returns a task for any thread that advances the plan to the applied state. It reads the history. Requires
     * {@link #isValid}, and not {@link #hasPart}.
     */
    public Runnable prepareRound() {
        long firstPosition = position + 1;
        position = context.getPosition();
        long lastPosition = position;
        OpenHistory history =
                hasStarted ? null : new OpenHistory(context, context.catalogs().copyWithoutClients(), position);
        hasStarted = true;
        return progress == null ? () -> {} : () -> progress.runRound(firstPosition, lastPosition, history);
    }

    /** Returns whether the last round has a further part to log. */
    public boolean hasPart() {
        return progress != null && progress.accounts.hasPart();
    }

    /** Returns that part, which has about {@code byteCount} bytes. */
    public StageChanges takePart(int byteCount) {
        return Objects.requireNonNull(progress).accounts.takePart(byteCount);
    }

    /** Returns the number of taken parts, even while a worker uses the plan. */
    public int getPartCount() {
        return progress == null ? 0 : progress.accounts.getPartCount();
    }

    /**
     * Returns the outcome of the booking at {@code bookingPosition}. Requires {@link #isValid}, and that only its
     * parts and this command lie between the position of the last round and that one.
     */
    public CommitAction createCommit(long bookingPosition) {
        Result result = Objects.requireNonNullElse(terms.rejection(), Result.ofApplied(bookingPosition));
        List<Integer> inexactAccountIds = List.of();
        PlanSummary summary = PlanSummary.EMPTY;
        if (progress != null) {
            PlannedAccounts accounts = progress.accounts;
            summary = accounts.totals.createSummary(progress.rule.getUnitsEpochDay(), terms.generatedInstrument());
            inexactAccountIds = accounts.failures.listInexactAccountIds();
            Result failure = accounts.failures.findFirstResult();
            CorporateActionPlan plan = progress.rule instanceof AccountRule.OfAction rule ? rule.plan() : null;
            if (plan != null && !inexactAccountIds.isEmpty()) {
                result = new Result(Status.REJECTED, bookingPosition, plan.getInexactReason());
            } else if (failure != null) {
                result = failure;
            } else if (plan != null && plan.requiresChange() && summary.ownChangeCount() == 0) {
                result = Result.ofRejected(Reason.NOT_RETIRABLE);
            }
        }
        return result.status() == Status.APPLIED
                ? new CommitAction(bookingPosition, subject.booking(), getPartCount(), result, List.of(), summary)
                : new CommitAction(bookingPosition, subject.booking(), 0, result, inexactAccountIds, PlanSummary.EMPTY);
    }

    private void addRow(RowValue row) {
        boolean isOwnRow = RowKey.getInstrumentId(row.key()) == subject.action().instrumentId();
        int changeCount = isOwnRow ? terms.instruments().size() * (subject.reversedPosition() == 0 ? 1 : 2) : 0;
        requiredHeapBytes += BYTES_PER_ROW + (long) BYTES_PER_CHANGE * changeCount;
        int laterDayCount = row.lastTradeDate() - subject.booking().id().getEpochDay();
        if (isOwnRow && laterDayCount > 0 && !(subject.booking() instanceof Retirement)) {
            requiredHeapBytes += BYTES_PER_LATER_ROW;
        } else if (isOwnRow && laterDayCount == 0 && subject.booking() instanceof Split) {
            requiredHeapBytes += BYTES_PER_EX_DATE_ROW;
        }
        if (requiredHeapBytes <= maxHeapBytes) {
            Objects.requireNonNull(progress).rows.addRow(row);
        }
    }

    /** The part of a plan that a worker changes. */
    private final class Progress {
        final PlanRows rows = new PlanRows(terms.listInstrumentIds());
        final AccountRule rule;
        final PlannedAccounts accounts;
        private final ChangeExtractor extractor = new ChangeExtractor();
        private @Nullable DatedChangeReader reader;

        /** {@code catalogs} is a copy that has the {@link #terms}. */
        Progress(Catalogs catalogs) {

            CorporateAction action = subject.action();
            if (subject.booking() instanceof Reversal reversal) {
                BookedAction<?> reversed =
                        new BookedAction<>(subject.reversedPosition(), subject.reversedPosition(), action);
                ReversalPlan plan = new ReversalPlan(reversal, reversed, StagedChange.OWN_POSITION, catalogs);
                rule = new AccountRule.OfReversal(subject, terms, plan, new ChangeStore());
            } else {
                CorporateActionPlan plan = new CorporateActionPlan(action, StagedChange.OWN_POSITION, catalogs);
                rule = new AccountRule.OfAction(action, plan, new LaterQuantities());
            }
            accounts = new PlannedAccounts(subject, terms, catalogs, rule, rows);
        }

        /** Only the first round has {@code earlierHistory}, which ends at {@code lastPosition}. */
        void runRound(long firstPosition, long lastPosition, @Nullable OpenHistory earlierHistory) {
            DatedChangeReader laterReader = reader;
            if (firstPosition <= lastPosition) {
                FillHistory.scanRecords(context.history(), firstPosition, lastPosition, record -> {
                    extractor.extractChanges(record, rows);
                    if (laterReader != null) {
                        laterReader.accept(record);
                    }
                });
            }
            if (laterReader != null) {
                laterReader.finishPosition();
            } else {
                reader = rule.scanHistory(Objects.requireNonNull(earlierHistory), rows.getLastEpochDay());
            }
            accounts.planChangedAccounts();
        }
    }
}
