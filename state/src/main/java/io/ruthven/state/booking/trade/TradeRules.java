package io.ruthven.state.booking.trade;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.StagedChanges;
import io.ruthven.state.catalog.PendingAmendments;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fills, cancels and corrections of one {@link Transaction}. */
public final class TradeRules {
    /** Bounds the memory that one source's amendments without originals can take. In version 1 all sources share it. */
    private static final int MAX_PENDING_COUNT = 100_000;

    /** Above this count for all sources together, each source may have only {@link #RESERVED_PENDING_COUNT}. */
    private static final int SHARED_PENDING_COUNT = 250_000;

    private static final int RESERVED_PENDING_COUNT = 1000;

    /** From version 3 on, bounds the amendments that one trade attaches, because later commands wait for that. */
    private static final int MAX_CHAIN_PENDING_COUNT = 1000;

    private static final Comparator<Amendment> DATE_ORDER = Comparator.comparing(
            Amendment::id, Comparator.comparingInt(FillId::getEpochDay).thenComparing(FillId::text));

    private final BookingContext context;
    private final StagedChanges changes;
    private final ChainStore chains;
    private final AttemptOrder attempts;
    private final List<Amendment> deferredAmendments = new ArrayList<>();

    /** The identities whose sets of pending amendments have changed. */
    private final Set<FillId> changedOriginalIds = new HashSet<>();

    private final List<FillId> stagedIds = new ArrayList<>();

    private PendingAmendments pending;
    private boolean correctsCancelledFill;
    private boolean hasLosingCorrection;
    private boolean hasAttachedPending;
    private @Nullable RunningTotals totals;

    public TradeRules(BookingContext context, StagedChanges changes, AttemptOrder attempts) {
        this.context = context;
        this.attempts = attempts;
        this.changes = changes;
        this.chains = new ChainStore(context.recorder());
        this.pending = context.catalogs().getPending();
    }

    /** Returns the result of a retry, whose reason tells the sender if a booking currently has no effect. */
    public static Result explainDuplicate(BookingContext context, List<? extends Booking> bookings, long position) {
        ChainStore chains = new ChainStore(context.recorder());
        Reason reason = Reason.NONE;
        for (Booking booking : bookings) {
            if (context.catalogs().getPending().findAmendment(booking.id()) != null) {
                return new Result(Status.DUPLICATE, position, Reason.PENDING);
            }
            ChainLink link =
                    booking instanceof Fill || booking instanceof Correction ? chains.findLink(booking.id()) : null;
            if (link != null
                    && !context.isClosed(link.rootId())
                    && chains.getChain(link.rootId()).getContents() == null) {
                reason = Reason.CANCELLED;
            }
            if (booking instanceof BackOfficeBooking
                    && context.hasFeature(Feature.REVERSED_DUPLICATES)
                    && context.recorder().findReversalPosition(booking.id()) != null) {
                reason = Reason.ALREADY_REVERSED;
            }
        }
        return new Result(Status.DUPLICATE, position, reason);
    }

    /** Leaves a pending amendment pending if it would overflow a row. This reads every row that the transaction changes. */
    public void enableOverflowChecks() {
        totals = new RunningTotals(context.book(), changes.getDeltas());
    }

    /** Always false before version 3. */
    public boolean hasAttachedPending() {
        return hasAttachedPending;
    }

    public void stageFill(Fill fill) {
        stagedIds.add(fill.id());
        RowChange change = context.evaluateExecution(fill.execution());
        Chain chain = chains.createChain(fill, context.getPosition());
        if (!context.hasFeature(Feature.DATED_AMENDMENTS)) {
            attachDescendants(chain, fill, (amendment, previous) -> {});
            List<RowChange> netChanges = replaceContents(fill.execution(), chain.getContents());
            netChanges.add(0, change);
            changes.addBooking(fill, netChanges, context.getOriginalEpochDay(chain.getRootId()));
        } else {
            changes.addBooking(fill, List.of(change), context.getOriginalEpochDay(chain.getRootId()));
            stageDescendants(chain, fill);
        }
    }

