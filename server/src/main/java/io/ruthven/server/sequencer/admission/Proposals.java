package io.ruthven.server.sequencer.admission;

import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.server.copy.CopyTable;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.sequencer.apply.ProposedEntries;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.state.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Batches admitted commands into log entries and returns each result to its submission.
 *
 * <p>An entry is proposed at once if none is outstanding. Otherwise commands accumulate until the previous entry
 * applies, or for at most the pipeline interval, which matters when the round trip is long.
 */
public final class Proposals implements ProposedEntries {
    private static final int FULL_ENTRY_BYTES = 128 << 10;
    private static final int MAX_OUTSTANDING_BYTES = 8 << 20;

    /** Keeps a file of corporate actions from filling the log ahead of other connections' fills. */
    private static final int MAX_UNDECIDED_ACTION_COUNT = 4;

    /** The same for reversals whose original has not applied, each of which also takes a log entry. */
    private static final int MAX_UNDECIDED_REVERSAL_COUNT = 256;

    /** An entry costs each follower a sync and two packets, so slow commits extend the interval to this fraction. */
    private static final int ENTRIES_PER_COMMIT_TIME = 8;

    private static final long MAX_EXTENDED_INTERVAL_NS = 500_000;

    private final ReplicatedLog raft;
    private final Clock clock;
    private final LongSupplier logTimeMicros;
    private final ReplicaListener listener;
    private final long pipelineIntervalNs;
    private final EntryPayload payload = new EntryPayload();
    private final ArrayDeque<Proposal> outstanding = new ArrayDeque<>();
    private final ArrayDeque<List<SubmittedBatch>> spareLists = new ArrayDeque<>();
    private final CopyTable copyTable = new CopyTable();
    private final RecentAmendments amendments = new RecentAmendments();
    private final ResendTracker resends = new ResendTracker();
    private final Deferrals deferrals;
    private Proposal open = new Proposal(new ArrayList<>());
    private long openEntryNumber;
    private long committedEntryNumber;
    private long outstandingBytes;
    private long upgradeIndex;
    private long restoredMarksIndex;
    private int undecidedUnloadCount;
    private int undecidedActionCount;
    private int undecidedReversalCount;
    private boolean hasUndecidedCut;
    private @Nullable CreateCut latestCutRequest;
    private boolean hasUndecidedCheckpoint;
    private boolean isCutSharingEnabled;
    private boolean logsDependencies;

    public Proposals(
            ReplicatedLog raft,
            Clock clock,
            LongSupplier logTimeMicros,
            ReplicaListener listener,
            long pipelineIntervalNs) {
        this.raft = raft;
        this.clock = clock;
        this.logTimeMicros = logTimeMicros;
        this.listener = listener;
        this.pipelineIntervalNs = pipelineIntervalNs;
        deferrals = new Deferrals(raft, this);
    }

    /** Returns a number that identifies the entry which {@link #addBatch} extends. */
    long getOpenEntryNumber() {
        return openEntryNumber;
    }

    boolean hasOpenEntry() {
        return !open.batches.isEmpty();
    }

    public ResendTracker getResends() {
        return resends;
    }

    /** Returns whether every batch in an entry with a lower number is decided or abandoned. */
    boolean areDecidedBefore(long entryNumber) {
        return (outstanding.isEmpty() ? openEntryNumber : outstanding.element().entryNumber) >= entryNumber;
    }

    Deferrals getDeferrals() {
        return deferrals;
    }

    /** Only the voters of a sharded cluster defer clients, and only they can decode a dependency. */
    void setLogsDependencies(boolean isEnabled) {
        logsDependencies = isEnabled;
    }

    CopyTable getCopyTable() {
        return copyTable;
    }

    @Override
    public long getUnappliedBytes() {
        return outstandingBytes + open.byteCount;
    }

    @Override
    public boolean hasOutstandingEntries() {
        return !outstanding.isEmpty();
    }

    /** A cut waits until the previous one has applied, because only then does that count as being in progress, unless it shares that one. */
    boolean hasCapacityFor(SubmittedBatch batch) {
        return outstandingBytes < MAX_OUTSTANDING_BYTES
                && raft.getAppliedIndex() >= upgradeIndex
                && !(batch.endsEntry() && hasUndecidedCheckpoint)
                && !(batch.namesMarks() && mayUnloadMarks())
                && (!batch.hasCut() || !hasUndecidedCut || repeatsLatestCut(batch) || canShareOpenCut(batch));
    }

    /** All workers of a report send one request. They would otherwise wait for one commit each. */
    private boolean repeatsLatestCut(SubmittedBatch batch) {
        return latestCutRequest != null && latestCutRequest.equals(batch.findSoleCutRequest());
    }

    /** Requires {@link SubmittedBatch#classifyReversal}. */
    boolean canStartEntry(SubmittedBatch batch) {
        return batch.hasAction()
                ? undecidedActionCount < MAX_UNDECIDED_ACTION_COUNT
                : undecidedReversalCount < MAX_UNDECIDED_REVERSAL_COUNT;
    }

