package io.ruthven.consensus;

import static io.ruthven.consensus.VoterSet.NO_SLOT;

import io.ruthven.consensus.Message.AppendAccepted;
import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.JoinRequest;
import io.ruthven.consensus.Message.Proposal;
import io.ruthven.consensus.Message.ReadIndexRequest;
import io.ruthven.consensus.Message.ReadIndexResponse;
import io.ruthven.consensus.Message.TimeoutNow;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Appends, replicates and commits the entries of one term.
 *
 * <p>Leadership checks are numbered rounds. One mechanism serves as heartbeat, check-quorum and read index: once a
 * quorum has responded to a round, this voter was still the leader when the round began.
 */
final class Leader implements Role {
    private record PendingRead(long round, int slot, ReadIndexResponse response) {}

    /** The entries through {@code lastIndex} were appended before {@code round} began. */
    private record TermCheck(long round, long lastIndex) {}

    private final RaftContext context;
    private final RaftLog log;
    private final int ownSlot;
    private final long termStartIndex;
    private final long termStartNs;
    private final Replicator[] replicators;
    private final TermCheck[] termChecks;
    private final long[] lastMessageNs;
    private final QuorumTracker durableIndexes;
    private final QuorumTracker acknowledgedRounds;
    private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
    private final Map<Integer, Incarnation> appendedJoins = new HashMap<>();

    private long round;
    private boolean roundRequested = true;
    private long roundStartNs;
    private long confirmedRound;
    private long confirmedNs;

    private boolean hasPeerRestarted;
    private boolean mayBeRolledBack;
    private int transferSlot = NO_SLOT;
    private long transferStartNs;
    private long transferStartRound;
    private long transferSentRound;

    /** The last entry that the target of a transfer needs, once the later ones are abandoned. */
    private long transferIndex = Long.MAX_VALUE;

    /** {@code hasPeerRestarted} covers the election of this term. */
    Leader(RaftContext context, boolean hasPeerRestarted) {
        this.context = context;
        this.hasPeerRestarted = hasPeerRestarted;
        context.committed.relaxCheckpointRequest();
        context.committed.setLeaderCommitIndex(0);
        log = context.log;
        ownSlot = context.voters.getOwnSlot();
        termStartIndex = log.getLastIndex() + 1;
        replicators = new Replicator[context.voters.getCount()];
        Arrays.setAll(replicators, slot -> new Replicator(context, slot));
        durableIndexes = new QuorumTracker(context.voters);
        acknowledgedRounds = new QuorumTracker(context.voters);
        termStartNs = context.getRunningTimeNs();
        confirmedNs = termStartNs;
        termChecks = new TermCheck[replicators.length];
        Arrays.fill(termChecks, new TermCheck(0, 0));
        lastMessageNs = new long[replicators.length];
        Arrays.fill(lastMessageNs, termStartNs);
        lastMessageNs[ownSlot] = Long.MAX_VALUE;
    }

    void startTerm() {
        context.electionTimeout.recordContact(context.getRunningTimeNs());
        appendEntry(EntryType.NO_OP, new byte[0]);
        context.changeRole(this, "won the election; the term starts at index " + termStartIndex);
        tick();
    }

    boolean isTransferring() {
        return transferSlot != NO_SLOT;
    }

    /** Returns whether no majority has sent anything for two heartbeats and a tick. */
    boolean isUnanswered() {
        long silenceNs =
                context.getRunningTimeNs() - QuorumTracker.selectHighest(lastMessageNs, context.voters.getMajority());
        return silenceNs > context.settings.getUnansweredTimeoutNs();
    }