    public void stageAmendment(Amendment amendment) {
        stagedIds.add(amendment.id());
        context.rejectIfClosed(amendment.originalId());
        if (amendment instanceof Correction correction) {
            // Checked even if the correction loses or waits, so that validity does not depend on arrival order.
            context.convertToDelta(context.evaluateExecution(correction.execution()), correction);
        }
        ChainLink parent = chains.findLink(amendment.originalId());
        if (parent == null) {
            deferAmendment(amendment);
            return;
        }
        context.rejectIfClosed(parent.rootId());
        Chain chain = chains.getChain(parent.rootId());
        if (!acceptsAmendment(chain, amendment)) {

            throw new RejectionException(Reason.ORIGINAL_MISMATCH, chain.getRootPosition());
        }
        Execution previous = chain.getContents();
        if (context.hasFeature(Feature.AMENDMENT_TIMELINES)) {
            correctsCancelledFill |= previous == null && amendment instanceof Correction;
            stageOnTimeline(chain, amendment, amendment);
            stageDescendants(chain, amendment);
            hasLosingCorrection |=
                    amendment instanceof Correction correction && chain.ignoresCorrection(correction, previous);
            return;
        }
        attachAmendment(chain, amendment);
        if (!context.hasFeature(Feature.DATED_AMENDMENTS)) {
            attachDescendants(chain, amendment, (descendant, contents) -> {});
        } else {
            correctsCancelledFill |= previous == null && amendment instanceof Correction;
        }
        rejectIfSuperseded(chain, previous);
        rejectIfSuperseded(chain, chain.getContents());
        changes.addBooking(
                amendment,
                replaceContents(previous, chain.getContents()),
                context.getOriginalEpochDay(chain.getRootId()));
        stageDescendants(chain, amendment);
        rejectIfSuperseded(chain, chain.getContents());
    }

    public void checkPendingLimits() {
        int totalCount = pending.getAll().size();
        int limit = totalCount > SHARED_PENDING_COUNT ? RESERVED_PENDING_COUNT : MAX_PENDING_COUNT;
        for (Amendment amendment : deferredAmendments) {
            int count = context.hasFeature(Feature.PENDING_LIMIT_PER_SOURCE)
                    ? pending.countAmendments(amendment.id().source())
                    : totalCount;
            rejectIf(count > limit, Reason.TOO_MANY_PENDING);
            rejectIf(
                    context.hasFeature(Feature.STRICT_PENDING_CHECKS)
                            && pending.hasLongerChain(amendment.id(), MAX_CHAIN_PENDING_COUNT),
                    Reason.TOO_MANY_PENDING);
        }
    }

    /** Returns the reason for the status {@code applied}. */
    public Reason getReason() {
        for (Amendment amendment : deferredAmendments) {
            if (pending.findAmendment(amendment.id()) != null) {
                return Reason.PENDING;
            }
        }
        if (correctsCancelledFill) {
            return Reason.CANCELLED;
        }
        return hasLosingCorrection ? Reason.CONTENTS_DIFFER : Reason.NONE;
    }

    public void commit() {
        attempts.commit();
        for (FillId originalId : changedOriginalIds) {
            context.pendingFilter()
                    .updateOriginal(originalId, context.catalogs().getPending(), pending);
        }
        context.catalogs().setPending(pending);
        chains.recordChanges();
    }

