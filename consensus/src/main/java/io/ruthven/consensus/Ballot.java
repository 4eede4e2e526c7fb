package io.ruthven.consensus;

import io.ruthven.consensus.Message.VoteRequest;

/** Collects the votes or the pre-votes of one attempt. Requests are repeated, since a refusal can be temporary. */
final class Ballot {
    private final RaftContext context;
    private final VoteRequest request;
    private final QuorumTracker grants;
    private long nextRequestNs;

    Ballot(RaftContext context, boolean preVote) {
        this.context = context;
        request = new VoteRequest(preVote, context.log.getLastIndex(), context.getLastTerm());
        grants = new QuorumTracker(context.voters);
        recordGrant(context.voters.getOwnId(), context.getCountedState());
    }

    void recordGrant(int peerId, VoterState state) {
        grants.recordValue(peerId, state, 1);
    }

    boolean isWon() {
        return grants.getQuorumValue() > 0
                && !(request.preVote()
                        && context.forcedMembers.isPreVoteMissing(peerId -> grants.getValue(peerId) > 0));
    }

    boolean hasActiveMajority() {
        return grants.getActiveMajorityValue() > 0;
    }

    void sendDueRequests() {
        if (context.getRunningTimeNs() < nextRequestNs) {
            return;
        }
        nextRequestNs = context.getRunningTimeNs() + context.settings.getTickIntervalNs() / 2;
        for (int peerId : context.voters.getIds()) {
            if (peerId != context.voters.getOwnId() && grants.getActiveValue(peerId) == 0) {
                context.send(peerId, request);
            }
        }
    }
}
