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
        recordGrant(context.voters.getOwnSlot(), context.getCountedState());
    }

    void recordGrant(int slot, VoterState state) {
        grants.recordValue(slot, state, 1);
    }

    boolean isWon() {
        return grants.getQuorumValue() > 0
                && !(request.preVote() && context.forcedMembers.isPreVoteMissing(slot -> grants.getValue(slot) > 0));
    }

    boolean hasActiveMajority() {
        return grants.getActiveMajorityValue() > 0;
    }

    void sendDueRequests() {
        if (context.getRunningTimeNs() < nextRequestNs) {
            return;
        }
        nextRequestNs = context.getRunningTimeNs() + context.settings.getTickIntervalNs() / 2;
        for (int slot = 0; slot < context.voters.getCount(); slot++) {
            if (slot != context.voters.getOwnSlot() && grants.getActiveValue(slot) == 0) {
                context.send(slot, request);
            }
        }
    }
}
