package io.ruthven.server.sequencer.admission;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.server.staging.ActionStager;
import io.ruthven.server.staging.StagingEnvironment;
import io.ruthven.server.watch.WatchCoordinator;
import io.ruthven.state.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Moves commands from the connections' queues into the open log entry, each connection in turn.
 *
 * <p>A retry of an applied command is answered here, unless the {@link EarlyResultGuard} has it logged. While its original is read from disk,
 * only its own connection waits.
 */
public final class Admission {
    /** The share of one connection in one entry, which bounds how long it delays the others. */
    private static final int QUOTA_BYTES = 32 << 10;

    /** After this many consecutive bytes from one connection, its quota is lifted until another one submits. */
    private static final int MIN_EXCLUSIVE_BYTES = 256 << 10;

    /** How far a connection's lookups may run ahead of its first batch, which bounds its share of the disk readers. */
    private static final int LOOKAHEAD_BYTES = 8 << 10;

    private static final int EXCLUSIVE_LOOKAHEAD_BYTES = 128 << 10;
    private static final int TURN_BYTES = 4 << 10;
    private static final int MAX_BYTES_PER_POLL = 64 << 10;

    private static final long STALL_TIMEOUT_NS = 10_000_000_000L;

    /** A client's checkpoint waits until earlier ones are written, which takes long on every replica of a large book. */
    private static final long CHECKPOINT_STALL_TIMEOUT_NS = 120_000_000_000L;

    private final ReplicatedLog raft;
    private final Applier applier;
    private final ReadBarriers barriers;
    private final Proposals proposals;
    private final AttemptFence fence;
    private final Deferrals deferrals;
    private final WatchCoordinator watches;
    private final RowPrefetcher prefetcher;
    private final ActionStager stager;
    private final ActionGate actionGate;
    private final CutBatcher cutBatcher = new CutBatcher();
    private final Function<SubmittedBatch, @Nullable Failure> resourceCheck;
    private final int maxEndOfDayPartCount;
    private final ArrayDeque<SubmissionQueue> activeQueues = new ArrayDeque<>();

    /** During one poll, the queues that go first in the next. Under overload a round of all takes tens of milliseconds. */
    private final ArrayDeque<SubmissionQueue> urgentQueues = new ArrayDeque<>();

    private final List<SubmissionCodec> codecs = new ArrayList<>();
    private @Nullable StateMachine resolvedState;
    private @Nullable SubmissionQueue lastSubmitter;
    private long lastSubmitterBytes;
    private long submissionCount;
    private boolean hasStartedCheck;
    private boolean hasCapacityForData;
    private boolean leadsShardedCluster;
    private long nowNs;

    public Admission(
            ReplicatedLog raft,
            Applier applier,
            ReadBarriers barriers,
            Proposals proposals,
            Function<SubmittedBatch, @Nullable Failure> resourceCheck,
            int maxEndOfDayPartCount,
            StagingEnvironment staging) {
        this.maxEndOfDayPartCount = maxEndOfDayPartCount;
        this.raft = raft;
        this.applier = applier;
        this.barriers = barriers;
        this.proposals = proposals;
        this.fence = new AttemptFence(raft, proposals);
        this.resourceCheck = resourceCheck;
        deferrals = proposals.getDeferrals();
        watches = new WatchCoordinator(raft, applier, staging.maxInlineRowCount());
        stager = new ActionStager(staging, raft, applier, watches);
        actionGate = new ActionGate(staging, applier, proposals, watches, stager);
        prefetcher = new RowPrefetcher(applier, watches);
    }

    public SubmissionCodec addCodec(
            long maxPreparedBytes, Clock clock, Executor sessionLoop, Executor fromSequencer, Executor toSequencer) {
        SubmissionCodec codec = new SubmissionCodec(
                this,
                proposals.getCopyTable().createFilter(),
                maxPreparedBytes,
                clock,
                sessionLoop,
                fromSequencer,
                toSequencer);
        codecs.add(codec);
        return codec;
    }

    public ActionStager getStager() {
        return stager;
    }

    public long getSubmissionCount() {
        return submissionCount;
    }

    void addSubmission(Submission submission) {
        submissionCount++;
        SubmissionQueue queue = submission.getQueue();
        long attempt = submission.request.getAttempt();
        if (attempt > queue.lastAttempt && raft.isLeader() && raft.getTerm() == submission.request.getTerm()) {
            // The client has given up the submissions that are still queued, so this one must not wait for them.
            queue.lastAttempt = attempt;
            var unused = fence.enterAttempt(submission);
        }
        boolean becomesActive = queue.isEmpty() && !cutBatcher.tryHold(submission);
        queue.addSubmission(submission);
        if (becomesActive && queue.isUrgent()) {
            activeQueues.addFirst(queue);
        } else if (becomesActive) {
            activeQueues.add(queue);
        }
    }

