package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.staging.ActionStager;
import io.ruthven.server.staging.StagingEnvironment;
import io.ruthven.server.watch.WatchCoordinator;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.staging.PlanFactory;
import io.ruthven.state.booking.staging.PlanSubject;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last check of admission. It holds a batch that starts with a large corporate action or reversal until the {@link
 * ActionStager} has logged its plan, and holds the other batches for as long as that needs.
 */
final class ActionGate {
    /** More unapplied commands, such as the end of a load, could make the count of an instrument's rows far too low. */
    private static final int MAX_UNCOUNTED_BYTES = 64 << 10;

    /** What a batch has found out about its first command. */
    static final class Probe {
        final CompletableFuture<Optional<PlanSubject>> subject;

        /** Null until the subject is known. */
        @Nullable
        CompletableFuture<Boolean> isLarge;

        Probe(CompletableFuture<Optional<PlanSubject>> subject) {
            this.subject = subject;
        }
    }

    /** What the gate does with a batch. */
    enum Decision {
        WAIT,
        /** The batch waits, and the next poll should follow at once. */
        POLL_AGAIN,
        ADMIT,
        /** The batch must be the next entry of the log. */
        PROPOSE_NOW;

        boolean admitsBatch() {
            return this == ADMIT || this == PROPOSE_NOW;
        }
    }

    private final StagingEnvironment environment;
    private final Applier applier;
    private final Proposals proposals;
    private final WatchCoordinator watches;
    private final ActionStager stager;

    ActionGate(
            StagingEnvironment environment,
            Applier applier,
            Proposals proposals,
            WatchCoordinator watches,
            ActionStager stager) {
        this.environment = environment;
        this.applier = applier;
        this.proposals = proposals;
        this.watches = watches;
        this.stager = stager;
    }

    /** Requires that the first batch of {@code queue} has passed every other check. */
    Decision checkBatch(SubmissionQueue queue, SubmittedBatch batch) {
        if (batch.startsEntry()
                && !batch.commands.hasEarlyResult(0)
                && Feature.STAGED_PLANS.isActiveIn(applier.getState().getVersion())
                && batch.commands.getCommand(0) instanceof BackOfficeBooking booking) {
            Decision decision = checkBooking(queue, batch, booking);
            if (decision != Decision.ADMIT) {
                return decision;
            }
        }
        if ((batch.endsEntry() && stager.isPostponingCheckpoints()) || (batch.hasCut() && stager.isChangingRows())) {
            queue.recordHold();
            return Decision.WAIT;
        }
        return stager.isHoldingAdmission() ? Decision.WAIT : Decision.ADMIT;
    }

    private Decision checkBooking(SubmissionQueue queue, SubmittedBatch batch, BackOfficeBooking booking) {
        // A staged booking can be the original of a reversal, or deliver millions of rows.
        if (stager.isChangingRows()
                || (proposals.getUnappliedBytes() > MAX_UNCOUNTED_BYTES
                        && !proposals.areDecidedBefore(queue.lastEntryNumber + 1))) {
            batch.rows.probe = null;
            return Decision.WAIT;
        }
        if (batch.rows.probe == null) {
            batch.rows.probe = new Probe(applier.getState().createPlanFactory().findSubject(booking));
        }
        Probe probe = batch.rows.probe;
        if (!probe.subject.isDone()) {
            return Decision.WAIT;
        }
        // Apply repeats a lookup that has failed.
        PlanSubject subject =
                probe.subject.exceptionally(failure -> Optional.empty()).join().orElse(null);
        if (subject == null) {
            return Decision.ADMIT;
        }
        if (probe.isLarge == null) {
            probe.isLarge = measureSubject(subject, batch.rows);
        }
        if (probe.isLarge == null || !probe.isLarge.isDone()) {
            return probe.isLarge == null ? Decision.POLL_AGAIN : Decision.WAIT;
        }
        return probe.isLarge.join() ? awaitPlan(queue, batch, subject) : Decision.ADMIT;
    }

    /** Returns whether {@code subject} needs a staged plan, or null if a new watch must first count its rows. */
    private @Nullable CompletableFuture<Boolean> measureSubject(PlanSubject subject, BatchRows rows) {
        StateMachine state = applier.getState();
        PlanFactory factory = state.createPlanFactory();
        int instrumentId = subject.action().instrumentId();
        if (factory.countScannedPositions(subject) > environment.getMaxInlinePositionCount()) {
            return CompletableFuture.completedFuture(true);
        }
        if (!factory.mayExceedRowCount(instrumentId, environment.maxInlineRowCount())) {
            return CompletableFuture.completedFuture(false);
        }
        if (!state.isSharded()) {
            // The last stage wakes the sequencer.
            return state.getPositions()
                    .exceedsRowCount(instrumentId, environment.maxInlineRowCount())
                    .thenApplyAsync(isLarge -> isLarge, environment.sequencer());
        }
        rows.lease = rows.lease != null ? rows.lease : watches.createLease();
        rows.lease.addTargets(List.of(WatchTarget.ofInstrument(instrumentId)));
        return rows.lease.isReady() ? CompletableFuture.completedFuture(rows.lease.isOversized()) : null;
    }

    private Decision awaitPlan(SubmissionQueue queue, SubmittedBatch batch, PlanSubject subject) {
        if (stager.requestCommit(subject, proposals.hasOpenEntry(), batch.getSubmission()::fail)) {
            return Decision.PROPOSE_NOW;
        }
        queue.recordHold();
        return Decision.WAIT;
    }
}
