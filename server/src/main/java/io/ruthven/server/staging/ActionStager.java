package io.ruthven.server.staging;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.watch.InstrumentScan;
import io.ruthven.server.watch.WatchCoordinator;
import io.ruthven.state.booking.staging.PlanSubject;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one staged plan at a time, for as long as a submission waits for it. Except for {@link #poll}, its methods require a
 * leader that is ready.
 */
public final class ActionStager {
    /** A plan outlives its submission by this, so that a resend continues it. */
    private static final long ABANDONMENT_TIMEOUT_NS = 10_000_000_000L;

    /** The same while another plan waits. */
    private static final long PREEMPTION_TIMEOUT_NS = 1_000_000_000L;

    /** A server that was down or loading at the marker never reports, and a slow one needs longer at each attempt. */
    private static final long MIN_SCAN_TIMEOUT_NS = 2_000_000_000L;

    /** The attempts up to one of this length take about a minute together. */
    private static final long MAX_SCAN_TIMEOUT_NS = 32_000_000_000L;

    /** Keeps a plan whose history is unreadable from occupying the worker. */
    private static final long RESTART_INTERVAL_NS = 100_000_000;

    /** Beyond this, the commit no longer waits for the snapshots that would delay its apply. */
    private static final long SNAPSHOT_TIMEOUT_NS = 30_000_000_000L;

    /** About twice what a shard server with every slice needs to apply one part. Nothing reports when it has. */
    private static final long SHARD_APPLY_NS_PER_PART = 200_000;

    private final StagingEnvironment environment;
    private final ReplicatedLog raft;
    private final Applier applier;
    private final WatchCoordinator watches;
    private @Nullable Executor worker;
    private @Nullable PlanJob job;
    private long nowNs;
    private long startNs;
    private long requestNs;
    private long throttledSinceNs;
    private long scanTimeoutNs = MIN_SCAN_TIMEOUT_NS;
    private long pollCount;

    /** Admission is held only while the planned booking itself passes its other checks in every poll. */
    private long lastHoldPollCount = -1;

    private long commitTerm;
    private long commitIndex;
    private long commitNs;
    private long shardApplyNs;

    public ActionStager(StagingEnvironment environment, ReplicatedLog raft, Applier applier, WatchCoordinator watches) {
        this.environment = environment;
        this.raft = raft;
        this.applier = applier;
        this.watches = watches;
    }

    /** Precedes each turn of admission, in every role. */
    public void poll(long nowNs) {
        this.nowNs = nowNs;
        if (job == null) {
            return;
        }
        pollCount++;
        if (!applier.isLoaded() || !job.belongsTo(applier.getState()) || nowNs - requestNs > ABANDONMENT_TIMEOUT_NS) {
            discardJob();
        } else if (applier.isReadyToLead()) {
            job.advancePlan(nowNs);
        }
    }

    /**
     * Starts or continues the plan of the first command of a connection.
     *
     * @param hasOpenEntry whether admitted commands have yet to be proposed
     * @param onRefusal receives why the command cannot be planned now
     * @return whether the outcome is proposed, so that the booking must start the next entry
     */
    public boolean requestCommit(PlanSubject subject, boolean hasOpenEntry, Consumer<Failure> onRefusal) {
        if (job != null && !job.subject.equals(subject)) {
            if (nowNs - requestNs <= PREEMPTION_TIMEOUT_NS) {
                return false;
            }
            discardJob();
        }
        requestNs = nowNs;
        InstrumentScan scan = job == null ? null : job.findIncompleteScan();
        boolean isScanLate = scan != null && nowNs - scan.getLastReportNs() >= scanTimeoutNs;
        if (isScanLate && scanTimeoutNs == MAX_SCAN_TIMEOUT_NS) {
            discardJob();
            onRefusal.accept(new Failure(
                    ErrorCode.UNAVAILABLE,
                    "two copies of every slice have not reported the instrument's rows within 60 s"));
        } else if (isScanLate) {
            scanTimeoutNs *= 2;
            startJob(subject);
        } else if (job == null || (job.hasFailed() && nowNs - startNs >= RESTART_INTERVAL_NS)) {
            startJob(subject);
        } else {
            return tryCommit(job, hasOpenEntry);
        }
        return false;
    }

    /** Returns whether no other command may be admitted, which lasts for about one commit. */
    public boolean isHoldingAdmission() {
        return job != null && pollCount - lastHoldPollCount <= 1;
    }

    /** Returns whether a checkpoint must wait, because it would discard the logged parts, or for {@link #isChangingRows}. */
    public boolean isPostponingCheckpoints() {
        return (job != null && !job.hasFailed() && job.hasLoggedParts()) || isChangingRows();
    }

    /** Works in every role. */
    public boolean isReadingSnapshot() {
        return job != null && job.isReadingSnapshot();
    }

    /**
     * Returns whether the booking of the last plan has yet to apply, or the row threads have yet to apply its changes. A
     * snapshot that is taken meanwhile stops them from applying later fills, and those of shard servers from answering reads.
     */
    public boolean isChangingRows() {
        return (commitTerm == raft.getTerm()
                        && (raft.getAppliedIndex() <= commitIndex || nowNs - commitNs < shardApplyNs))
                || applier.getState().getPositions().hasPendingChanges();
    }

    private boolean tryCommit(PlanJob current, boolean hasOpenEntry) {
        boolean isThrottled = current.isNearlyCurrent() && !current.isRefused() && !applier.hasCapacityForStagedPlan();
        throttledSinceNs = isThrottled ? throttledSinceNs : nowNs;
        if (!current.isNearlyCurrent()
                || current.hasFailed()
                || (isThrottled && nowNs - throttledSinceNs < SNAPSHOT_TIMEOUT_NS)) {
            return false;
        }
        lastHoldPollCount = pollCount;
        long index =
                hasOpenEntry || raft.getStatus().lastIndex() > raft.getAppliedIndex() ? 0 : current.tryCommit(nowNs);
        if (index != 0) {
            commitTerm = raft.getTerm();
            commitIndex = index;
            commitNs = nowNs;
            shardApplyNs = applier.getState().isSharded() ? current.getPartCount() * SHARD_APPLY_NS_PER_PART : 0;
            discardJob();
        }
        return index != 0;
    }

    private void startJob(PlanSubject subject) {
        if (worker == null) {
            worker = environment.platform().startWorkerPool("plan", 1);
        }
        watches.cancelScan();
        // A retirement frees memory, so it may use the reserve.
        long heapBytes = Math.max(
                environment.getMinHeapBytes(), applier.getFreeHeapBytes(subject.booking() instanceof Retirement));
        job = new PlanJob(subject, environment, worker, raft, applier.getState(), heapBytes, nowNs);
        job.readRows(watches);
        startNs = nowNs;
        throttledSinceNs = nowNs;
        lastHoldPollCount = pollCount - 2;
    }

    private void discardJob() {
        job = null;
        watches.cancelScan();
        scanTimeoutNs = MIN_SCAN_TIMEOUT_NS;
    }
}
