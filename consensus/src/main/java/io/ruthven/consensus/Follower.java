package io.ruthven.consensus;

import static io.ruthven.consensus.RaftNode.NO_NODE;

import io.ruthven.consensus.Message.AppendAccepted;
import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.TimeoutNow;

/** Copies the log of one term's leader and detects that leader's failure. */
final class Follower implements Role {
    private final RaftContext context;
    private final RaftLog log;
    private final RaftSettings settings;
    private final long jitterNs;

    private int leaderId = NO_NODE;
    private boolean leaderDisconnected;
    private boolean hasGrantedPreVote;
    private long lastContactNs;

    /** When a message last showed that the leader receives: it had a new commit, or no acknowledged entry awaited one. */
    private long lastProgressNs;

    /** How long before its latest message the leader may have stopped receiving, without having reported it yet. */
    private long unreportedNs;

    private long round;
    private long matchIndex;
    private long acknowledgedRound;
    private long acknowledgedIndex;
    private VoterState acknowledgedState;

    Follower(RaftContext context) {
        this.context = context;
        log = context.log;
        settings = context.settings;
        acknowledgedState = context.getVoterState();
        jitterNs = context.random.nextLong(settings.heartbeatIntervalNs()) / 2;
        lastContactNs = context.getRunningTimeNs();
    }

    @Override
    public RaftRole getKind() {
        return RaftRole.FOLLOWER;
    }

    @Override
    public int getLeaderId() {
        return leaderDisconnected ? NO_NODE : leaderId;
    }

    @Override
    public void tick() {
        long durableIndex = Math.min(matchIndex, log.getDurableIndex());
        VoterState state = context.getVoterState();
        boolean changed = round > acknowledgedRound || durableIndex > acknowledgedIndex || state != acknowledgedState;
        if (changed && getLeaderId() != NO_NODE) {
            acknowledgedState = state;
            acknowledgedRound = round;
            acknowledgedIndex = durableIndex;
            context.resumeRecord.recordDurableIndex(durableIndex);
            context.send(leaderId, new AppendAccepted(round, matchIndex, durableIndex));
        }
        if (!context.persistent.isDurable()) {
            // The candidate or leader has not received this voter's response yet, so its silence means nothing.
            lastContactNs = context.getRunningTimeNs();
        } else if (isCampaignDue()) {
            // A replica outside its own list does not campaign, and must not go on to name a silent leader.
            leaderDisconnected |= !context.voters.containsSelf();
            startPreVote(describeLeaderLoss());
        }
    }

    @Override
    public void onMessage(int peerId, Envelope envelope) {
        if (envelope.message() instanceof AppendRequest request) {
            // Further entries would make this voter refuse the vote that its pre-vote has promised.
            if (!hasGrantedPreVote || context.getUnansweredNs(peerId) == 0) {
                recordLeaderContact(peerId);
                recordLeaderProgress(request.commitIndex());
                onAppendRequest(request);
            }
        } else if (envelope.message() instanceof TimeoutNow
                && context.voters.containsSelf()
                && context.forcedMembers.allowsTransfer()) {
            new Candidate(context, false).startElection("leader " + peerId + " transferred leadership");
        }
    }

    @Override
    public boolean onPreVoteRequest(int peerId, int logComparison) {
        // Two followers' last contacts with the same leader can differ by a heartbeat and a tick.
        long minSilenceNs = getElectionTimeoutNs() - 2 * settings.heartbeatIntervalNs();
        if (getLeaderId() != NO_NODE && getSilenceNs() < minSilenceNs) {
            return false;
        }
        if (logComparison < 0 && leaderId != NO_NODE) {
            startPreVote("replica " + peerId + " also lost the leader, and has an older log");
        }
        hasGrantedPreVote |= logComparison >= 0;
        return logComparison >= 0;
    }

    @Override
    public void onPeerConnected(int peerId, boolean restarted) {
        if (restarted) {
            onPeerDisconnected(peerId);
        }
    }

    @Override
    public void onPeerDisconnected(int peerId) {
        if (peerId == getLeaderId()) {
            leaderDisconnected = true;
            unreportedNs = 0;
            lastContactNs = context.getRunningTimeNs();
        }
    }

    private String describeLeaderLoss() {
        if (leaderDisconnected) {
            return "the connection to leader " + leaderId + " closed";
        }
        String cause =
                context.getUnansweredNs(leaderId) > 0 ? "the leader has heard no majority" : "no message from a leader";
        return cause + " for " + getSilenceNs() / 1_000_000 + " ms";
    }

    private long getSilenceNs() {
        return Math.max(
                context.getRunningTimeNs() - lastContactNs + unreportedNs, context.getUnansweredNs(getLeaderId()));
    }

    private long getElectionTimeoutNs() {
        long limitNs = leaderId == NO_NODE ? Long.MAX_VALUE : context.silenceLimitsNs[leaderId];
        return context.electionTimeout.getTimeoutNs(limitNs, context.getRunningTimeNs());
    }

