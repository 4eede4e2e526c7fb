package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import java.util.function.BooleanSupplier;

/** Delays the admission and the apply of commands whose pages could exceed the {@link HeapBudget}. */
public final class GrowthThrottle {
    /** Below the size of a fill, a cancel or half a correction. */
    private static final int MIN_COMMAND_BYTES_PER_PAGE = 8;

    /** An expiry or a retirement changes a second row of each account. */
    private static final int MAX_ACTION_ROWS_PER_ACCOUNT = 2;

    /** A follower with more committed entries to apply is catching up, for example after a pause. */
    private static final int MAX_CURRENT_BACKLOG = 8;

    private final ReplicatedLog raft;
    private final BooleanSupplier isReadingSnapshot;
    private volatile HeapBudget budget = HeapBudget.UNLIMITED;
    private long delayedIndex;

    /** {@code isReadingSnapshot} returns whether a snapshot is open that closes even if no further entry applies. */
    public GrowthThrottle(ReplicatedLog raft, BooleanSupplier isReadingSnapshot) {
        this.raft = raft;
        this.isReadingSnapshot = isReadingSnapshot;
    }

    /** Thread-safe. */
    public void setBudget(HeapBudget budget) {
        this.budget = budget;
    }

    HeapBudget getBudget() {
        return budget;
    }

    /** Returns whether a leader with {@code unappliedBytes} of commands may admit more that add data. */
    boolean allowsAdmission(StateMachine state, long unappliedBytes) {
        return budget.fitsInAllowance(state.getPositions(), unappliedBytes / MIN_COMMAND_BYTES_PER_PAGE);
    }

    /**
     * Returns whether {@code entry} may apply now. A replica that catches up applies more commands during one snapshot than
     * the leader did. Pages are reused but never freed, so a replay must also stay below the limit.
     */
    boolean allowsApply(StateMachine state, LogEntry entry) {
        if (entry.type() != EntryType.COMMAND || !isReadingSnapshot.getAsBoolean()) {
            return true;
        }
        long pageCount = entry.payload().length / MIN_COMMAND_BYTES_PER_PAGE;
        BackOfficeBooking action = EntryPayload.findLeadingAction(entry.payload());
        if (action != null && state.getStaging().hasOutcome(action, state.getPosition() + 1)) {
            pageCount += countActionPages(state, Integer.MAX_VALUE);
        } else if (action instanceof CorporateAction) {
            boolean isSmall = Feature.STAGED_PLANS.isActiveIn(state.getVersion());
            pageCount += countActionPages(state, isSmall ? WatchRows.MAX_INSTRUMENT_ROW_COUNT : Integer.MAX_VALUE);
        }
        boolean isCurrent =
                raft.isServing() && (raft.isLeader() || raft.getCommitIndex() - entry.index() <= MAX_CURRENT_BACKLOG);
        boolean fitsInBudget = isCurrent
                ? budget.fitsInAllowance(state.getPositions(), pageCount)
                : budget.fitsBelowLimit(state.getPositions(), pageCount);
        delayedIndex = fitsInBudget ? 0 : entry.index();
        return fitsInBudget;
    }

    /** Returns whether a staged plan that the leader commits now would apply without a delay. */
    boolean allowsStagedPlan(StateMachine state) {
        return !isReadingSnapshot.getAsBoolean()
                || budget.fitsInAllowance(state.getPositions(), countActionPages(state, Integer.MAX_VALUE));
    }

    private static long countActionPages(StateMachine state, int maxAccountCount) {
        return (long) MAX_ACTION_ROWS_PER_ACCOUNT
                * Math.min(
                        maxAccountCount,
                        state.getReferenceData().getAccountIds().getIdCount());
    }

    /** Returns whether another scan of rows may start. Each can pin a copy of the table, and none may prolong a delay of apply. */
    public boolean allowsScan(StateMachine state, int pendingScanCount) {
        PositionStore positions = state.getPositions();
        return delayedIndex <= raft.getAppliedIndex()
                && (pendingScanCount == 0
                        || budget.fitsBelowLimit(positions, (pendingScanCount + 1L) * positions.getPageCount()));
    }
}
