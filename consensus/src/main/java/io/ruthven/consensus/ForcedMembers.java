package io.ruthven.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The voters that an operator has listed for a forced quorum. Any of their disks may have lost a write without a trace, so until a new leader commits, an election needs the pre-votes of all that respond, and the most complete log wins.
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
        }
        restartTimeouts();
    }

    /** A member has had no request to respond to before a pre-vote starts. */
    void restartTimeouts() {
        Arrays.fill(lastResponseNs, context.getRunningTimeNs());
    }

    /** Forgets the members once a later term has committed an entry, and with it the whole log of its leader. */
    void tick() {
        if (!isElectionPending() || context.persistent.getTerm() == term) {
            return;
        }
        long index = context.committed.getCommitIndex();
        if (context.committed.getCommittedJoinIndex() > 0
                && index >= context.log.getBaseIndex()
                && index <= context.log.getLastIndex()
                && context.log.getTermAt(index) == context.persistent.getTerm()) {
            slots.clear();
        }
    }

    void recordResponse(int slot) {
        lastResponseNs[slot] = context.getRunningTimeNs();
    }

    /** Returns whether an operator has listed this voter since the last election whose leader it knows to have committed. */
    boolean isElectionPending() {
        return !slots.isEmpty();
    }

    /** Returns whether a member that {@code hasGranted} rejects has responded within the quorum timeout. */
    boolean isPreVoteMissing(IntPredicate hasGranted) {
        long minResponseNs = context.getRunningTimeNs() - context.settings.quorumTimeoutNs();
        return isElectionPending()
                && slots.stream().anyMatch(slot -> !hasGranted.test(slot) && lastResponseNs[slot] > minResponseNs);
    }
}
