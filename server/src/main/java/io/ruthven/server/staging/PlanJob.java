package io.ruthven.server.staging;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.watch.InstrumentScan;
import io.ruthven.server.watch.WatchCoordinator;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.staging.PlanSubject;
import io.ruthven.state.booking.staging.StagedPlan;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.storage.file.CorruptFileException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a {@link StagedPlan}, within one term, one state and one topology. It reads the rows, and then alternates between a
 * round on the worker and the logging of its parts, until a round is short enough to hold admission for the last.
 */
final class PlanJob {
    private static final Logger LOG = LoggerFactory.getLogger(PlanJob.class);

    /** The changes during a round of this length take the next one far less. */
    private static final long SHORT_ROUND_NS = 20_000_000;

    /** After this many long rounds that were not the shortest so far, the plan cannot catch up unless admission is held. */
    private static final int MAX_SLOW_ROUND_COUNT = 8;

    /** Bounds the reported rows that wait for the worker. */
    private static final int MAX_QUEUED_TASK_COUNT = 32;

    final PlanSubject subject;

    private final StagingEnvironment environment;
    private final Executor worker;
    private final ReplicatedLog raft;
    private final StateMachine state;
    private final long term;
    private final boolean isSharded;
    private final StagedPlan plan;
    private final PartProposer parts;
    private final long startNs;
    private final long maxHeapBytes;
    private @Nullable InstrumentScan scan;
    private int queuedTaskCount;
    private boolean isReadingSnapshot;
    private boolean hasFailed;
    private boolean isRefused;

    private int roundCount;
    private boolean isRoundOpen;
    private long roundStartNs;
    private long roundPosition;
    private long shortestRoundNs = Long.MAX_VALUE;
    private int slowRoundCount;
    private boolean isNearlyCurrent;

    PlanJob(
            PlanSubject subject,
            StagingEnvironment environment,
            Executor worker,
            ReplicatedLog raft,
            StateMachine state,
            long maxHeapBytes,
            long nowNs) {
        this.maxHeapBytes = maxHeapBytes;
        this.subject = subject;
        this.environment = environment;
        this.worker = worker;
        this.raft = raft;
        this.state = state;
        term = raft.getTerm();
        isSharded = state.isSharded();
        plan = state.createPlanFactory().createPlan(subject);
        plan.limitHeap(maxHeapBytes);
        parts = new PartProposer(raft, plan, environment.getPartBytes(), nowNs);
        startNs = nowNs;
    }

    /** Starts to read the rows: from a snapshot, or from the shard servers. */
    void readRows(WatchCoordinator watches) {
        List<Integer> instrumentIds = plan.listInstrumentIds();
        if (state.isSharded() && !instrumentIds.isEmpty()) {
            scan = watches.startScan(
                    instrumentIds,
                    rows -> awaitTask(CompletableFuture.runAsync(() -> plan.addRows(rows), worker)),
                    () -> queuedTaskCount >= MAX_QUEUED_TASK_COUNT);
            return;
        }
        plan.setRowsPosition(state.getPosition());
        isReadingSnapshot = true;
        awaitTask(state.getPositions()
                .takeSnapshot()
                .thenAcceptAsync(
                        snapshot -> {
                            try (snapshot) {
                                plan.addSnapshot(snapshot);
                            }
                        },
                        worker));
    }

    boolean belongsTo(StateMachine currentState) {
        return state.equals(currentState) && term == raft.getTerm() && isSharded == state.isSharded();
    }

    /** Returns the scan of the shard servers' rows while it is incomplete, and otherwise null. */
    @Nullable
    InstrumentScan findIncompleteScan() {
        return scan != null && !scan.isComplete() ? scan : null;
    }

    boolean isReadingSnapshot() {
        return isReadingSnapshot;
    }

    int getPartCount() {
        return plan.getPartCount();
    }

    /** Returns whether a checkpoint would discard work. */
    boolean hasLoggedParts() {
        return plan.getPartCount() > 0;
    }

    /** Returns whether the plan needs admission to be held, so that it can reach the end of the log. */
    boolean isNearlyCurrent() {
        return isNearlyCurrent;
    }

    /** Returns whether the job cannot complete, so that a new one must replace it. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether the outcome is a rejection for lack of heap. */
    boolean isRefused() {
        return isRefused;
    }

