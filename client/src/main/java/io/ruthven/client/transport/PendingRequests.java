package io.ruthven.client.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map from consecutive request IDs. It allocates only for a request that outlives {@link #SLOT_COUNT} later ones. */
final class PendingRequests<T> {
    static final int SLOT_COUNT = 256;

    private final long[] requestIds = new long[SLOT_COUNT];
    private final List<@Nullable T> slots = new ArrayList<>(Collections.<@Nullable T>nCopies(SLOT_COUNT, null));
    private final Map<Long, T> displaced = new HashMap<>();
    private int count;

    boolean isEmpty() {
        return count == 0;
    }

    void addRequest(long requestId, T value) {
        int slot = getSlot(requestId);
        T previous = slots.set(slot, value);
        if (previous != null) {
            displaced.put(requestIds[slot], previous);
        }
        requestIds[slot] = requestId;
        count++;
    }

    @Nullable
    T findRequest(long requestId) {
        int slot = getSlot(requestId);
        return requestIds[slot] == requestId ? slots.get(slot) : displaced.get(requestId);
    }

    @Nullable
    T removeRequest(long requestId) {
        int slot = getSlot(requestId);
        T value = requestIds[slot] == requestId ? slots.set(slot, null) : displaced.remove(requestId);
        count -= value == null ? 0 : 1;
        return value;
    }

    /** Returns the IDs in ascending order. */
    List<Long> listRequestIds() {
        List<Long> ids = new ArrayList<>(displaced.keySet());
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            if (slots.get(slot) != null) {
                ids.add(requestIds[slot]);
            }
        }
        Collections.sort(ids);
        return ids;
    }

    private static int getSlot(long requestId) {
        return (int) requestId & (SLOT_COUNT - 1);
    }
}
