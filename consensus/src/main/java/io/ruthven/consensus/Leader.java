package io.ruthven.consensus;

import static io.ruthven.consensus.RaftNode.NO_NODE;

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
import java.util.stream.IntStream;

/**
 * Appends, replicates and commits the entries of one term.
 *
 * <p>Leadership checks are numbered rounds. One mechanism serves as heartbeat, check-quorum and read index: once a
 * quorum has responded to a round, this voter was still the leader when the round began.
 */
final class Leader implements Role {
    private record PendingRead(long round, int peerId, ReadIndexResponse response) {}

    /** The entries through {@code lastIndex} were appended before {@code round} began. */
    private record TermCheck(long round, long lastIndex) {}

    private final RaftContext context;
    private final RaftLog log;
    private final int ownId;
    private final long termStartIndex;
    private final long termStartNs;
    private final VoterChanges changes;

    // By ID. Each of recipientIds has a replicator.
    private final Replicator[] replicators = new Replicator[Membership.ID_COUNT];
    private final TermCheck[] termChecks = new TermCheck[Membership.ID_COUNT];
    private final long[] lastMessageNs = new long[Membership.ID_COUNT];
    private final long[] sentIndexes = new long[Membership.ID_COUNT];

    private final QuorumTracker durableIndexes;
    private final QuorumTracker acknowledgedRounds;
    private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
    private final Map<Integer, Incarnation> appendedJoins = new HashMap<>();

    /** The other voters, and the connected replicas outside the list. */
    private int[] recipientIds = {};

    private long round;
    private boolean roundRequested = true;
    private long roundStartNs;
    private long confirmedRound;
    private long confirmedNs;