    long getRound() {
        return round;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    long getMajoritySentIndex() {
        long[] sentIndexes = new long[replicators.length];
        Arrays.setAll(sentIndexes, slot -> slot == ownSlot ? log.getLastIndex() : replicators[slot].getSentIndex());
        return QuorumTracker.selectHighest(sentIndexes, context.voters.getMajority());
    }

    long appendEntry(EntryType type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        context.committed.storeEntry(new LogEntry(index, context.persistent.getTerm(), type, payload));
        return index;
    }

    /** Starts a transfer to {@code slot}, or to the best follower if that is NO_SLOT. Returns false if none qualifies. */
    boolean startTransfer(int slot) {
        int targetSlot = slot == NO_SLOT ? findBestSuccessor() : slot;
        if (targetSlot == NO_SLOT || !isEligibleSuccessor(targetSlot)) {
            return false;
        }
        transferSlot = targetSlot;
        transferStartNs = context.getRunningTimeNs();
        transferStartRound = round;
        context.reportRole("transferring leadership to replica " + context.voters.getId(targetSlot));
        return true;
    }

    @Override
    public RaftRole getKind() {
        return RaftRole.LEADER;
    }

    @Override
    public int getLeaderSlot() {
        return ownSlot;
    }

    @Override
    public void tick() {
        long nowNs = context.getRunningTimeNs();
        if (roundRequested || nowNs - roundStartNs >= context.settings.heartbeatIntervalNs()) {
            roundRequested = false;
            roundStartNs = nowNs;
            recordRound(ownSlot, context.getCountedState(), ++round);
        }
        recordOwnDurableIndex();
        for (int slot = 0; slot < replicators.length; slot++) {
            if (slot != ownSlot) {
                replicators[slot].sendPending(round, getLastIndexToSend());
            }
        }
        if (mayBeRolledBack || context.wasForcedInCurrentTerm()) {
            new Candidate(context, false).startElection("the quorum may have forgotten later terms", true);
        } else if (context.electionTimeout.isQuorumLost(nowNs - confirmedNs, nowNs)) {
            context.becomeFollower("no quorum responded for " + (nowNs - confirmedNs) / 1_000_000 + " ms");
        } else if (context.isDiskStalled()) {
            resignTo(
                    findBestSuccessor(),
                    "no log write completed for " + context.settings.diskTimeoutNs() / 1_000_000 + " ms");
        } else if (isUnableToStartTerm()) {
            context.becomeFollower("this replica has no state and cannot commit; another voter may have both");
        } else if (isTransferring()) {
            continueTransfer();
        } else if (!context.committed.isCurrent()) {
            startTransfer(NO_SLOT);
        }
    }

    /**
     * A leader whose checkpoint is corrupt no longer knows that the checkpoint's entry is committed, so no follower writes
     * it again. If a commit also needs a follower that awaits that checkpoint, only another leader can make progress.
     */
    private boolean isUnableToStartTerm() {
        return !context.committed.isLoaded()
                && context.committed.getCommitIndex() < termStartIndex
                && context.getRunningTimeNs() - termStartNs > context.settings.quorumTimeoutNs();
    }

    void recordOwnDurableIndex() {
        long durableIndex = log.getDurableIndex();
        if (durableIndex > durableIndexes.getActiveValue(ownSlot)) {
            context.resumeRecord.recordDurableIndex(durableIndex);
            recordDurableIndex(ownSlot, context.getCountedState(), durableIndex);
        }
    }

    @Override
    public void onMessage(int slot, Envelope envelope) {
        lastMessageNs[slot] = Math.max(lastMessageNs[slot], context.getRunningTimeNs());
        Message message = envelope.message();
        if (message instanceof AppendAccepted accepted) {
            replicators[slot].onAccepted(accepted);
            recordDurableIndex(slot, context.getCountedState(slot, envelope), accepted.durableIndex());
            recordRound(slot, context.getCountedState(slot, envelope), accepted.round());
        } else if (message instanceof AppendRejected rejected && rejected.round() > 0) {
            roundRequested |= replicators[slot].onRejected(rejected, round + 1);
            recordRound(slot, context.getCountedState(slot, envelope), rejected.round());
            if (envelope.senderState() == VoterState.DAMAGED) {
                countDamagedVoter(slot, rejected.round());
            }
        } else if (message instanceof ReadIndexRequest request) {
            // Until the term's first entry commits, the commit index may trail that of the previous leader.
            long readIndex = Math.max(context.committed.getCommitIndex(), termStartIndex);
            pendingReads.add(new PendingRead(round + 1, slot, new ReadIndexResponse(request.sequence(), readIndex)));
            roundRequested = true;
        } else if (message instanceof Proposal proposal && !isTransferring()) {
            appendEntry(EntryType.COMMAND, proposal.payload());
        } else if (message instanceof JoinRequest && !isTransferring()) {
            appendJoin(new Incarnation(context.voters.getId(slot), envelope.senderIncarnation()));
        } else if (message instanceof AppendRequest) {
            throw new ContradictionException(
                    "replica " + context.voters.getId(slot) + " also leads term " + envelope.term());
        }
    }

    @Override
    public boolean onPreVoteRequest(int slot, int logComparison) {
        return false;
    }

    /** The new round finds out which entries were lost with the previous connection. */
    @Override
    public void onPeerConnected(int slot, boolean restarted) {
        roundRequested = true;
        if (restarted) {
            hasPeerRestarted = true;
            replicators[slot] = new Replicator(context, slot);
            durableIndexes.resetVoter(slot);
            acknowledgedRounds.resetVoter(slot);
            pendingReads.removeIf(read -> read.slot() == slot);
            onPeerDisconnected(slot);
        }
    }

    @Override
    public void onPeerDisconnected(int slot) {
        if (slot == transferSlot) {
            abortTransfer("its connection closed");
        }
    }

    private void recordDurableIndex(int slot, VoterState state, long durableIndex) {
        durableIndexes.recordValue(slot, state, durableIndex);
        if (durableIndex > context.committed.getCommitIndex()) {
            long quorumIndex = selectQuorumValue(durableIndexes);
            // Counting replicas commits only entries of this term; earlier entries commit with them.
            if (quorumIndex >= termStartIndex) {
                context.committed.advanceCommitIndex(quorumIndex);
            }
        }
    }

    /**
     * A DAMAGED voter counts only in the quorum of all voters, which does not rely on its disk. So it need not store the
     * entries, only confirm the term after they were appended, and the others can rejoin while it fetches its state.
     */
    private void countDamagedVoter(int slot, long answeredRound) {
        TermCheck check = termChecks[slot];
        if (answeredRound >= check.round()) {
            recordDurableIndex(slot, VoterState.DAMAGED, check.lastIndex());
            termChecks[slot] = new TermCheck(round + 1, log.getLastIndex());
        }
    }

    private void recordRound(int slot, VoterState state, long acknowledgedRound) {
        acknowledgedRounds.recordValue(slot, state, acknowledgedRound);
        long quorumRound = acknowledgedRound > confirmedRound ? selectQuorumValue(acknowledgedRounds) : 0;
        if (quorumRound <= confirmedRound) {
            return;
        }
        confirmedRound = quorumRound;
        context.recordOwnInterval(context.getRunningTimeNs() - confirmedNs);
        confirmedNs = context.getRunningTimeNs();
        while (!pendingReads.isEmpty() && pendingReads.element().round() <= confirmedRound) {
            PendingRead read = pendingReads.remove();
            context.send(read.slot(), read.response());
        }
    }

    /**
     * Processes that started after this election may have forgotten a later term. The quorum of all voters therefore
     * counts them only after a new election, which skips that term.
     */
    private long selectQuorumValue(QuorumTracker tracker) {
        if (!hasPeerRestarted) {
            return tracker.getQuorumValue();
        }
        long activeValue = tracker.getActiveMajorityValue();
        mayBeRolledBack |= tracker.getQuorumValue() > activeValue;
        return activeValue;
    }

    private void appendJoin(Incarnation join) {
        if (!join.equals(appendedJoins.put(join.nodeId(), join))) {
            ByteWriter payload = new ByteWriter();
            join.encode(payload);
            appendEntry(EntryType.JOIN, payload.toByteArray());
        }
    }

    /** The target campaigns once it has the whole log and that is committed, so that no proposal's outcome is unknown. */
    private void continueTransfer() {
        long readyIndex = Math.min(durableIndexes.getActiveValue(transferSlot), context.committed.getCommitIndex());
        long elapsedNs = context.getRunningTimeNs() - transferStartNs;
        if (elapsedNs > context.settings.electionTimeoutNs()) {
            abandonUnsentEntries();
        }
        if (elapsedNs > context.settings.electionTimeoutNs()
                && confirmedRound <= transferStartRound
                && context.slowVoters.get(ownSlot)) {
            // Delayed heartbeats would prevent an election for as long as this voter sends new ones.
            context.send(transferSlot, new TimeoutNow());
            context.becomeFollower("this replica is too slow to complete the transfer");
        } else if (elapsedNs > context.settings.quorumTimeoutNs()) {
            abortTransfer("it timed out");
        } else if (readyIndex >= getLastIndexToSend() && transferSentRound < round) {
            transferSentRound = round;
            context.send(transferSlot, new TimeoutNow());
        }
    }

    /**
     * A slow link may need seconds for the rest of the log, which clients can send to the next leader instead. This voter
     * then refuses its vote for the shorter log, so the followers must be a majority without it.
     */
    private void abandonUnsentEntries() {
        long sentIndex = termStartIndex;
        int activeCount = 0;
        for (int slot = 0; slot < replicators.length; slot++) {
            if (slot != ownSlot) {
                sentIndex = Math.max(sentIndex, replicators[slot].getSentIndex());
                activeCount += durableIndexes.getActiveValue(slot) > 0 && lastMessageNs[slot] > transferStartNs ? 1 : 0;
            }
        }
        if (activeCount >= context.voters.getMajority()) {
            transferIndex = sentIndex;
        }
    }

    private long getLastIndexToSend() {
        return Math.min(log.getLastIndex(), transferIndex);
    }

    private void abortTransfer(String cause) {
        int targetId = context.voters.getId(transferSlot);
        transferSlot = NO_SLOT;
        transferIndex = Long.MAX_VALUE;
        context.reportRole("aborted the transfer to replica " + targetId + " because " + cause);
    }

    void resignTo(int successorSlot, String cause) {
        if (successorSlot != NO_SLOT) {
            context.send(successorSlot, new TimeoutNow());
        }
        context.becomeFollower(cause);
    }

    /** Prefers a follower that is not slow, then the most durable entries, then the one that responded last. */
    private int findBestSuccessor() {
        int bestSlot = NO_SLOT;
        for (int slot = 0; slot < replicators.length; slot++) {
            if (isEligibleSuccessor(slot) && (bestSlot == NO_SLOT || compareProgress(slot, bestSlot) > 0)) {
                bestSlot = slot;
            }
        }
        return bestSlot;
    }

    private int compareProgress(int slot, int otherSlot) {
        if (context.slowVoters.get(slot) != context.slowVoters.get(otherSlot)) {
            return context.slowVoters.get(slot) ? -1 : 1;
        }
        int byIndex = Long.compare(durableIndexes.getActiveValue(slot), durableIndexes.getActiveValue(otherSlot));
        return byIndex != 0
                ? byIndex
                : Long.compare(acknowledgedRounds.getActiveValue(slot), acknowledgedRounds.getActiveValue(otherSlot));
    }

    private boolean isEligibleSuccessor(int slot) {
        return context.servingPeers.get(slot)
                && context.messenger.isConnected(slot)
                && durableIndexes.getActiveValue(slot) > 0;
    }
}