    /** Gives each connection one turn. Returns whether any batch left its queue or started its lookups. */
    public boolean admitBatches(long nowNs) {
        cutBatcher.releaseIfDue(nowNs, activeQueues);
        updateResolvers();
        this.nowNs = nowNs;
        leadsShardedCluster = watches.poll(nowNs);
        stager.poll(nowNs);
        proposals.setLogsDependencies(leadsShardedCluster);
        hasStartedCheck = leadsShardedCluster && deferrals.resumeClients(applier, nowNs, activeQueues::add);
        hasCapacityForData = !activeQueues.isEmpty() && applier.hasCapacityForData();
        int byteCount = 0;
        for (int turn = activeQueues.size(); turn > 0 && byteCount < MAX_BYTES_PER_POLL; turn--) {
            SubmissionQueue queue = activeQueues.remove();
            byteCount += admitFromQueue(queue);
            if (!queue.isEmpty()) {
                (queue.isUrgent() ? urgentQueues : activeQueues).add(queue);
            }
        }
        while (!urgentQueues.isEmpty()) {
            activeQueues.addFirst(urgentQueues.removeLast());
        }
        if (leadsShardedCluster) {
            watches.proposeCommands();
        }
        return byteCount > 0 || hasStartedCheck;
    }

    /** Adds {@code elapsedNs} to each connection's wait, and returns whether one has waited far longer than any turn takes. */
    public boolean advanceWaits(long elapsedNs) {
        boolean isStalled = false;
        for (SubmissionCodec codec : codecs) {
            isStalled |= codec.lookups.advanceWait(elapsedNs) > STALL_TIMEOUT_NS;
        }
        for (SubmissionQueue queue : activeQueues) {
            if (queue.hasBatch()) {
                queue.waitNs += elapsedNs;
                isStalled |= queue.waitNs
                        > (queue.getFirstBatch().endsEntry() ? CHECKPOINT_STALL_TIMEOUT_NS : STALL_TIMEOUT_NS);
            }
        }
        return isStalled;
    }

    private void updateResolvers() {
        StateMachine state = applier.isLoaded() ? applier.getState() : null;
        if (state != resolvedState) {
            activeQueues.forEach(SubmissionQueue::failStartedBatches);
            resolvedState = state;
            codecs.forEach(codec -> codec.setState(state));
        }
    }

    /** Returns the bytes that left {@code queue}, at least one for each batch. */
    private int admitFromQueue(SubmissionQueue queue) {
        int byteCount = 0;
        queue.releaseSubmissions();
        while (byteCount < TURN_BYTES && !queue.isAwaitingWatermark && queue.hasBatch()) {
            SubmittedBatch batch = queue.getFirstBatch();
            if (batch.isAwaitingCatalog(applier) || (!tryRefuseBatch(batch) && !tryAdmitBatch(queue, batch))) {
                break;
            }
            byteCount += Math.max(batch.length, 1);
            queue.removeFirstBatch();
        }
        return byteCount;
    }

    private boolean tryRefuseBatch(SubmittedBatch batch) {
        Failure failure = findRefusal(batch);
        if (failure != null) {
            batch.failSubmission(failure);
        }
        return failure != null;
    }

    private @Nullable Failure findRefusal(SubmittedBatch batch) {
        long term = batch.getSubmission().request.getTerm();
        if (!raft.isLeader() || raft.getTerm() != term) {
            return new Failure(ErrorCode.NOT_LEADER, "this replica does not lead term " + term);
        }
        if (proposals.getCopyTable().isAbandoned(batch.getSubmission().copies)) {
            return new Failure(ErrorCode.UNAVAILABLE, "the leader has abandoned the original of a repeated fill");
        }
        Failure earlier = batch.getSubmission()
                .getQueue()
                .findRefusal(batch.getSubmission().request.getAttempt());
        Failure refusal = earlier != null ? earlier : fence.enterAttempt(batch.getSubmission());
        return refusal != null ? refusal : resourceCheck.apply(batch);
    }

