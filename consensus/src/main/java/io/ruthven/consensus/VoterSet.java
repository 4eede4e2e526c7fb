package io.ruthven.consensus;

import java.util.List;

/** The fixed set of voters. A slot is a voter's index in the ascending list of IDs. */
final class VoterSet {
    static final int NO_SLOT = -1;

    private final List<Integer> ids;
    private final int ownSlot;

    VoterSet(int nodeId, List<Integer> voterIds) {
        ids = voterIds.stream().filter(id -> id >= 0).distinct().sorted().toList();
        ownSlot = ids.indexOf(nodeId);
        if (ids.size() != voterIds.size() || ids.size() % 2 == 0 || ownSlot < 0) {
            throw new IllegalArgumentException("voterIds " + voterIds
                    + " must be an odd number of distinct, non-negative IDs that includes nodeId " + nodeId);
        }
    }

    List<Integer> getIds() {
        return ids;
    }

    int getCount() {
        return ids.size();
    }

    int getMajority() {
        return ids.size() / 2 + 1;
    }

    int getOwnSlot() {
        return ownSlot;
    }

    int getOwnId() {
        return ids.get(ownSlot);
    }

    int getId(int slot) {
        return slot == NO_SLOT ? RaftNode.NO_NODE : ids.get(slot);
    }

    int getSlot(int id) {
        int slot = ids.indexOf(id);
        if (slot < 0) {
            throw new IllegalArgumentException("replica " + id + " is not one of the voters " + ids);
        }
        return slot;
    }
}