    /** The first condition keeps the computation of the timeout out of every tick of a healthy cluster. */
    private boolean isCampaignDue() {
        boolean hasRecentContact = getLeaderId() != NO_NODE && getSilenceNs() < settings.electionTimeoutNs();
        return !hasRecentContact && getSilenceNs() >= getCampaignDelayNs();
    }

    /** Followers campaign in the order of their IDs after the leader's, and last if slow or not yet serving. */
    private long getCampaignDelayNs() {
        Voters voters = context.voters;
        int rank = Math.floorMod(
                voters.findRank(voters.getOwnId()) - voters.findRank(leaderId) - 1, Math.max(1, voters.getCount()));
        if (context.slowVoters.get(voters.getOwnId())) {
            rank += voters.getCount();
        }
        long delayNs = rank * settings.getTickIntervalNs();
        if (!leaderDisconnected && (voters.getCount() > 1 || !voters.containsSelf())) {
            // The followers of one leader lose it at the same instant, so jitter would only disturb their order.
            delayNs += getElectionTimeoutNs() + (leaderId == NO_NODE ? jitterNs : 0);
        }
        return context.isRestoringState() ? delayNs + settings.electionTimeoutNs() : delayNs;
    }

    private void startPreVote(String cause) {
        // The first leader of a new cluster would hand over at once if its empty state were not loaded yet.
        boolean awaitsEmptyState = context.persistent.getTerm() == 0 && !context.committed.isLoaded();
        if (context.persistent.getClusterId() != null
                && context.voters.containsSelf()
                && !context.isDiskStalled()
                && !awaitsEmptyState) {
            new Candidate(context, hasGrantedPreVote).startPreVote(cause);
        }
    }

    private void recordLeaderContact(int peerId) {
        long silenceNs = context.getRunningTimeNs() - lastContactNs;
        hasGrantedPreVote = false;
        lastContactNs = context.getRunningTimeNs();
        if (peerId == getLeaderId()) {
            context.electionTimeout.recordLeaderInterval(silenceNs, lastContactNs);
            return;
        }
        if (leaderId != NO_NODE && leaderId != peerId) {
            throw new ContradictionException(
                    "replicas " + leaderId + " and " + peerId + " both lead term " + context.persistent.getTerm());
        }
        leaderId = peerId;
        leaderDisconnected = false;
        context.electionTimeout.recordContact(lastContactNs);
        context.committed.relaxCheckpointRequest();
        // The cluster ID and the term reach the disk before this leader's entries.
        context.persistent.saveChanges();
        context.reportRole("the leader is replica " + peerId);
    }

    /** A leader that receives no TCP acknowledgements soon stops sending, often before it can report the cause. */
    private void recordLeaderProgress(long commitIndex) {
        if (commitIndex >= acknowledgedIndex || commitIndex > context.committed.getClusterCommitIndex()) {
            lastProgressNs = lastContactNs;
        }
        unreportedNs = Math.min(lastContactNs - lastProgressNs, settings.electionTimeoutNs() / 3);
    }

    private void onAppendRequest(AppendRequest request) {
        context.committed.setLeaderCommitIndex(request.commitIndex());
        if (!containsEntry(request.previousIndex(), request.previousTerm())) {
            if (isReplaceable(request.previousIndex(), request)) {
                rejectRequest(request);
            }
            return;
        }
        for (LogEntry entry : request.entries()) {
            if (containsEntry(entry.index(), entry.term())) {
                continue;
            }
            if (!isReplaceable(entry.index(), request)) {
                return;
            }
            context.committed.storeEntry(entry);
        }
        round = Math.max(round, request.round());
        matchIndex =
                Math.max(matchIndex, request.previousIndex() + request.entries().size());
        context.committed.advanceCommitIndex(Math.min(request.commitIndex(), matchIndex));
    }

    /** Below the base index, every entry is committed and only an upper bound of its term is known. */
    private boolean containsEntry(long index, long term) {
        if (index < log.getBaseIndex()) {
            return term <= log.getTermAt(log.getBaseIndex());
        }
        return index <= log.getLastIndex() && log.getTermAt(index) == term;
    }

    /**
     * Returns whether the entry at {@code index}, which differs from the leader's, may be replaced. A committed entry
     * that the leader does not claim as committed is no contradiction: it can come from a checkpoint of a later term
     * than this leader's.
     */
    private boolean isReplaceable(long index, AppendRequest request) {
        long commitIndex = context.committed.getCommitIndex();
        if (index <= commitIndex && index <= request.commitIndex()) {
            throw new ContradictionException("leader " + leaderId + " of term " + context.persistent.getTerm()
                    + " committed a different entry at index " + index);
        }
        return index > commitIndex;
    }

    private void rejectRequest(AppendRequest request) {
        long hintIndex = context.findLastIndex(request.previousIndex() - 1, request.previousTerm());
        context.send(leaderId, new AppendRejected(request.round(), hintIndex, log.getTermAt(hintIndex)));
        if (request.atBase()) {
            context.committed.requestCheckpoint(request.previousIndex());
        }
    }
}
