package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.FillId;
import io.ruthven.rows.collection.LinearProbing;
import io.ruthven.state.catalog.PendingAmendments;
import io.ruthven.state.history.FillHistory;
import java.util.Arrays;

/** The hashes of the identities that pending amendments name, which the fast path tests without allocation. */
public final class PendingFilter {
    private final FillHistory history;

    /** Open addressing, at most a quarter full; 0 is an empty slot. Identities with equal hashes take a slot each. */
    private long[] slots = new long[16];

    private int originalCount;

    public PendingFilter(FillHistory history) {
        this.history = history;
    }

    public boolean isEmpty() {
        return originalCount == 0;
    }

    public boolean mayAwait(long originalHash) {
        return originalCount > 0 && slots[findSlot(toEntry(originalHash), toEntry(originalHash))] != 0;
    }

    /** Follows a change of the pending amendments from {@code previous} to {@code next} for one identity. */
    public void updateOriginal(FillId originalId, PendingAmendments previous, PendingAmendments next) {
        boolean wasAwaited = previous.awaitsOriginal(originalId);
        boolean isAwaited = next.awaitsOriginal(originalId);
        if (isAwaited && !wasAwaited) {
            addOriginal(originalId);
        } else if (wasAwaited && !isAwaited) {
            long entry = hashOriginal(originalId);
            LinearProbing.clearSlot(slots, slots.length - 1, findSlot(entry, entry), Long::hashCode);
            originalCount--;
        }
    }

    public void addOriginal(FillId originalId) {
        if (++originalCount > slots.length / 4) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            Arrays.stream(oldSlots).filter(entry -> entry != 0).forEach(this::insertEntry);
        }
        insertEntry(hashOriginal(originalId));
    }

    private void insertEntry(long entry) {
        slots[findSlot(entry, 0)] = entry;
    }

    /** Returns the first slot in the probe sequence of {@code entry} that is empty or holds {@code expected}. */
    private int findSlot(long entry, long expected) {
        int slot = Long.hashCode(entry) & (slots.length - 1);
        while (slots[slot] != 0 && slots[slot] != expected) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private long hashOriginal(FillId originalId) {
        byte[] key = originalId.toBytes();
        return toEntry(history.hashKey(key, 0, key.length));
    }

    private static long toEntry(long hash) {
        return hash | 1;
    }
}
