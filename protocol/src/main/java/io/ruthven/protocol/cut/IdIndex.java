package io.ruthven.protocol.cut;

import io.ruthven.protocol.MalformedDataException;

/** An immutable open-addressing table from a positive ID to its array index. */
public final class IdIndex {
    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final String kind;
    /** The ID in the upper half and the index in the lower; 0 is an empty slot. */
    private final long[] slots;

    public IdIndex(String kind, int[] ids) {
        this.kind = kind;
        slots = new long[Integer.highestOneBit(ids.length + 1) * 4];
        for (int index = 0; index < ids.length; index++) {
            slots[findSlot(ids[index])] = (long) ids[index] << Integer.SIZE | index;
        }
    }

    public int getIndex(int id) {
        long entry = slots[findSlot(id)];
        if (entry == 0) {
            throw new MalformedDataException("the cut has a row of the undefined " + kind + " " + id);
        }
        return (int) entry;
    }

    private int findSlot(int id) {
        int mask = slots.length - 1;
        int slot = (int) ((id * FIBONACCI_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && slots[slot] >>> Integer.SIZE != id) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
