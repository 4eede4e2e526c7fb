package io.ruthven.consensus;

import java.util.BitSet;

/** Keeps a test's old and empty disks within the guarantee, by V8 and V9. */
final class DiskBudget {
    private final TestCluster cluster;

    /** The replicas that any leader has ever listed. */
    private final BitSet listedIds = new BitSet();

    private final BitSet retiredIds = new BitSet();

    /** The listed replicas that got an old or empty disk and have not rejoined since. */
    private final BitSet badDiskIds = new BitSet();

    private int toleratedCount;

    DiskBudget(TestCluster cluster) {
        this.cluster = cluster;
        cluster.voterIds.forEach(listedIds::set);
        toleratedCount = cluster.voterIds.size() / 2;
    }

    boolean isRetired(int id) {
        return retiredIds.get(id);
    }

    boolean tryMarkBadDisk(int id) {
        if (listedIds.get(id) && badDiskIds.cardinality() < toleratedCount) {
            badDiskIds.set(id);
        }
        return badDiskIds.get(id) || !listedIds.get(id);
    }

    /** Returns whether a removal from {@code membership} would keep the bad disks within the tolerance. */
    boolean allowsRemoval(Membership membership) {
        return badDiskIds.cardinality() <= (membership.voterIds().size() - 2) / 2;
    }

    void recordChange(Membership appended) {
        appended.voterIds().forEach(listedIds::set);
        toleratedCount = Math.min(toleratedCount, appended.getToleratedCount());
    }

    void tryRetire(TestVoter removed, TestVoter leader) {
        if (leader.node.findVoterChanges().isCommitted()) {
            cluster.killVoter(removed);
            retiredIds.set(removed.id);
            badDiskIds.clear(removed.id);
        }
    }

    void observeReplica(TestVoter replica) {
        RaftNode node = replica.node;
        if (!replica.running) {
            return;
        }
        if (node.isServing()
                && node.isVoter()
                && replica.getState() == VoterState.ACTIVE
                && !replica.log.disk.hardState.damaged()) {
            badDiskIds.clear(replica.id);
        }
        VoterChanges changes = node.findVoterChanges();
        if (changes != null
                && badDiskIds.isEmpty()
                && changes.isCommitted()
                && changes.listUnsettledIds().isEmpty()
                && cluster.voters.stream().allMatch(other -> other.node.getTerm() <= node.getTerm())
                && node.getMembership().removedIds().stream().allMatch(retiredIds::get)) {
            toleratedCount = node.getMembership().getToleratedCount();
        }
    }
}
