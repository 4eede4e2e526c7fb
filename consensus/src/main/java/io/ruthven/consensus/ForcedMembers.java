package io.ruthven.consensus;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The voters that an operator has listed for a forced quorum. Any of their disks may have lost a write without a trace, so
 * the first election needs the pre-votes of all that respond, and the most complete log wins.
 */
final class ForcedMembers {
    private final RaftContext context;
    private final BitSet slots = new BitSet();
    private final long[] lastResponseNs;
    private long term;

    ForcedMembers(RaftContext context) {
        this.context = context;
        lastResponseNs = new long[context.voters.getCount()];
    }

    void setMembers(List<Integer> memberIds) {
        term = context.persistent.getTerm();
        for (int slot = 0; slot < lastResponseNs.length; slot++) {
            slots.set(slot, memberIds.contains(context.voters.getId(slot)));
            recordResponse(slot);
        }
    }

    void recordResponse(int slot) {
        lastResponseNs[slot] = context.getRunningTimeNs();
    }

    /** Returns whether an operator has listed this voter since the last election that it knows of. */
    boolean isElectionPending() {
        return !slots.isEmpty()
                && (context.persistent.getTerm() == term || context.committed.getCommittedJoinIndex() == 0);
    }

    /** Returns whether a member that {@code hasGranted} rejects has responded within the quorum timeout. */
    boolean isPreVoteMissing(IntPredicate hasGranted) {
        long minResponseNs = context.getRunningTimeNs() - context.settings.quorumTimeoutNs();
        return isElectionPending()
                && slots.stream().anyMatch(slot -> !hasGranted.test(slot) && lastResponseNs[slot] > minResponseNs);
    }
}
