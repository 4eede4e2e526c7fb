package io.ruthven.server.sequencer.peer;

import io.ruthven.consensus.Membership;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.VoterChanges;
import java.util.List;
import java.util.function.IntPredicate;

/** A leader's lower bound of V8's number of old or empty disks that lose no acknowledged entry. */
public final class DiskTolerance {
    private final RaftNode raft;
    private final IntPredicate hasVoterCredential;
    private long term;
    private int toleratedCount;
    private String limit = "";

    public DiskTolerance(RaftNode raft, IntPredicate hasVoterCredential) {
        this.raft = raft;
        this.hasVoterCredential = hasVoterCredential;
    }

    /** Must be called once per tick interval. */
    public void tick() {
        VoterChanges changes = raft.findVoterChanges();
        Membership membership = raft.getMembership();
        limit = "";
        if (changes == null) {
            return;
        }
        if (!membership.isLogged()) {
            toleratedCount = membership.getToleratedCount();
            term = raft.getTerm();
            return;
        }
        if (term != raft.getTerm()) {
            // A deposed leader may have appended a removal that this one never sees.
            term = raft.getTerm();
            toleratedCount = 1;
        }
        toleratedCount = Math.min(toleratedCount, membership.getToleratedCount());
        if (toleratedCount < membership.getToleratedCount()) {
            limit = findLimit(changes, membership);
            toleratedCount = limit.isEmpty() ? membership.getToleratedCount() : toleratedCount;
        }
    }

    /** Says why the cluster tolerates fewer bad disks than its number of voters suggests, or returns an empty string. */
    public String describeLimit() {
        return limit.isEmpty()
                ? ""
                : "the cluster tolerates " + toleratedCount + " old or empty disk, not "
                        + raft.getMembership().getToleratedCount() + ", until " + limit;
    }

    private String findLimit(VoterChanges changes, Membership membership) {
        List<Integer> unsettledIds = changes.listUnsettledIds();
        if (!unsettledIds.isEmpty() || !changes.isCommitted()) {
            return "the voters " + unsettledIds + " are active and current";
        }
        List<Integer> unretiredIds = membership.removedIds().stream()
                .filter(hasVoterCredential::test)
                .toList();
        return unretiredIds.isEmpty() ? "" : "the credentials of the removed voters " + unretiredIds + " are revoked";
    }
}
