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
    private final BitSet memberIdSet = new BitSet();
    private final long[] lastResponseNs = new long[Membership.ID_COUNT];
    private long term;
    private long lastIndex;

    ForcedMembers(RaftContext context) {
        this.context = context;
    }

    void setMembers(List<Integer> memberIds) {
        term = context.persistent.getTerm();
        lastIndex = context.log.getLastIndex();
        memberIdSet.clear();
        memberIds.forEach(memberIdSet::set);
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
            memberIdSet.clear();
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

    void recordResponse(int peerId) {
        lastResponseNs[peerId] = context.getRunningTimeNs();
    }

    /** Returns whether an operator has listed this voter since the last election whose leader it knows to have committed. */
    boolean isElectionPending() {
        return !memberIdSet.isEmpty();
    }

    /** Returns whether a member that {@code hasGranted} rejects has responded within the quorum timeout. */
    boolean isPreVoteMissing(IntPredicate hasGranted) {
        long minResponseNs = context.getRunningTimeNs() - context.settings.quorumTimeoutNs();
        return isElectionPending()
                && memberIdSet.stream()
                        .anyMatch(peerId -> context.voters.contains(peerId)
                                && !hasGranted.test(peerId)
                                && lastResponseNs[peerId] > minResponseNs);
    }
}