    private void countEntryStart(SubmittedBatch batch, int increment) {
        if (batch.hasAction()) {
            undecidedActionCount += increment;
        } else if (batch.startsEntry()) {
            undecidedReversalCount += increment;
        }
    }

    /** Returns whether an unapplied command may unload a marks version that the {@link MarksRestorer} finds loaded. */
    private boolean mayUnloadMarks() {
        return undecidedUnloadCount > 0 || raft.getAppliedIndex() < restoredMarksIndex;
    }

    /** Proposes contents of a marks version, after the admitted commands whose version they may displace. */
    void proposeRestoredMarks(byte[] entry) {
        restoredMarksIndex = proposeAfterOpenEntry(entry);
    }

    /** Returns the index of {@code entry}, which follows every admitted command. */
    long proposeAfterOpenEntry(byte[] entry) {
        if (!open.batches.isEmpty()) {
            proposeOpenEntry();
        }
        return raft.propose(entry);
    }

    public void setCutSharingEnabled(boolean isEnabled) {
        isCutSharingEnabled = isEnabled;
    }

    /** A cut must follow the earlier commands of its connection, so neither those nor the originals of its copies may be in the open entry. */
    private boolean canShareOpenCut(SubmittedBatch batch) {
        return isCutSharingEnabled
                && open.cutMarksVersion != null
                && open.cutMarksVersion.equals(batch.findCutMarksVersion())
                && batch.commands.getCommandCount() == 1
                && batch.getSubmission().copies.getCount() == 0
                && batch.getSubmission().getQueue().getUsedBytes(openEntryNumber) == 0;
    }

    /** Returns the number of the entry that {@link #addBatch} would add {@code batch} to. */
    long getEntryNumberFor(SubmittedBatch batch) {
        return openEntryNumber + (batch.startsEntry() && !open.batches.isEmpty() ? 1 : 0);
    }

    /** Requires {@link ReplicatedLog#canPropose}. */
    void addBatch(SubmittedBatch batch, int attachmentCount) {
        if (getEntryNumberFor(batch) != openEntryNumber) {
            proposeOpenEntry();
        }
        Submission submission = batch.getSubmission();
        submission
                .getQueue()
                .earlyResults
                .discardOutdatedResults(batch.commands, openEntryNumber, submission.lookupPosition, amendments);
        ByteWriter entry = payload.openSection(batch.getLoggedPrincipal());
        int start = entry.getLength();
        batch.commands.copyLoggedCommands(entry);
        if (logsDependencies && batch.getStartIndex() == 0) {
            open.byteCount += submission.encodeDependencies(payload.getSequenceRanges(), open.commandCount);
        }
        open.commandCount += batch.retries.encodeSequenceRanges(payload.getSequenceRanges(), open.commandCount);
        open.batches.add(batch);
        batch.recordAdmission(copyTable);
        countEntryStart(batch, 1);
        undecidedUnloadCount += batch.mayUnloadMarks() ? 1 : 0;
        hasUndecidedCheckpoint |= batch.endsEntry();
        batch.startsCut = batch.hasCut() && !repeatsLatestCut(batch);
        if (batch.startsCut) {
            hasUndecidedCut = true;
            latestCutRequest = batch.findSoleCutRequest();
            open.cutMarksVersion = batch.findCutMarksVersion();
        }
        open.byteCount += entry.getLength() - start;
        open.attachmentCount += attachmentCount;
        if (batch.endsEntry()
                || open.byteCount >= FULL_ENTRY_BYTES
                || open.attachmentCount >= StateMachine.ATTACHMENTS_PER_ENTRY) {
            proposeOpenEntry();
        }
    }

    /** Requires {@link ReplicatedLog#canPropose}. */
    public void proposeIfDue(long nowNs) {
        if (!open.batches.isEmpty() && (outstanding.isEmpty() || hasIntervalElapsed(nowNs))) {
            proposeOpenEntry();
        }
    }

    @Override
    public boolean isOwnEntry(LogEntry entry) {
        Proposal first = findFirstLogged();
        return first != null && first.index == entry.index() && first.term == entry.term();
    }

    /** Proposes a new version. Admission pauses until it applies, so a batch applies under the version that admitted it. */
    long proposeUpgrade(byte[] upgrade) {
        upgradeIndex = proposeAfterOpenEntry(upgrade);
        return upgradeIndex;
    }

    @Override
    public boolean tryApplyOwnEntry(LogEntry entry, StateMachine state) {
        List<SubmittedBatch> ownBatches = decideEntry(entry);
        for (SubmittedBatch batch : ownBatches) {
            batch.applyCommands(state);
        }
        return !ownBatches.isEmpty();
    }

    /** Returns the batches from which the next committed entry was made, for the caller to apply, or else none. */
    List<SubmittedBatch> decideEntry(LogEntry entry) {
        if (!isOwnEntry(entry)) {
            return List.of();
        }
        Proposal first = Objects.requireNonNull(findFirstLogged());
        first.isDecided = true;
        committedEntryNumber = first.entryNumber;
        return first.batches;
    }

