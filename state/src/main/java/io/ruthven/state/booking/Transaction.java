package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.PendingAmendments;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bookings of one command, whose identities are new. Staging changes no shared state, and a later booking sees the
 * earlier ones. Either a method throws {@link RejectionException} or {@link #commit} applies all of them.
 */
final class Transaction {
    /** Bounds the memory and checkpoint size that amendments without originals can take. */
    private static final int MAX_PENDING_COUNT = 100_000;

    private record StagedBooking(Booking booking, List<RowChange> changes) {}

    private record Descendant(FillId id, int depth) {}

    private final BookingContext context;
    private final Catalogs catalogs;
    private final long position;
    private final ChainStore chains;
    private final List<StagedBooking> staged = new ArrayList<>();
    private final List<Delta> deltas = new ArrayList<>();
    private final List<Amendment> deferredAmendments = new ArrayList<>();
    private final List<Amendment> resolvedAmendments = new ArrayList<>();
    private PendingAmendments pending;

    Transaction(BookingContext context) {
        this.context = context;
        this.catalogs = context.catalogs();
        this.position = catalogs.getLog().getPosition();
        this.chains = new ChainStore(context.recorder());
        this.pending = catalogs.getPending();
    }

    void stageBooking(Booking booking) {
        List<RowChange> changes;
        if (booking instanceof Fill fill) {
            changes = stageFill(fill);
        } else if (booking instanceof Amendment amendment) {
            changes = stageAmendment(amendment);
        } else {
            changes = new BackOfficeRules(context).computeChanges((BackOfficeBooking) booking);
        }
        for (RowChange change : changes) {
            deltas.add(context.convertToDelta(change, booking));
        }
        staged.add(new StagedBooking(booking, changes));
    }

    Result commit(String principal) {
        rejectIf(pending.getAll().size() > MAX_PENDING_COUNT, Reason.TOO_MANY_PENDING);
        context.book().checkOverflow(deltas);

        deltas.forEach(context.book()::addDelta);
        catalogs.setPending(pending);
        deferredAmendments.forEach(context.pendingFilter()::addAmendment);
        resolvedAmendments.forEach(context.pendingFilter()::removeAmendment);
        boolean hasPending = !deferredAmendments.isEmpty()
                && deferredAmendments.stream().anyMatch(amendment -> pending.findAmendment(amendment.id()) != null);
        Result result = new Result(Status.APPLIED, position, hasPending ? Reason.PENDING : Reason.NONE);
        for (StagedBooking entry : staged) {
            recordBooking(entry.booking(), entry.changes(), result, principal);
        }
        chains.recordChanges();
        return result;
    }

    /** Returns the fill's own change, then those of the amendments that were waiting for it. */
    private List<RowChange> stageFill(Fill fill) {
        List<RowChange> changes = new ArrayList<>();
        changes.add(context.evaluateExecution(fill.execution()));
        Chain chain = chains.createChain(fill, position);
        attachDescendants(chain, fill.id(), 0);
        changes.addAll(replaceContents(fill.execution(), chain.getContents()));
        return changes;
    }

    private List<RowChange> stageAmendment(Amendment amendment) {
        rejectIfClosed(amendment.originalId());
        if (amendment instanceof Correction correction) {
            // Checked even if the correction loses or waits, so that validity does not depend on arrival order.
            context.convertToDelta(context.evaluateExecution(correction.execution()), correction);
        }
        ChainStore.Link parent = chains.findLink(amendment.originalId());
        if (parent == null) {
            pending = pending.withAmendment(
                    new PendingAmendment(position, catalogs.getLog().getTimestampMicros(), amendment));
            deferredAmendments.add(amendment);
            return List.of();
        }
        rejectIfClosed(parent.rootId());
        Chain chain = chains.getChain(parent.rootId());
        Execution previous = chain.getContents();
        attachAmendment(chain, amendment, parent.depth() + 1);
        attachDescendants(chain, amendment.id(), parent.depth() + 1);
        rejectIfSuperseded(chain, previous);
        rejectIfSuperseded(chain, chain.getContents());
        return replaceContents(previous, chain.getContents());
    }

    private void attachAmendment(Chain chain, Amendment amendment, int depth) {
        chain.addAmendment(amendment, depth);
        chains.addLink(amendment.id(), new ChainStore.Link(chain.getRootId(), depth));
    }

    /** Attaches the pending amendments that lead to {@code id}. Iterative, because a chain may be very long. */
    private void attachDescendants(Chain chain, FillId id, int depth) {
        Deque<Descendant> queue = new ArrayDeque<>();
        for (Descendant parent = new Descendant(id, depth); parent != null; parent = queue.poll()) {
            for (Amendment child : pending.getAmendmentsOf(parent.id())) {
                pending = pending.withoutAmendment(child);
                resolvedAmendments.add(child);
                attachAmendment(chain, child, parent.depth() + 1);
                queue.add(new Descendant(child.id(), parent.depth() + 1));
            }
        }
    }

    private List<RowChange> replaceContents(@Nullable Execution previous, @Nullable Execution next) {
        List<RowChange> changes = new ArrayList<>();
        if (previous != null && !previous.equals(next)) {
            changes.add(context.evaluateExecution(previous).negate());
            if (next != null) {
                changes.add(context.evaluateExecution(next));
            }
        }
        return changes;
    }

    private void rejectIfClosed(FillId id) {
        rejectIf(catalogs.getClosedDates().isClosed(id.getEpochDay()), Reason.ORIGINAL_DATE_CLOSED);
    }

    private void rejectIfSuperseded(Chain chain, @Nullable Execution contents) {
        rejectIf(
                contents != null
                        && catalogs.getReference().getVersion1ActionPosition(contents.instrumentId())
                                > chain.getRootPosition(),
                Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY);
    }

    private void recordBooking(Booking booking, List<RowChange> changes, Result result, String principal) {
        HistoryRecorder recorder = context.recorder();
        if (booking instanceof Fill fill) {
            recorder.recordFill(
                    fill,
                    context.requireInstrument(fill.execution().instrumentId()).multiplier());
            recorder.recordContinuations(
                    fill, result, principal, EncodedChanges.of(changes.subList(1, changes.size())), 0);
        } else {
            recorder.recordBooking(booking, result, principal, EncodedChanges.of(changes));
        }
        context.counters().countBooking(booking, position, catalogs.getLog().getTimestampMicros());
    }
}