    private boolean tryAdmitBatch(SubmissionQueue queue, SubmittedBatch batch) {
        if (deferrals.isDeferred(batch.getSubmission().getClientId())) {
            queue.recordHold();
            return false;
        }
        if (!applier.isReadyToLead()
                || !proposals.hasCapacityFor(batch)
                || (batch.addsData() && !hasCapacityForData)
                || (batch.endsEntry() && !applier.hasCapacityForCheckpoint())
                || (queue.getUsedBytes(proposals.getOpenEntryNumber()) >= QUOTA_BYTES && !isExclusive(queue))
                || !checkWatermark(queue, batch.getSubmission())
                || !fence.isOpen(batch.getSubmission())
                || !checkRepeats(queue, batch)) {
            return false;
        }
        if (batch.getSubmission().hasAmendedCopy(batch.getStartIndex())
                || (leadsShardedCluster
                        && batch.getSubmission().hasSkippedOriginal(batch.getStartIndex(), deferrals))) {
            hasStartedCheck |= queue.tryRestoreCopies(applier.getState());
            return false;
        }
        if (leadsShardedCluster && !checkRows(queue, batch)) {
            return false;
        }
        batch.classifyReversal();
        if (batch.startsEntry() && !proposals.canStartEntry(batch)) {
            return false;
        }
        EndOfDayLimit.rejectOversizedPin(batch, applier.getState(), maxEndOfDayPartCount);
        if (!batch.retries.tryRestoreResults(applier.getState())) {
            batch.failSubmission(new Failure(ErrorCode.UNAVAILABLE, "the leader cannot read the history of a retry"));
            return true;
        }
        ActionGate.Decision decision = actionGate.checkBatch(queue, batch);
        hasStartedCheck |= decision == ActionGate.Decision.POLL_AGAIN;
        if (!decision.admitsBatch()) {
            return false;
        }
        queue.addUsedBytes(proposals.getOpenEntryNumber(), Math.max(batch.length, 1));
        lastSubmitterBytes = batch.length + (queue == lastSubmitter ? lastSubmitterBytes : 0);
        lastSubmitter = queue;
        fence.recordAdmission(batch);
        queue.lastEntryNumber = proposals.getEntryNumberFor(batch);
        queue.serialBatchCount = Math.max(0, queue.serialBatchCount - 1);
        proposals.addBatch(batch, applier.getState().estimateAttachmentCount(batch.commands));
        if (queue.earlyResults.hasDiscardedResult()) {
            applier.preloadRetries(batch.commands);
        }
        if (decision == ActionGate.Decision.PROPOSE_NOW && proposals.hasOpenEntry()) {
            proposals.proposeOpenEntry();
        }
        return true;
    }

    private boolean checkRows(SubmissionQueue queue, SubmittedBatch batch) {
        if (!prefetcher.tryConsumeReports(batch) || !prefetcher.checkRows(queue, batch, nowNs)) {
            queue.recordHold();
            return false;
        }
        return queue.serialBatchCount == 0 || proposals.areDecidedBefore(queue.lastEntryNumber + 1);
    }

    /** Returns true if this log is known to contain the client's watermark; otherwise starts to find out. */
    private boolean checkWatermark(SubmissionQueue queue, Submission submission) {
        Watermark watermark = submission.request.getWatermark();
        if (queue.watermarkChecked || barriers.hasApplied(watermark)) {
            return true;
        }
        queue.watermarkChecked = true;
        queue.isAwaitingWatermark = true;
        barriers.runAfter(
                new ReadBarrier(watermark, false),
                ErrorCode.UNAVAILABLE,
                () -> queue.isAwaitingWatermark = false,
                failure -> {
                    queue.isAwaitingWatermark = false;
                    submission.fail(failure);
                });
        return false;
    }

    /**
     * Returns true once every repeat in the first batch has its early result. While that batch waits for the disk, the
     * following ones start their lookups too, one per turn, so that the reads overlap.
     */
    private boolean checkRepeats(SubmissionQueue queue, SubmittedBatch first) {
        if (!first.retries.hasCheckedRepeats()) {
            SubmittedBatch next = queue.pollUncheckedBatch(getLookaheadBytes(queue, first));
            if (next != null) {
                next.checkRepeats(applier.getState());
                hasStartedCheck = true;
            }
        }
        return first.retries.hasCheckedRepeats();
    }

    /** A replay needs a disk read every few fills, so beside other connections it looks up one batch at a time. */
    private int getLookaheadBytes(SubmissionQueue queue, SubmittedBatch first) {
        if (isExclusive(queue)) {
            return EXCLUSIVE_LOOKAHEAD_BYTES;
        }
        return first.isLikelyReplay() ? first.length : LOOKAHEAD_BYTES;
    }

    /** Returns whether no other connection has submitted recently, so that {@code queue} has nobody to delay. */
    private boolean isExclusive(SubmissionQueue queue) {
        return queue == lastSubmitter && lastSubmitterBytes >= MIN_EXCLUSIVE_BYTES && activeQueues.isEmpty();
    }
}
