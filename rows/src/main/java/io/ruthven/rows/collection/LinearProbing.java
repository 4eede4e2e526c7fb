package io.ruthven.rows.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.LongToIntFunction;

/** Deletion from a table with linear probing, whose length is a power of two and in which 0 is an empty slot. */
public final class LinearProbing {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

    private LinearProbing() {}

    /**
     * Empties {@code slot}, and moves later entries back so that no probe sequence has a gap. A concurrent reader may
     * miss an entry, but sees no torn one.
     */
    public static void clearSlot(long[] table, int slotMask, int slot, LongToIntFunction hashFunction) {
        int gap = slot;
        for (int next = (slot + 1) & slotMask; table[next] != 0; next = (next + 1) & slotMask) {
            int probeLength = (next - hashFunction.applyAsInt(table[next])) & slotMask;
            if (probeLength >= ((next - gap) & slotMask)) {
                SLOT.setOpaque(table, gap, table[next]);
                gap = next;
            }
        }
        SLOT.setOpaque(table, gap, 0L);
    }
}
