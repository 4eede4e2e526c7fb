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
    private long lastIndex;

    ForcedMembers(RaftContext context) {
        this.context = context;
        lastResponseNs = new long[context.voters.getCount()];
    }

    void setMembers(List<Integer> memberIds) {
        term = context.persistent.getTerm();
        lastIndex = context.log.getLastIndex();
        for (int slot = 0; slot < lastResponseNs.length; slot++) {
            slots.set(slot, memberIds.contains(context.voters.getId(slot)));
        }
        restartTimeouts();
    }

    /** A member has had no request to respond to before a pre-vote starts. */
    void restartTimeouts() {
        Arrays.fill(lastResponseNs, context.getRunningTimeNs());
    }

    /** Forgets the members once a leader has committed an entry since they were listed, and with it its whole log. */
    void tick() {
        if (isElectionPending()
                && hasCurrentTermCommitted()
                && (context.persistent.getTerm() != term || context.committed.getCommitIndex() > lastIndex)) {
            slots.clear();
        }
    }

    /** A transfer skips the pre-vote, so its target could lack entries that the leader has not yet committed. */
    boolean allowsTransfer() {
        return !isElectionPending() || hasCurrentTermCommitted();
    }

    private boolean hasCurrentTermCommitted() {
        long index = context.committed.getCommitIndex();
        return context.committed.getCommittedJoinIndex() > 0
                && index >= context.log.getBaseIndex()
                && index <= context.log.getLastIndex()
                && context.log.getTermAt(index) == context.persistent.getTerm();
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
