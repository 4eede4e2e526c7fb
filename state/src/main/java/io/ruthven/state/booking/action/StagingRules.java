package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.command.StagingCommand;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.RemoteRows;
import io.ruthven.state.history.StagedCursor;
import io.ruthven.state.history.StagedRuns;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands of staged plans. A checkpoint discards the plan, so no checkpoint includes one, and all of its
 * records are in the segment of its commit.
 */
public final class StagingRules {
    /** The expansion of a plan with more parts takes over 10 ms. */
    private static final int MAX_SMALL_PART_COUNT = 16;

    private final BookingContext context;
    private StagedRuns runs = new StagedRuns();

    /** Follows the parts, so that the commit of a retirement need not read them. */
    private IdBitmap changedAccountIds = new IdBitmap();

    private long firstPosition;
    private long lastLargePosition;
    private @Nullable CommitAction commit;

    StagingRules(BookingContext context) {
        this.context = context;
    }

    public Result applyCommand(StagingCommand command) {
        if (command instanceof StageChanges part) {
            addPart(part);
        } else if (command instanceof CommitAction outcome) {
            if (outcome.partCount() == 0) {
                discardPlan();
            }
            commit = outcome.partCount() == runs.getPartCount() && outcome.position() == context.getPosition() + 1
                    ? outcome
                    : null;
        }
        return Result.ofApplied(context.getPosition());
    }

    /** Returns the number of parts that have applied since the first of their plan and since the last checkpoint. */
    public int getPartCount() {
        return runs.getPartCount();
    }

    /** Returns the position of the last booking that this instance has applied and that a cursor is slow to expand, or 0. */
    public long getLastLargePosition() {
        return lastLargePosition;
    }

    public void discardPlan() {
        runs = new StagedRuns();
        changedAccountIds = new IdBitmap();
        commit = null;
    }

    /** Returns whether the log has stated the outcome of {@code booking} at {@code position}. */
    public boolean hasOutcome(BackOfficeBooking booking, long position) {
        return commit != null
                && commit.position() == position
                && commit.booking().equals(booking);
    }

    /** Requires {@link #hasOutcome}. Throws {@link RejectionException} if that is a rejection. */
    PlannedChanges takeOutcome() {
        CommitAction outcome = Objects.requireNonNull(commit);
        lastLargePosition = outcome.partCount() > MAX_SMALL_PART_COUNT ? outcome.position() : lastLargePosition;
        StagedCommit changes =
                new StagedCommit(outcome.booking(), outcome.summary(), runs, changedAccountIds, firstPosition);
        discardPlan();
        Result result = outcome.result();
        if (result.status() == Status.APPLIED) {
            return changes;
        }
        throw outcome.booking() instanceof CorporateAction action
                ? CorporateActionPlan.createRejection(
                        action, result.reason(), result.position(), outcome.namedAccountIds())
                : new RejectionException(result.reason(), result.position());
    }

    private void addPart(StageChanges part) {
        if (part.partIndex() == 0) {
            discardPlan();
            firstPosition = context.getPosition();
        }
        if (part.partIndex() != runs.getPartCount()) {
            return;
        }
        runs.addPart(part, context.recorder()::recordStagedBytes);
        StagedCursor cursor = StagedRuns.openPart(part.accounts(), 0);
        for (int accountId = cursor.advanceAccount(); accountId != 0; accountId = cursor.advanceAccount()) {
            if (cursor.hasChange()) {
                changedAccountIds.addId(accountId);
            } else {
                changedAccountIds.removeId(accountId);
            }
        }
        RemoteRows remote = context.book().findRemoteRows();
        if (remote != null) {
            // A change that finds such a row small again makes the leader plan its account again.
            part.largeKeys().forEach(remote::markLarge);
        }
    }
}