    private void deferAmendment(Amendment amendment) {
        if (amendment.isOriginalDateAssumed() && context.recorder().findBooking(amendment.originalId()) == null) {
            rejectIfBookedEarlier(amendment.originalId());
            rejectIf(
                    context.hasFeature(Feature.STRICT_PENDING_CHECKS) && isOnlyStagedEarlier(amendment.originalId()),
                    Reason.ORIGINAL_DATE_REQUIRED);
        }
        pending = pending.withAmendment(new PendingAmendment(
                context.getPosition(), context.catalogs().getLog().getTimestampMicros(), amendment));
        if (context.hasFeature(Feature.ATTEMPT_ORDER)) {
            pending = pending.withFirstAttempt(amendment.id(), attempts.findFirstAttempt(amendment.id()));
        }
        deferredAmendments.add(amendment);
        changes.addBooking(amendment, List.of(), amendment.id().getEpochDay());
        changedOriginalIds.add(amendment.originalId());
    }

    /** Left pending, an amendment that was meant for an earlier date would apply to a later fill with the same ID. */
    private void rejectIfBookedEarlier(FillId id) {
        long position = 0;
        for (int epochDay : context.counters().getEpochDays(id.source())) {
            if (epochDay < id.getEpochDay()) {
                HistoryEntry entry = context.recorder()
                        .findBooking(new FillId(LocalDate.ofEpochDay(epochDay), id.source(), id.text()));
                position = Math.max(position, entry == null ? 0 : entry.position());
            }
        }
        if (position > 0) {
            throw new RejectionException(Reason.ORIGINAL_DATE_REQUIRED, position);
        }
    }

    private boolean isOnlyStagedEarlier(FillId id) {
        return !stagedIds.contains(id)
                && stagedIds.stream()
                        .anyMatch(staged -> staged.source() == id.source()
                                && staged.text().equals(id.text())
                                && staged.getEpochDay() < id.getEpochDay());
    }

    /**
     * Attaches the pending amendments that lead to {@code arrived} under version 3. One that cannot apply stays pending,
     * as it would have been rejected in the other order. A cancel is tried again after each change of the chain.
     */
    private void stagePendingOnTimeline(Chain chain, Trade arrived) {
        // Corrections go first, so that no cancel is compared with contents that a queued one supersedes.
        Queue<Amendment> attachable =
                new PriorityQueue<>(Comparator.<Amendment, Boolean>comparing(Cancel.class::isInstance)
                        .thenComparing(DATE_ORDER));
        attachable.addAll(pending.getAmendmentsOf(arrived.id()));
        Set<Amendment> waitingCancels = new TreeSet<>(DATE_ORDER);
        if (arrived instanceof Amendment) {
            for (Chain.WaitingId waiting : chain.getWaitingIds()) {
                chains.cacheLink(waiting.id(), new ChainLink(chain.getRootId(), waiting.depth()));
                pending.getAmendmentsOf(waiting.id()).stream()
                        .filter(Cancel.class::isInstance)
                        .forEach(waitingCancels::add);
            }
        }
        do {
            attachable.addAll(waitingCancels);
            waitingCancels.clear();
        } while (attachQueued(chain, arrived, attachable, waitingCancels) && !waitingCancels.isEmpty());
        chain.setWaitingIds(waitingCancels.stream()
                .map(Amendment::originalId)
                .map(id -> new Chain.WaitingId(
                        id, Objects.requireNonNull(chains.findLink(id)).depth())));
    }

    /** Drains {@code attachable}, and returns whether it attached any. */
    private boolean attachQueued(
            Chain chain, Trade arrived, Queue<Amendment> attachable, Set<Amendment> waitingCancels) {
        boolean hasAttached = false;
        for (Amendment amendment = attachable.poll(); amendment != null; amendment = attachable.poll()) {
            if (!AliasRules.amendsOtherOrder(context, amendment)
                    && acceptsAmendment(chain, amendment)
                    && tryStageOnTimeline(chain, amendment, arrived)) {
                hasAttached = true;
                hasAttachedPending = true;
                pending = pending.withoutAmendment(amendment);
                changedOriginalIds.add(amendment.originalId());
                attachable.addAll(pending.getAmendmentsOf(amendment.id()));
            } else if (amendment instanceof Cancel) {
                waitingCancels.add(amendment);
            }
        }
        return hasAttached;
    }

