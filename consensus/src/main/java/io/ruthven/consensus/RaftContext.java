package io.ruthven.consensus;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The part of a voter that outlives its roles. */
final class RaftContext {
    final Voters voters;
    final RaftSettings settings;
    final RaftLog log;
    final RaftHost host;
    final RandomGenerator random;
    final Incarnation self;
    final ResumeRecord resumeRecord;
    final LastJoins lastJoins;
    final PersistentState persistent;
    final Messenger messenger;
    final CommittedLog committed;
    final ElectionTimeout electionTimeout;
    final ForcedMembers forcedMembers;

    /** The IDs of the peers that could take over the leadership without first replaying their log. */
    final BitSet servingPeers = new BitSet();

    final BitSet slowVoters = new BitSet();

    /** By ID, the peer's {@link RaftNode#getSilenceLimitNs}; {@link Long#MAX_VALUE} until it reports one. */
    final long[] silenceLimitsNs;

    /** By ID, when a leader reported that it hears no majority; {@link Long#MAX_VALUE} unless that still holds. */
    private final long[] unansweredSinceNs;

    private Role role;
    private boolean active;
    private @Nullable UUID resumedJoinId;
    private long forcedTerm = -1;
    private long runningTimeNs;
    private long lastTickNs;
    private long observedDurableIndex;
    private long lastDiskProgressNs;

    RaftContext(
            int ownId,
            List<Integer> configuredIds,
            RaftSettings settings,
            RaftLog log,
            ByteBuffer resumeMemory,
            RaftHost host,
            RandomGenerator random) {
        this.settings = settings;
        this.log = log;
        this.host = host;
        this.random = random;
        self = new Incarnation(ownId, new UUID(random.nextLong(), random.nextLong()));
        resumeRecord = new ResumeRecord(resumeMemory, log);
        resumedJoinId = resumeRecord.getJoinId();
        active = resumedJoinId != null;
        lastJoins = new LastJoins(log);
        persistent = new PersistentState(log, ownId, configuredIds, resumeRecord);
        voters = new Voters(ownId, configuredIds, log, persistent, this::onMembershipChanged);
        committed = new CommittedLog(log, host, self, lastJoins, voters, resumeRecord);
        messenger = new Messenger(voters, self.id(), persistent, host, committed::isLoaded);
        electionTimeout = new ElectionTimeout(settings);
        forcedMembers = new ForcedMembers(this);
        unansweredSinceNs = new long[Membership.ID_COUNT];
        Arrays.fill(unansweredSinceNs, Long.MAX_VALUE);
        silenceLimitsNs = new long[Membership.ID_COUNT];
        Arrays.fill(silenceLimitsNs, Long.MAX_VALUE);
        role = new Follower(this);
    }

    /**
     * Returns the time that all timeouts use. It advances by at most one heartbeat interval per tick, so a voter that
     * was descheduled or paused reads its queued messages before it suspects a peer.
     */
    long getRunningTimeNs() {
        return runningTimeNs;
    }

    void advanceTime(long nowNs) {
        runningTimeNs += Math.max(0, Math.min(nowNs - lastTickNs, settings.heartbeatIntervalNs()));
        if (lastTickNs != 0) {
            recordOwnInterval(nowNs - lastTickNs);
        }
        lastTickNs = nowNs;
        long durableIndex = log.getDurableIndex();
        if (durableIndex != observedDurableIndex || durableIndex == log.getLastIndex()) {
            observedDurableIndex = durableIndex;
            lastDiskProgressNs = runningTimeNs;
        }
    }

    /** Records the time between two ticks, or between two responses of this leader's quorum. */
    void recordOwnInterval(long intervalNs) {
        if (electionTimeout.recordOwnInterval(intervalNs, runningTimeNs)) {
            host.onStatusChanged("extended the election timeout, because this replica or its quorum stalls repeatedly");
        }
    }

    void setUnanswered(int peerId, boolean isUnanswered) {
        unansweredSinceNs[peerId] = isUnanswered ? Math.min(unansweredSinceNs[peerId], runningTimeNs) : Long.MAX_VALUE;
    }

    /** Counts the longest extension of the election timeout as elapsed, for as long as {@code peerId} is unanswered. */
    void skipTimeoutExtension(int peerId) {
        long extensionNs = Math.max(0, settings.quorumTimeoutNs() - settings.electionTimeoutNs());
        if (getUnansweredNs(peerId) > 0) {
            unansweredSinceNs[peerId] = Math.min(unansweredSinceNs[peerId], runningTimeNs - extensionNs);
        }
    }