    private boolean hasPeerRestarted;
    private boolean mayBeRolledBack;
    private int transferId = NO_NODE;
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
        ownId = context.voters.getOwnId();
        termStartIndex = log.getLastIndex() + 1;
        changes = new VoterChanges(context, this);
        durableIndexes = new QuorumTracker(context.voters);
        acknowledgedRounds = new QuorumTracker(context.voters);
        termStartNs = context.getRunningTimeNs();
        confirmedNs = termStartNs;
        Arrays.fill(termChecks, new TermCheck(0, 0));
        Arrays.fill(lastMessageNs, termStartNs);
        lastMessageNs[ownId] = Long.MAX_VALUE;
        updateRecipients();
    }

    VoterChanges getVoterChanges() {
        return changes;
    }

    long getTermStartIndex() {
        return termStartIndex;
    }

    long getActiveDurableIndex(int voterId) {
        return durableIndexes.getActiveValue(voterId);
    }

    boolean isResponding(int peerId) {
        return context.messenger.isConnected(peerId)
                && context.getRunningTimeNs() - lastMessageNs[peerId] <= context.settings.electionTimeoutNs();
    }

    void startTerm() {
        context.electionTimeout.recordContact(context.getRunningTimeNs());
        appendEntry(EntryType.NO_OP, new byte[0]);
        context.changeRole(this, "won the election; the term starts at index " + termStartIndex);
        tick();
    }

    boolean isTransferring() {
        return transferId != NO_NODE;
    }

    /** Returns whether no majority has sent anything for two heartbeats and a tick. */
    boolean isUnanswered() {
        long silenceNs = context.getRunningTimeNs() - QuorumTracker.selectMajorityValue(lastMessageNs, context.voters);
        return silenceNs > context.settings.getUnansweredTimeoutNs();
    }

    long getRound() {
        return round;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    long getMajoritySentIndex() {
        for (int id : context.voters.getIds()) {
            sentIndexes[id] = id == ownId ? log.getLastIndex() : replicators[id].getSentIndex();
        }
        return QuorumTracker.selectMajorityValue(sentIndexes, context.voters);
    }

    long appendEntry(EntryType type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        context.committed.storeEntry(new LogEntry(index, context.persistent.getTerm(), type, payload));
        return index;
    }

    /** Starts a transfer to {@code peerId}, or to the best follower if that is NO_NODE. Returns false if none qualifies. */
    boolean startTransfer(int peerId) {
        int targetId = peerId == NO_NODE ? findBestSuccessor() : peerId;
        if (targetId == NO_NODE || !isEligibleSuccessor(targetId)) {
            return false;
        }
        transferId = targetId;
        transferStartNs = context.getRunningTimeNs();
        transferStartRound = round;
        context.reportRole("transferring leadership to replica " + targetId);
        return true;
    }

    @Override
    public RaftRole getKind() {
        return RaftRole.LEADER;
    }

    @Override
    public int getLeaderId() {
        return ownId;
    }

    @Override
    public void tick() {
        long nowNs = context.getRunningTimeNs();
        if (roundRequested || nowNs - roundStartNs >= context.settings.heartbeatIntervalNs()) {
            roundRequested = false;
            roundStartNs = nowNs;
            recordRound(ownId, context.getCountedState(), ++round);
        }
        recordOwnDurableIndex();
        for (int peerId : recipientIds) {
            replicators[peerId].sendPending(round, getLastIndexToSend(peerId));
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
            startTransfer(NO_NODE);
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
        if (durableIndex > durableIndexes.getActiveValue(ownId)) {
            context.resumeRecord.recordDurableIndex(durableIndex);
            recordDurableIndex(ownId, context.getCountedState(), durableIndex);
        }
    }

    @Override
    public void onMessage(int peerId, Envelope envelope) {
        lastMessageNs[peerId] = Math.max(lastMessageNs[peerId], context.getRunningTimeNs());
        Message message = envelope.message();
        if (replicators[peerId] == null) {
            replicators[peerId] = createReplicator(peerId);
        }
        if (message instanceof AppendAccepted accepted) {
            replicators[peerId].onAccepted(accepted);
            changes.recordState(peerId, context.getCountedState(peerId, envelope));
            recordDurableIndex(peerId, context.getCountedState(peerId, envelope), accepted.durableIndex());
            recordRound(peerId, context.getCountedState(peerId, envelope), accepted.round());
        } else if (message instanceof AppendRejected rejected && rejected.round() > 0) {
            changes.recordState(peerId, null);
            roundRequested |= replicators[peerId].onRejected(rejected, round + 1);
            recordRound(peerId, context.getCountedState(peerId, envelope), rejected.round());
            if (envelope.senderState() == VoterState.DAMAGED) {
                countDamagedVoter(peerId, rejected.round());
            }
        } else if (message instanceof ReadIndexRequest request) {
            // Until the term's first entry commits, the commit index may trail that of the previous leader.
            long readIndex = Math.max(context.committed.getCommitIndex(), termStartIndex);
            pendingReads.add(new PendingRead(round + 1, peerId, new ReadIndexResponse(request.sequence(), readIndex)));
            roundRequested = true;
        } else if (message instanceof Proposal proposal && !isTransferring()) {
            appendEntry(EntryType.COMMAND, proposal.payload());
        } else if (message instanceof JoinRequest && !isTransferring() && context.voters.contains(peerId)) {
            appendJoin(new Incarnation(peerId, envelope.senderIncarnation()));
        } else if (message instanceof AppendRequest) {
            throw new ContradictionException("replica " + peerId + " also leads term " + envelope.term());
        }
    }

    @Override
    public boolean onPreVoteRequest(int peerId, int logComparison) {
        return false;
    }

    /** The new round finds out which entries were lost with the previous connection. */
    @Override
    public void onPeerConnected(int peerId, boolean restarted) {
        roundRequested = true;
        if (restarted) {
            hasPeerRestarted |= context.voters.contains(peerId);
            replicators[peerId] = createReplicator(peerId);
            changes.recordState(peerId, null);
            durableIndexes.resetVoter(peerId);
            acknowledgedRounds.resetVoter(peerId);
            pendingReads.removeIf(read -> read.peerId() == peerId);
            onPeerDisconnected(peerId);
        }
        updateRecipients();
    }

    @Override
    public void onPeerDisconnected(int peerId) {
        if (peerId == transferId) {
            abortTransfer("its connection closed");
        }
        updateRecipients();
    }

    /** V10: the election did not know an added incarnation, so the quorum of all voters needs a new one. */
    @Override
    public void onMembershipChanged() {
        hasPeerRestarted |= context.voters.getMembership().addedId() != NO_NODE;
        roundRequested = true;
        updateRecipients();
    }

    private void updateRecipients() {
        recipientIds = IntStream.range(0, Membership.ID_COUNT)
                .filter(id -> id != ownId && (context.voters.contains(id) || context.messenger.isConnected(id)))
                .toArray();
        for (int peerId : recipientIds) {
            if (replicators[peerId] == null) {
                replicators[peerId] = createReplicator(peerId);
            }
        }
    }

    private Replicator createReplicator(int peerId) {
        return new Replicator(
                context, peerId, context.voters.contains(peerId) ? log.getLastIndex() : getLastIndexToSend(peerId));
    }

    /** V6: a replica outside the list gets only committed entries. */
    private long getLastIndexToSend(int peerId) {
        return context.voters.contains(peerId) ? getLastIndexToSend() : context.committed.getCommitIndex();
    }

    private void recordDurableIndex(int peerId, VoterState state, long durableIndex) {
        durableIndexes.recordValue(peerId, state, durableIndex);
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
    private void countDamagedVoter(int peerId, long answeredRound) {
        TermCheck check = termChecks[peerId];
        if (answeredRound >= check.round()) {
            recordDurableIndex(peerId, VoterState.DAMAGED, check.lastIndex());
            termChecks[peerId] = new TermCheck(round + 1, log.getLastIndex());
        }
    }

    private void recordRound(int peerId, VoterState state, long acknowledgedRound) {
        acknowledgedRounds.recordValue(peerId, state, acknowledgedRound);
        long quorumRound = acknowledgedRound > confirmedRound ? selectQuorumValue(acknowledgedRounds) : 0;
        if (quorumRound <= confirmedRound) {
            return;
        }
        confirmedRound = quorumRound;
        context.recordOwnInterval(context.getRunningTimeNs() - confirmedNs);
        confirmedNs = context.getRunningTimeNs();
        while (!pendingReads.isEmpty() && pendingReads.element().round() <= confirmedRound) {
            PendingRead read = pendingReads.remove();
            context.send(read.peerId(), read.response());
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
        long readyIndex = Math.min(durableIndexes.getActiveValue(transferId), context.committed.getCommitIndex());
        long elapsedNs = context.getRunningTimeNs() - transferStartNs;
        if (elapsedNs > context.settings.electionTimeoutNs()) {
            abandonUnsentEntries();
        }
        if (elapsedNs > context.settings.electionTimeoutNs()
                && confirmedRound <= transferStartRound
                && context.slowVoters.get(ownId)) {
            // Delayed heartbeats would prevent an election for as long as this voter sends new ones.
            context.send(transferId, new TimeoutNow());
            context.becomeFollower("this replica is too slow to complete the transfer");
        } else if (elapsedNs > context.settings.quorumTimeoutNs()) {
            abortTransfer("it timed out");
        } else if (readyIndex >= getLastIndexToSend() && transferSentRound < round) {
            transferSentRound = round;
            context.send(transferId, new TimeoutNow());
        }
    }

    /**
     * A slow link may need seconds for the rest of the log, which clients can send to the next leader instead. This voter
     * then refuses its vote for the shorter log, so the followers must be a majority without it.
     */
    private void abandonUnsentEntries() {
        long sentIndex = termStartIndex;
        int activeCount = 0;
        for (int peerId : context.voters.getIds()) {
            if (peerId != ownId) {
                sentIndex = Math.max(sentIndex, replicators[peerId].getSentIndex());
                activeCount +=
                        durableIndexes.getActiveValue(peerId) > 0 && lastMessageNs[peerId] > transferStartNs ? 1 : 0;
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
        int targetId = transferId;
        transferId = NO_NODE;
        transferIndex = Long.MAX_VALUE;
        context.reportRole("aborted the transfer to replica " + targetId + " because " + cause);
    }

    void resignTo(int successorId, String cause) {
        if (successorId != NO_NODE) {
            context.send(successorId, new TimeoutNow());
        }
        context.becomeFollower(cause);
    }

    /** Prefers a follower that is not slow, then the most durable entries, then the one that responded last. */
    private int findBestSuccessor() {
        int bestId = NO_NODE;
        for (int peerId : context.voters.getIds()) {
            if (isEligibleSuccessor(peerId) && (bestId == NO_NODE || compareProgress(peerId, bestId) > 0)) {
                bestId = peerId;
            }
        }
        return bestId;
    }

    private int compareProgress(int peerId, int otherId) {
        if (context.slowVoters.get(peerId) != context.slowVoters.get(otherId)) {
            return context.slowVoters.get(peerId) ? -1 : 1;
        }
        int byIndex = Long.compare(durableIndexes.getActiveValue(peerId), durableIndexes.getActiveValue(otherId));
        return byIndex != 0
                ? byIndex
                : Long.compare(acknowledgedRounds.getActiveValue(peerId), acknowledgedRounds.getActiveValue(otherId));
    }

    private boolean isEligibleSuccessor(int peerId) {
        return context.voters.contains(peerId)
                && context.servingPeers.get(peerId)
                && context.messenger.isConnected(peerId)
                && durableIndexes.getActiveValue(peerId) > 0;
    }
}