    /**
     * A partial cancel is followed by a correction to the remaining quantity, which may equal the cancelled one. So a cancel may state
     * a corrected quantity only if it names the prevailing correction. Version 3 also accepts one that was first sent later.
     */
    private boolean acceptsAmendment(Chain chain, Amendment amendment) {
        Predicate<Correction> precedesCancel = correction -> correction.id().equals(amendment.originalId())
                || (!attempts.isSuperseded()
                        && attempts.isLoggedBefore(correction.id(), amendment.id(), chain.getRootId()));
        return chain.acceptsAmendment(
                amendment,
                () -> pending.findAmendment(amendment.id()) != null,
                precedesCancel,
                step -> attempts.isSuperseded() || hasSupersedingCorrection(chain, step, precedesCancel),
                () -> findTimeline(chain));
    }

    /** Versions 1 and 2 stored only winners, each of which may hide a correction that precedes the cancel. */
    private boolean hasSupersedingCorrection(
            Chain chain, ChainTimeline.Step step, Predicate<Correction> precedesCancel) {
        FillId rootId = chain.getRootId();
        for (int revision = 1; revision <= chain.getStoredRevision(); revision++) {
            for (ChainTimeline.Step stored :
                    chains.readRevision(rootId, revision).listWinner()) {
                if (ChainTimeline.PRECEDENCE.compare(stored, step) > 0
                        && (context.precedesVersion3(context.recorder().getChainPosition(rootId, revision))
                                || precedesCancel.test((Correction) stored.amendment()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private @Nullable ChainTimeline findTimeline(Chain chain) {
        return context.hasFeature(Feature.AMENDMENT_TIMELINES)
                ? chain.getTimeline(() -> RecordedSteps.readSteps(context, chain))
                : null;
    }

    private boolean tryStageOnTimeline(Chain chain, Amendment amendment, Trade arrived) {
        try {
            stageOnTimeline(chain, amendment, arrived);
            return true;
        } catch (RejectionException e) {
            return false;
        }
    }

    /** Attaches {@code amendment} under version 3, or throws {@link RejectionException} before it has changed anything. */
    private void stageOnTimeline(Chain chain, Amendment amendment, Trade arrived) {
        int depth =
                Objects.requireNonNull(chains.findLink(amendment.originalId())).depth() + 1;
        ChainTimeline timeline = findTimeline(chain);
        ChainTimeline next = timeline == null ? null : timeline.withStep(new ChainTimeline.Step(amendment, depth));
        List<ChainTimeline.Replacement> replacements =
                timeline == null || next == null ? List.of() : timeline.findReplacements(next);
        if (arrived instanceof Amendment) {
            rejectIfSuperseded(chain, chain.getContents());
            replacements.stream()
                    .flatMap(replacement -> Stream.concat(replacement.removed().stream(), replacement.added().stream()))
                    .forEach(contents -> rejectIfSuperseded(chain, contents));
        }
        if (timeline != null && amendment instanceof Correction correction) {
            // Staged and discarded even if the correction loses, so that validity does not depend on arrival order.
            new StagedChanges(context)
                    .addContinuation(
                            timeline.getDatedBooking(correction),
                            List.of(context.evaluateExecution(correction.execution())),
                            context.getOriginalEpochDay(chain.getRootId()));
        }
        boolean isNew = amendment.equals(arrived);
        StagedChanges staged = stageReplacements(
                replacements, isNew ? amendment : null, context.getOriginalEpochDay(chain.getRootId()));
        if (totals != null && !isNew) {
            totals.checkOverflow(staged.getDeltas());
        }
        changes.addAll(staged);
        if (next != null) {
            chain.setTimeline(next, new ChainTimeline.Step(amendment, depth));
            attempts.stageAttachment(amendment, chain.getRootId());
        }
        chains.addLink(amendment.id(), new ChainLink(chain.getRootId(), depth));
    }

    /** {@code newAmendment} has no entry yet, and gets one even without a change under its own date. */
    private StagedChanges stageReplacements(
            List<ChainTimeline.Replacement> replacements, @Nullable Amendment newAmendment, int unitsEpochDay) {
        Map<Trade, List<RowChange>> changesByBooking = new LinkedHashMap<>();
        for (ChainTimeline.Replacement replacement : replacements) {
            changesByBooking.put(replacement.booking(), replacement.evaluateChanges(context));
        }
        StagedChanges staged = new StagedChanges(context);
        if (newAmendment != null) {
            staged.addBooking(
                    newAmendment,
                    Objects.requireNonNullElse(changesByBooking.remove(newAmendment), List.of()),
                    unitsEpochDay);
        }
        changesByBooking.forEach((booking, rowChanges) -> staged.addContinuation(booking, rowChanges, unitsEpochDay));
        return staged;
    }

    /** Under version 2, each change has its amendment's date or, if that is closed by now, that of the {@code arrived} trade. */
    private void stageDescendants(Chain chain, Trade arrived) {
        if (context.hasFeature(Feature.AMENDMENT_TIMELINES)) {
            stagePendingOnTimeline(chain, arrived);
            return;
        }
        attachDescendants(chain, arrived, (amendment, previous) -> {
            changes.addContinuation(
                    context.isClosed(amendment.id()) ? arrived : amendment,
                    replaceContents(previous, chain.getContents()),
                    context.getOriginalEpochDay(chain.getRootId()));
        });
    }

    /**
     * Attaches the pending amendments that lead to {@code arrived}, and passes each to {@code listener} with the
     * contents before it. The order is by date, or breadth-first in version 1. A cancel of another account or
     * instrument stays pending.
     */
    private void attachDescendants(Chain chain, Trade arrived, AttachmentListener listener) {
        Queue<Amendment> attachable =
                context.hasFeature(Feature.DATED_AMENDMENTS) ? new PriorityQueue<>(DATE_ORDER) : new ArrayDeque<>();
        attachable.addAll(pending.getAmendmentsOf(arrived.id()));
        for (Amendment amendment = attachable.poll(); amendment != null; amendment = attachable.poll()) {
            if (acceptsAmendment(chain, amendment)) {
                Execution previous = chain.getContents();
                pending = pending.withoutAmendment(amendment);
                changedOriginalIds.add(amendment.originalId());
                attachAmendment(chain, amendment);
                listener.onAttached(amendment, previous);
                attachable.addAll(pending.getAmendmentsOf(amendment.id()));
            }
        }
    }

    private void attachAmendment(Chain chain, Amendment amendment) {
        int depth =
                Objects.requireNonNull(chains.findLink(amendment.originalId())).depth() + 1;
        chain.addAmendment(
                amendment,
                depth,
                context.hasFeature(Feature.DATED_AMENDMENTS) ? SiblingOrder.VERSION_2 : SiblingOrder.VERSION_1);
        chains.addLink(amendment.id(), new ChainLink(chain.getRootId(), depth));
    }

    private List<RowChange> replaceContents(@Nullable Execution previous, @Nullable Execution next) {
        List<RowChange> replacement = new ArrayList<>();
        if (previous != null && !previous.equals(next)) {
            replacement.add(context.evaluateExecution(previous).negate());
            if (next != null) {
                replacement.add(context.evaluateExecution(next));
            }
        }
        return replacement;
    }

    private void rejectIfSuperseded(Chain chain, @Nullable Execution contents) {
        if (contents != null) {
            context.rejectIfFillSuperseded(
                    contents.instrumentId(), chain.getRootPosition(), context.getOriginalEpochDay(chain.getRootId()));
        }
    }

    @FunctionalInterface
    private interface AttachmentListener {
        void onAttached(Amendment amendment, @Nullable Execution previous);
    }
}
