package io.ruthven.consensus;

import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.Proposal;
import io.ruthven.consensus.Message.ReadIndexResponse;
import io.ruthven.consensus.Message.VoteRequest;
import io.ruthven.consensus.Message.VoteResponse;
import io.ruthven.protocol.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a voter, or of a replica that follows the leader before its addition or after its removal. In each iteration of its loop, the host delivers events, applies the results of {@link
 * #pollCommittedEntry}, proposes, and finally calls {@link #tick}.
 *
 * <p>A {@link ContradictionException} from any method is fatal.
 */
public final class RaftNode implements ReplicatedLog {
    public static final int NO_NODE = -1;
    public static final long NO_INDEX = -1;

    private final RaftContext context;
    private final Voters voters;
    private final Recovery recovery;
    private final ReadIndexRequests readIndexRequests;
    private final Consumer<Envelope> localReceiver;

    /**
     * Starts as a follower. Throws {@link IllegalArgumentException} if {@code log} belongs to another replica.
     *
     * @param voterIds the configured voters, which matter only until the log or the hard state holds a list
     * @param resumeMemory holds the {@link ResumeRecord}; all zeros if there is none
     */
    public RaftNode(
            int nodeId,
            List<Integer> voterIds,
            RaftSettings settings,
            RaftLog log,
            ByteBuffer resumeMemory,
            RaftHost host,
            RandomGenerator random) {
        context =
                new RaftContext(nodeId, voterIds.stream().sorted().toList(), settings, log, resumeMemory, host, random);
        voters = context.voters;
        readIndexRequests = new ReadIndexRequests(context);
        recovery = new Recovery(context, readIndexRequests);
        localReceiver = envelope -> dispatchEnvelope(voters.getOwnId(), envelope);
    }

    /** Takes over from a learner in the same process. It must precede every other call. */
    public void continueLearner(LearnerProgress progress) {
        context.committed.continueLearner(progress);
    }

    @Override
    public Membership getMembership() {
        return voters.getMembership();
    }

    /** Returns whether this replica's own list contains it. */
    public boolean isVoter() {
        return voters.containsSelf();
    }

    /** Returns the voters or, while this replica knows no list, the configured ones. */
    public List<Integer> listPresumedVoterIds() {
        return voters.listPresumedIds();
    }

    /** Returns null unless this voter leads. */
    public @Nullable VoterChanges findVoterChanges() {
        return context.getRole() instanceof Leader leader ? leader.getVoterChanges() : null;
    }

    /**
     * Handles timeouts and completed disk operations, and sends what has accumulated, batched per peer. It can commit
     * entries, so the host must not block while {@link #getCommitIndex} has risen since its last poll.
     */
    @Override
    public void tick(long nowNs) {
        context.advanceTime(nowNs);
        recovery.tick();
        readIndexRequests.tick();
        context.messenger.releaseHeldMessages();
        context.messenger.deliverLocalMessages(localReceiver);
        context.getRole().tick();
        context.messenger.deliverLocalMessages(localReceiver);
        context.persistent.saveChanges();
    }

    /** Reports a completed handshake. From now on, messages of the peer's other incarnations are discarded. */
    public void onPeerConnected(int peerId, UUID incarnation) {
        context.getRole().onPeerConnected(peerId, context.messenger.onConnected(peerId, incarnation));
    }

    /** Reports whether a connected peer serves and is close to the commit index. It only selects targets of a transfer. */
    public void setPeerServing(int peerId, boolean isServing) {
        context.servingPeers.set(peerId, isServing);
    }

    /** Reports whether a voter, possibly this one, is slow. It is then the last choice as a leader. */
    public void setSlow(int voterId, boolean isSlow) {
        context.slowVoters.set(voterId, isSlow);
    }

    /** Reports the latest result of a peer's {@link #isUnansweredLeader}. While it is true, that leader counts as silent. */
    public void setPeerUnanswered(int peerId, boolean isUnanswered) {
        context.setUnanswered(peerId, isUnanswered);
    }

    /** Reports that a peer's messages queue in the network. That is no stall, so an unanswered leader gets no extended timeout. */
    public void onPeerSaturated(int peerId) {
        context.skipTimeoutExtension(peerId);
    }

    /** Returns whether this voter leads and no longer hears a majority. The host tells the peers of each change at once. */
    public boolean isUnansweredLeader() {
        return context.getRole() instanceof Leader leader && leader.isUnanswered();
    }

    /** Returns the election timeout that this voter needs as a leader, given its own stalls and those of its quorum. */
    public long getSilenceLimitNs() {
        return context.electionTimeout.getSilenceLimitNs(context.getRunningTimeNs());
    }

    /** Reports whether this voter competes for its CPU, which makes stalls likely. */
    public void setCpuContended(boolean isContended) {
        context.electionTimeout.setCpuContended(isContended);
    }

    /** Reports the latest result of a peer's {@link #getSilenceLimitNs}. */
    public void setPeerSilenceLimit(int peerId, long limitNs) {
        context.silenceLimitsNs[peerId] = limitNs;
    }

    /** Reports a closed connection. If the peer is the leader, a pre-vote starts without the election timeout. */
    public void onPeerDisconnected(int peerId) {
        context.messenger.onDisconnected(peerId);
        context.getRole().onPeerDisconnected(peerId);
    }

    /** Reports a handshake that failed on {@link #getFinalClusterId}. It affects only the status. */
    public void onClusterMismatch(int peerId) {
        context.messenger.onClusterMismatch(peerId);
    }

    /**
     * Handles a frame from a peer's {@link RaftHost#send}. Frames may be lost, repeated, delayed or reordered.
     *
     * @throws io.ruthven.protocol.MalformedDataException if the frame cannot be decoded; nothing has changed
     */
    public void onMessage(int peerId, byte[] frame, int offset, int length) {
        Envelope envelope = context.messenger.receiveFrame(peerId, new ByteReader(frame, offset, length));
        if (envelope != null) {
            dispatchEnvelope(peerId, envelope);
        }
    }

    /** Returns whether this voter leads and is not transferring its leadership. */
    @Override
    public boolean canPropose() {
        return context.getRole() instanceof Leader leader && !leader.isTransferring();
    }

    /**
     * Appends a COMMAND entry and returns its index. The proposal succeeded if the entry that is later polled at that
     * index has the current term. The host bounds the number of uncommitted entries.
     */
    @Override
    public long propose(byte[] payload) {
        if (!canPropose()) {
            throw new IllegalStateException("replica " + voters.getOwnId() + " cannot propose in term " + getTerm());
        }
        return ((Leader) context.getRole()).appendEntry(EntryType.COMMAND, payload);
    }

    /** Asks the leader, possibly this voter, to append a COMMAND entry. The request may be lost or repeated. */
    @Override
    public void forwardProposal(byte[] payload) {
        context.trySendToLeader(new Proposal(payload));
    }

    /** Returns the next committed entry if it is in memory and {@code isReady}, or else null. It then counts as applied. */
    @Override
    public @Nullable LogEntry pollCommittedEntry(Predicate<LogEntry> isReady) {
        if (context.getRole() instanceof Leader leader) {
            leader.recordOwnDurableIndex();
        }
        return context.committed.pollEntry(isReady);
    }

    /**
     * Passes {@code callback} an index at or above every entry that was committed before this call, or {@link
     * #NO_INDEX} after the quorum timeout. Works on any voter.
     */
    @Override
    public void requestReadIndex(LongConsumer callback) {
        readIndexRequests.addRead(callback);
    }

    /**
     * Starts to transfer leadership to {@code targetId}, or to the most current follower if that is {@link #NO_NODE}.
     * Returns false if this voter does not lead or the target is not a connected, serving follower.
     */
    public boolean transferLeadership(int targetId) {
        if (targetId != NO_NODE && !voters.contains(targetId)) {
            throw new IllegalArgumentException(
                    "replica " + targetId + " is not one of the voters " + voters.listPresumedIds());
        }
        return context.getRole() instanceof Leader leader && leader.startTransfer(targetId);
    }

    /** Steps down and has {@code targetId} campaign. Unlike a transfer, this does not wait for the log to commit. */
    public void resignLeadership(int targetId, String cause) {
        if (context.getRole() instanceof Leader leader) {
            leader.resignTo(targetId, cause);
        }
    }

    /** Returns the metadata for a checkpoint that ends with the last polled entry. */
    @Override
    public CheckpointMetadata getCheckpointMetadata() {
        return context.committed.getCheckpointMetadata();
    }

    /** Discards the applied state: has the host load a checkpoint again, and then delivers the entries above it again. */
    @Override
    public void reloadCheckpoint() {
        context.committed.requestCheckpoint(context.log.getBaseIndex());
    }

    /** Continues the log from a durable checkpoint whose state is still loading, before the leader compacts beyond it. */
    @Override
    public void onCheckpointInstalled(CheckpointMetadata checkpoint) {
        if (checkpoint.index() > getCommitIndex() && !context.committed.isPrefixOfLog(checkpoint)) {
            replaceLog(checkpoint);
        }
    }

    /** Completes {@link RaftHost#loadCheckpoint}. The next polled entry follows the checkpoint. */
    @Override
    public void onCheckpointLoaded(CheckpointMetadata checkpoint) {
        if (!context.committed.completeRequest(checkpoint)) {
            return;
        }
        if (!context.committed.isPrefixOfLog(checkpoint)) {
            replaceLog(checkpoint);
        }
        context.committed.resumeAfter(checkpoint);
    }

    /**
     * Makes an empty voter a member of a new cluster. The caller first verifies that all voters report term 0, reuses a
     * cluster ID that one of them reports, and calls the voters in the order of their IDs, so that a retry completes a
     * partial bootstrap and only one of two concurrent callers proceeds. After the first election it changes nothing.
     *
     * @throws IllegalStateException if the voter belongs to another cluster
     */
    public void bootstrap(UUID clusterId) {
        recovery.bootstrap(clusterId);
    }

    /**
     * Declares this incarnation ACTIVE as one of {@code members}, each of which must receive the same call. This loses
     * acknowledged entries if one of their disks is old.
     *
     * @throws IllegalStateException if this voter is damaged or unlisted, or {@code members} is not a majority
     */
    public void forceQuorum(List<Incarnation> members) {
        recovery.forceQuorum(members);
    }

    /**
     * Starts the {@link ResumeRecord} if this voter qualifies. The host calls it periodically once no voter can run release
     * 0.1.0, which does not decode the messages of a resumed voter.
     */
    public void enableResumption() {
        recovery.startResumeRecord();
    }

    /** Returns whether this voter may answer clients: it is ACTIVE and has replayed its log, its own JOIN included. */
    @Override
    public boolean isServing() {
        return context.isServing();
    }

    @Override
    public boolean isLeader() {
        return context.getRole() instanceof Leader;
    }

    public boolean isConnectedToAllPeers() {
        return context.messenger.isConnectedToAllPeers();
    }

    /** Returns the ID of the leader that is believed to be running, or {@link #NO_NODE}. */
    @Override
    public int getLeaderId() {
        return context.getRole().getLeaderId();
    }

    @Override
    public long getTerm() {
        return context.persistent.getTerm();
    }

    @Override
    public long getCommitIndex() {
        return context.committed.getCommitIndex();
    }

    /** Returns the highest index that is known to be committed, even if this voter has not received that entry. */
    public long getClusterCommitIndex() {
        return context.committed.getClusterCommitIndex();
    }

    /** Returns the number of a leader's latest heartbeat round, or else 0. */
    public long getRound() {
        return context.getRole() instanceof Leader leader ? leader.getRound() : 0;
    }

    /** Returns the highest {@link #getRound} that a quorum has answered. */
    public long getConfirmedRound() {
        return context.getRole() instanceof Leader leader ? leader.getConfirmedRound() : 0;
    }

    /** Returns the highest index that has been sent to enough followers for a commit; on a follower, the last index. */
    public long getMajoritySentIndex() {
        return context.getRole() instanceof Leader leader ? leader.getMajoritySentIndex() : context.log.getLastIndex();
    }

    public VoterState getVoterState() {
        return context.getVoterState();
    }

    @Override
    public long getAppliedIndex() {
        return context.committed.getAppliedIndex();
    }

    public UUID getIncarnation() {
        return context.self.id();
    }

    @Override
    public @Nullable UUID getClusterId() {
        return context.persistent.getClusterId();
    }

    /** Returns null while this voter may still adopt a peer's cluster ID: on an empty disk, and in term 0. */
    public @Nullable UUID getFinalClusterId() {
        return getTerm() > 0 ? getClusterId() : null;
    }

    @Override
    public RaftStatus getStatus() {
        return new RaftStatus(
                voters.getOwnId(),
                getIncarnation(),
                getClusterId(),
                context.getRole().getKind(),
                context.getVoterState(),
                isServing(),
                recovery.isDamaged(),
                getTerm(),
                getLeaderId(),
                context.log.getLastIndex(),
                context.log.getDurableIndex(),
                getCommitIndex(),
                getAppliedIndex(),
                recovery.describeWait());
    }

    private void replaceLog(CheckpointMetadata checkpoint) {
        context.committed.resetLog(checkpoint);
        context.persistent.advanceTerm(checkpoint.term());
        context.becomeFollower("the checkpoint at index " + checkpoint.index() + " replaced the log");
    }

    private void dispatchEnvelope(int peerId, Envelope envelope) {
        if (envelope.term() > getTerm()) {
            context.persistent.advanceTerm(envelope.term());
            context.becomeFollower("replica " + peerId + " is in a later term");
        }
        Message message = envelope.message();
        if (envelope.term() < getTerm()) {
            refuseStaleRequest(peerId, message);
        } else if (message instanceof VoteRequest request) {
            boolean isGranted = decideVote(peerId, envelope, request);
            if (isGranted || !omitsRefusal(request)) {
                context.send(peerId, new VoteResponse(request.preVote(), isGranted));
            }
        } else if (message instanceof ReadIndexResponse response) {
            readIndexRequests.onResponse(response);
        } else {
            context.getRole().onMessage(peerId, envelope);
        }
    }

    /** Tells the sender the current term. Round 0 confirms nothing, even if the sender leads that term by then. */
    private void refuseStaleRequest(int peerId, Message message) {
        if (message instanceof VoteRequest request) {
            context.send(peerId, new VoteResponse(request.preVote(), false));
        } else if (message instanceof AppendRequest) {
            context.send(peerId, new AppendRejected(0, 0, 0));
        }
    }

    /**
     * A refused pre-vote makes {@link ForcedMembers} wait for this voter, which cannot campaign while its disk is stalled.
     * Only a durable entry justifies that wait.
     */
    private boolean omitsRefusal(VoteRequest request) {
        return request.preVote()
                && context.isDiskStalled()
                && compareLogs(request, Math.max(context.log.getBaseIndex(), context.log.getDurableIndex())) >= 0;
    }

    /** Compares the log of the sender of {@code request} with this voter's entries through {@code lastIndex}. */
    private int compareLogs(VoteRequest request, long lastIndex) {
        long lastTerm = context.log.getTermAt(lastIndex);
        return request.lastTerm() == lastTerm
                ? Long.compare(request.lastIndex(), lastIndex)
                : Long.compare(request.lastTerm(), lastTerm);
    }

    private boolean decideVote(int peerId, Envelope envelope, VoteRequest request) {
        int logComparison = compareLogs(request, context.log.getLastIndex());
        if (request.preVote()) {
            return context.getRole().onPreVoteRequest(peerId, logComparison);
        }
        context.electionTimeout.recordContact(context.getRunningTimeNs());
        Incarnation candidate = new Incarnation(peerId, envelope.senderIncarnation());
        return logComparison >= 0 && context.persistent.tryVote(candidate);
    }
}