    /**
     * Returns for how long the leader {@code peerId} has heard no majority, or 0. Only this voter's running time counts,
     * so a stall of the followers does not count against their leader.
     */
    long getUnansweredNs(int peerId) {
        return peerId == RaftNode.NO_NODE || unansweredSinceNs[peerId] == Long.MAX_VALUE
                ? 0
                : runningTimeNs - unansweredSinceNs[peerId] + settings.getUnansweredTimeoutNs();
    }

    boolean isDiskStalled() {
        return runningTimeNs - lastDiskProgressNs > settings.diskTimeoutNs();
    }

    Role getRole() {
        return role;
    }

    void changeRole(Role newRole, String cause) {
        role = newRole;
        reportRole(cause);
    }

    void becomeFollower(String cause) {
        changeRole(new Follower(this), cause);
    }

    void reportRole(String cause) {
        host.onStatusChanged(role.getKind() + " in term " + persistent.getTerm() + ": " + cause);
    }

    VoterState getVoterState() {
        if (active) {
            return VoterState.ACTIVE;
        }
        return persistent.isDamaged() ? VoterState.DAMAGED : VoterState.RECOVERING;
    }

    /** Returns the state with which this voter counts its own vote or acknowledgement. */
    VoterState getCountedState() {
        return verifyState(self.nodeId(), self.id(), getVoterState(), resumedJoinId);
    }

    VoterState getCountedState(int peerId, Envelope response) {
        return verifyState(peerId, response.senderIncarnation(), response.senderState(), response.resumedJoinId());
    }

    /**
     * A machine that was replaced cannot know it, so the voter that counts checks its own log for a later JOIN. By V4, an
     * added incarnation counts before it knows of its addition.
     */
    private VoterState verifyState(int peerId, UUID incarnation, VoterState claimed, @Nullable UUID joinId) {
        if (claimed == VoterState.RECOVERING && isPromoted(new Incarnation(peerId, incarnation))) {
            return VoterState.ACTIVE;
        }
        return joinId == null || lastJoins.isLastJoin(peerId, joinId) ? claimed : VoterState.RECOVERING;
    }

    /** Returns whether this voter is ACTIVE by the JOIN of an earlier process. */
    boolean hasResumed() {
        return resumedJoinId != null;
    }

    /** Makes a resumed voter RECOVERING, as after a start without a record. */
    void cancelResumption() {
        resumeRecord.erase();
        resumedJoinId = null;
        active = false;
        committed.requireOwnJoin();
    }

    /** Outside the list, and through its own addition, a replica serves as a learner does: after a read index. */
    boolean isServing() {
        return committed.isCurrent() && (active || !voters.containsSelf() || isPromoted(self));
    }

    private boolean isPromoted(Incarnation incarnation) {
        return voters.getMembership().promotions().contains(incarnation);
    }

    private void onMembershipChanged() {
        role.onMembershipChanged();
        if (voters.getMembership().isLogged()) {
            host.onStatusChanged("the voters are " + voters.getMembership().voterIds() + " from index "
                    + voters.getMembership().index());
        }
    }

    /** Returns whether clients would wait for a load or a replay if this voter won an election. */
    boolean isRestoringState() {
        return active ? !committed.isCurrent() : !committed.isLoaded();
    }

    void recordForcedQuorum() {
        forcedTerm = persistent.getTerm();
        resumeRecord.erase();
    }

    boolean wasForced() {
        return forcedTerm >= 0;
    }

    boolean wasForcedInCurrentTerm() {
        return persistent.getTerm() == forcedTerm;
    }

    void becomeActive(String cause) {
        active = true;
        host.onStatusChanged("ACTIVE: " + cause);
    }

    long getLastTerm() {
        return log.getTermAt(log.getLastIndex());
    }

    /** Returns the highest retained index at or below {@code maxIndex} with a term up to {@code maxTerm}, or the base. */
    long findLastIndex(long maxIndex, long maxTerm) {
        long low = log.getBaseIndex();
        long high = Math.min(maxIndex, log.getLastIndex());
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (log.getTermAt(middle) <= maxTerm) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    void send(int peerId, Message message) {
        messenger.send(peerId, getVoterState(), resumedJoinId, message);
    }

    /** Returns false if no leader is known. The leader may be this voter. */
    boolean trySendToLeader(Message message) {
        int leaderId = role.getLeaderId();
        if (leaderId != RaftNode.NO_NODE) {
            send(leaderId, message);
        }
        return leaderId != RaftNode.NO_NODE;
    }
}