    /** Does what the worker's last task allows. */
    void advancePlan(long nowNs) {
        if (isRefused) {
            return;
        }
        if (isRoundOpen && nowNs - roundStartNs > SHORT_ROUND_NS && slowRoundCount < MAX_SLOW_ROUND_COUNT) {
            // A round can be long after short ones: the one that ends a plan's failures logs every account.
            isNearlyCurrent = false;
        }
        if (queuedTaskCount > 0 || hasFailed || findIncompleteScan() != null || !parts.proposeParts(nowNs)) {
            return;
        }
        if (plan.getRequiredHeapBytes() > maxHeapBytes) {
            refusePlan();
            return;
        }
        if (scan != null) {
            plan.setRowsPosition(scan.getPosition());
            scan = null;
        }
        if (isRoundOpen) {
            finishRound(nowNs - roundStartNs);
        }
        if (!(isNearlyCurrent && isTailShort()) && checkValidity()) {
            awaitTask(CompletableFuture.runAsync(startRound(nowNs), worker));
        }
    }

    /**
     * Requires that every entry has applied. Plans the last changes on the sequencer, and proposes the outcome for a
     * booking in the next entry. Returns the index of the commit, or 0 if the plan is not that far.
     */
    long tryCommit(long nowNs) {
        if (isRefused) {
            Result rejection = Result.ofRejected(Reason.ACTION_TOO_LARGE);
            return raft.propose(EntryPayload.encodeInternal(new CommitAction(
                    state.getPosition() + 2, subject.booking(), 0, rejection, List.of(), PlanSummary.EMPTY)));
        }
        if (queuedTaskCount > 0 || hasFailed || isRoundOpen || !isNearlyCurrent || !isTailShort() || !checkValidity()) {
            return 0;
        }
        try {
            startRound(nowNs).run();
        } catch (CorruptFileException | HistoryDeletedException e) {
            recordReadFailure(e);
            return 0;
        }
        if (!parts.proposeParts(nowNs) || !checkValidity()) {
            isNearlyCurrent = false;
            return 0;
        }
        CommitAction commit = plan.createCommit(state.getPosition() + parts.countUnappliedParts() + 2);
        LOG.info(
                "Planned {} in {} ms, with {} rounds and {} parts",
                subject.booking().id(),
                (nowNs - startNs) / 1_000_000,
                roundCount,
                commit.partCount());
        return raft.propose(EntryPayload.encodeInternal(commit));
    }

    /**
     * Exceeding the heap would stop the fills, and end the term of each leader that tried. The rejection is logged like any
     * outcome, so no resend can apply the booking afterwards.
     */
    private void refusePlan() {
        String message = "planning " + subject.booking().id() + " needs about " + (plan.getRequiredHeapBytes() >> 20)
                + " MiB of the leader's heap, and " + (maxHeapBytes >> 20) + " MiB are free";
        LOG.warn("Refusing a command: {}", message);
        isRefused = true;
        isNearlyCurrent = true;
    }

    private Runnable startRound(long nowNs) {
        roundCount++;
        isRoundOpen = true;
        roundStartNs = nowNs;
        roundPosition = state.getPosition();
        return plan.prepareRound();
    }

    private void finishRound(long durationNs) {
        isRoundOpen = false;
        if (durationNs <= SHORT_ROUND_NS) {
            slowRoundCount = 0;
        } else if (durationNs >= shortestRoundNs) {
            slowRoundCount++;
        }
        shortestRoundNs = Math.min(shortestRoundNs, durationNs);
        isNearlyCurrent = durationNs <= SHORT_ROUND_NS || slowRoundCount >= MAX_SLOW_ROUND_COUNT;
    }

    /** Returns whether the sequencer may plan the changes since the last round. */
    private boolean isTailShort() {
        return state.getPosition() - roundPosition <= environment.maxInlineRowCount();
    }

    /** A checkpoint that was not postponed has discarded the parts before it. */
    private boolean checkValidity() {
        int appliedPartCount = plan.getPartCount() - parts.countUnappliedParts();
        hasFailed |= !plan.isValid()
                || (appliedPartCount > 0
                        && appliedPartCount != state.getStaging().getPartCount());
        return !hasFailed;
    }

    private void awaitTask(CompletableFuture<Void> task) {
        queuedTaskCount++;
        var unused =
                task.whenComplete((result, failure) -> environment.sequencer().execute(() -> {
                    queuedTaskCount--;
                    isReadingSnapshot = false;
                    if (failure != null) {
                        recordReadFailure(Objects.requireNonNullElse(failure.getCause(), failure));
                    }
                }));
    }

    /** The history has reported a corrupt file, so that it is repaired. */
    private void recordReadFailure(Throwable cause) {
        if (!(cause instanceof CorruptFileException || cause instanceof HistoryDeletedException)) {
            throw new IllegalStateException("cannot plan " + subject.booking().id(), cause);
        }
        LOG.warn("Cannot plan {} now: {}", subject.booking().id(), cause.getMessage());
        hasFailed = true;
    }
}
