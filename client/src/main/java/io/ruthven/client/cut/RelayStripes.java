package io.ruthven.client.cut;

import io.ruthven.protocol.slice.Slices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Assigns each part of a voters' piece to one shard server. All clients choose alike, so a voter sends each part about
 * once, however many clients need it. Not thread-safe.
 */
final class RelayStripes {
    /** After this many rounds without progress, the voters send the rest. */
    private static final int MAX_STALL_COUNT = 2;

    private final List<Integer> relayIds;
    private final Set<Integer> droppedIds = new HashSet<>();
    private boolean isActive;
    private int stallCount;

    /** {@code relayIds} ascend, and may be empty. */
    RelayStripes(List<Integer> relayIds) {
        this.relayIds = relayIds;
    }

    boolean isActive() {
        return isActive;
    }

    void activateRelays() {
        isActive = !relayIds.isEmpty();
    }

    void deactivateRelays() {
        isActive = false;
    }

    boolean hasRelay(int serverId) {
        return relayIds.contains(serverId) && !droppedIds.contains(serverId);
    }

    /** Requires {@link #isActive}. The parts of a dropped relay are spread over the others. */
    int selectRelay(int partIndex) {
        int index = partIndex % relayIds.size();
        if (droppedIds.contains(relayIds.get(index))) {
            index = partIndex / relayIds.size() % relayIds.size();
        }
        while (droppedIds.contains(relayIds.get(index))) {
            index = (index + 1) % relayIds.size();
        }
        return relayIds.get(index);
    }

    /** Returns false if {@code serverId} is no relay. */
    boolean tryDropRelay(int serverId) {
        if (!relayIds.contains(serverId)) {
            return false;
        }
        droppedIds.add(serverId);
        isActive &= droppedIds.size() < relayIds.size();
        return true;
    }

    /** Drops at most a failure domain's share. If more relays are slow, so is their source, and asking it adds to its load. */
    boolean tryDropSlowRelay(int serverId) {
        return droppedIds.size() * Slices.COPY_COUNT < relayIds.size() && tryDropRelay(serverId);
    }

    void recordStall() {
        isActive = isActive && ++stallCount < MAX_STALL_COUNT;
    }
}