    /** Returns whether {@link #completeDecided} has work. A commit also confirms the leadership for earlier proposals. */
    public boolean hasDecidedEntry() {
        Proposal first = outstanding.peek();
        return first != null && (first.isDecided || first.entryNumber < committedEntryNumber);
    }

    private @Nullable Proposal findFirstLogged() {
        Proposal first = outstanding.peek();
        if (first == null || first.byteCount > 0) {
            return first;
        }
        for (Proposal proposal : outstanding) {
            if (proposal.byteCount > 0) {
                return proposal;
            }
        }
        return null;
    }

    @Override
    public void completeDecided(Watermark applied) {
        while (hasDecidedEntry()) {
            Proposal proposal = outstanding.remove();
            outstandingBytes -= proposal.byteCount;
            amendments.recordDecision(proposal.entryNumber, applied.position());
            resends.beginProposal(proposal.term, proposal.timestampMicros);
            long nowNs = clock.getMonotonicNs();
            for (SubmittedBatch batch : proposal.batches) {
                hasUndecidedCut &= !batch.startsCut;
                hasUndecidedCheckpoint &= !batch.endsEntry();
                countEntryStart(batch, -1);
                undecidedUnloadCount -= batch.mayUnloadMarks() ? 1 : 0;
                batch.getSubmission().getQueue().earlyResults.recordDecision(proposal.entryNumber, applied.position());
                batch.recordDecision(applied.position());
                if (!deferrals.tryAddBatch(batch)) {
                    completeBatch(batch, applied, nowNs);
                }
            }
            proposal.batches.clear();
            spareLists.push(proposal.batches);
        }
    }

    void completeBatch(SubmittedBatch batch, Watermark applied, long nowNs) {
        batch.recordResends(resends, applied.position());
        batch.complete(applied, nowNs, listener);
    }

    @Override
    public void failAll(Failure failure) {
        deferrals.failAll(failure);
        outstanding.add(open);
        outstanding.forEach(proposal -> proposal.batches.forEach(batch -> batch.rows.releaseLease()));
        outstanding.forEach(proposal ->
                proposal.batches.forEach(batch -> batch.getSubmission().fail(failure)));
        outstanding.clear();
        copyTable.abandonBatches();
        outstandingBytes = 0;
        upgradeIndex = 0;
        restoredMarksIndex = 0;
        undecidedUnloadCount = 0;
        undecidedActionCount = 0;
        undecidedReversalCount = 0;
        hasUndecidedCut = false;
        latestCutRequest = null;
        hasUndecidedCheckpoint = false;
        payload.finishEntry(0);
        openNextEntry();
    }

    /** {@code spanNs} is the time from the first to the last outstanding proposal: under load, the commit time. */
    static long computeIntervalNs(long pipelineIntervalNs, long spanNs) {
        return Math.max(pipelineIntervalNs, Math.min(spanNs / ENTRIES_PER_COMMIT_TIME, MAX_EXTENDED_INTERVAL_NS));
    }

    private boolean hasIntervalElapsed(long nowNs) {
        long lastNs = outstanding.getLast().proposedNs;
        return nowNs - lastNs >= computeIntervalNs(pipelineIntervalNs, lastNs - outstanding.getFirst().proposedNs);
    }

    void proposeOpenEntry() {
        open.timestampMicros = logTimeMicros.getAsLong();
        byte[] bytes = payload.finishEntry(open.timestampMicros);
        open.term = raft.getTerm();
        if (open.byteCount == 0) {
            confirmLeadership(open);
        } else {
            open.index = raft.propose(bytes);
        }
        open.entryNumber = openEntryNumber;
        open.proposedNs = clock.getMonotonicNs();
        outstandingBytes += open.byteCount;
        outstanding.add(open);
        openNextEntry();
    }

    /** A deposed leader's state may be stale, so early results that no entry accompanies wait for a read index. */
    private void confirmLeadership(Proposal proposal) {
        raft.requestReadIndex(readIndex -> {
            if (proposal.isDecided || !raft.isLeader() || raft.getTerm() != proposal.term) {
                return;
            }
            if (readIndex == RaftNode.NO_INDEX) {
                confirmLeadership(proposal);
            } else {
                proposal.isDecided = true;
            }
        });
    }

    private void openNextEntry() {
        open = new Proposal(spareLists.isEmpty() ? new ArrayList<>() : spareLists.pop());
        openEntryNumber++;
    }

    private static final class Proposal {
        final List<SubmittedBatch> batches;
        long entryNumber;
        long proposedNs;
        long timestampMicros;
        long index;
        long term;
        int byteCount;
        int commandCount;
        int attachmentCount;
        boolean isDecided;

        @Nullable
        String cutMarksVersion;

        Proposal(List<SubmittedBatch> batches) {
            this.batches = batches;
        }
    }
}
