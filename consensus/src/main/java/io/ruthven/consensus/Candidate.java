package io.ruthven.consensus;

import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.VoteResponse;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pre-vote and then an election. After a timeout it runs the next pre-vote while the election stays open, so
 * voters whose disks take longer than the timeout to persist a vote still elect a leader.
 */
final class Candidate implements Role {
    /** Leaves room for two million skips below 2^53, the limit of an exact JSON number. */
    private static final long MAX_SKIPPED_TERMS = 1L << 32;

    private final RaftContext context;

    private @Nullable Ballot preVotes;
    private @Nullable Ballot votes;
    private long attemptStartNs;
    private long attemptTimeoutNs;

    private boolean hasEndorsedRival;

    /**
     * Whether a peer has restarted during the open election. The votes of all voters then prove nothing, because more than f
     * of them may have had an old disk, one after another.
     */
    private boolean hasPeerRestarted;

    /** Until this time a won pre-vote starts no election. */
    private long deferralEndNs;

    /** {@code hasEndorsedRival} is whether this voter has just granted another voter's pre-vote. */
    Candidate(RaftContext context, boolean hasEndorsedRival) {
        this.context = context;
        this.hasEndorsedRival = hasEndorsedRival;
    }

    void startPreVote(String cause) {
        context.forcedMembers.restartTimeouts();
        preVotes = startAttempt(true);
        context.changeRole(this, cause);
        tick();
    }

    void startElection(String cause) {
        startElection(
                cause,
                context.forcedMembers.isElectionPending()
                        || context.wasForcedInCurrentTerm()
                        || (preVotes != null && !preVotes.hasActiveMajority()));
    }

    void startElection(String cause, boolean mayBeRolledBack) {
        context.persistent.advanceTerm(selectNextTerm(mayBeRolledBack));
        context.persistent.tryVote(context.self);
        preVotes = null;
        hasPeerRestarted = false;
        votes = startAttempt(false);
        context.changeRole(this, cause);
    }

    @Override
    public RaftRole getKind() {
        return preVotes == null ? RaftRole.CANDIDATE : RaftRole.PRE_CANDIDATE;
    }

    @Override
    public int getLeaderId() {
        return RaftNode.NO_NODE;
    }

    @Override
    public void tick() {
        if (!context.persistent.isDurable()) {
            attemptStartNs = context.getRunningTimeNs();
        } else if (context.isDiskStalled()) {
            context.becomeFollower("log writes do not complete");
        } else if (votes != null && (hasPeerRestarted ? votes.hasActiveMajority() : votes.isWon())) {
            new Leader(context, hasPeerRestarted).startTerm();
        } else if (preVotes != null && preVotes.isWon()) {
            startOrDeferElection();
        } else if (preVotes != null) {
            if (getAttemptAgeNs() >= attemptTimeoutNs) {
                preVotes = startAttempt(true);
            }
            preVotes.sendDueRequests();
        } else if (votes != null && getAttemptAgeNs() < attemptTimeoutNs) {
            votes.sendDueRequests();
        } else {
            startPreVote("the election timed out");
        }
    }

    @Override
    public void onMessage(int peerId, Envelope envelope) {
        if (envelope.message() instanceof VoteResponse response) {
            context.forcedMembers.recordResponse(peerId);
            Ballot ballot = response.preVote() ? preVotes : votes;
            if (ballot != null && response.granted()) {
                ballot.recordGrant(peerId, context.getCountedState(peerId, envelope));
            }
        } else if (envelope.message() instanceof AppendRequest && context.getUnansweredNs(peerId) == 0) {
            context.becomeFollower("this term has a leader");
            context.getRole().onMessage(peerId, envelope);
        }
    }

    @Override
    public void onPeerConnected(int peerId, boolean restarted) {
        hasPeerRestarted |= restarted && context.voters.contains(peerId);
    }

    @Override
    public void onMembershipChanged() {
        context.becomeFollower("the voters have changed");
    }

    /**
     * Of two simultaneous pre-candidates with equal logs, the lower ID proceeds. The preference expires, since that
     * voter may be unable to reach a quorum.
     */
    @Override
    public boolean onPreVoteRequest(int peerId, int logComparison) {
        boolean isPreferred = logComparison == 0 && context.voters.getOwnId() < peerId;
        long heartbeatIntervalNs = context.settings.heartbeatIntervalNs();
        if (preVotes == null || logComparison < 0 || (isPreferred && getAttemptAgeNs() < heartbeatIntervalNs)) {
            return false;
        }
        hasEndorsedRival |= (isPreferred || logComparison > 0) && !preVotes.isWon();
        return true;
    }

    /** A rival that this voter endorsed may win its pre-vote at the same time. It goes first, or the votes would split. */
    private void startOrDeferElection() {
        if (hasEndorsedRival) {
            hasEndorsedRival = false;
            deferralEndNs = context.getRunningTimeNs() + 2 * context.settings.heartbeatIntervalNs();
        } else if (context.getRunningTimeNs() >= deferralEndNs) {
            startElection("a quorum granted the pre-vote");
        }
    }

    /**
     * Clients identify a history by a position and its term. A quorum that no committed JOIN vouches for may consist of
     * old disks, which have forgotten later terms. It skips a random number of terms, so that it reuses none of them.
     */
    private long selectNextTerm(boolean mayBeRolledBack) {
        long term = context.persistent.getTerm();
        return term + 1 + (term > 0 && mayBeRolledBack ? context.random.nextLong(MAX_SKIPPED_TERMS) : 0);
    }

    private Ballot startAttempt(boolean preVote) {
        long electionTimeoutNs = context.settings.electionTimeoutNs();
        attemptStartNs = context.getRunningTimeNs();
        attemptTimeoutNs = electionTimeoutNs / 2 + context.random.nextLong(electionTimeoutNs);
        return new Ballot(context, preVote);
    }

    private long getAttemptAgeNs() {
        return context.getRunningTimeNs() - attemptStartNs;
    }
}
