package partitioning;

/** An exact, in-memory set of 128-bit fill IDs with their positions. A slot holds a 32-bit tag and a record number. */
final class IdTable {
    private final long[] slots;
    private final long[] records;
    private final int mask;
    private int recordCount;

    IdTable(int capacity) {
        slots = new long[getSlotCount(capacity)];
        records = new long[3 * capacity];
        mask = slots.length - 1;
    }

    static int getSlotCount(int capacity) {
        return Integer.highestOneBit(capacity + capacity / 2) << 1;
    }

    static long hashId(long idHigh, long idLow) {
        return Workload.mixBits(idHigh ^ Long.rotateLeft(idLow, 32));
    }

    /** Loads the first slot of {@code hash}, so that the cache misses of several fills overlap. */
    long prefetchSlot(long hash) {
        return slots[(int) hash & mask];
    }

    /** Returns the position of the original, or 0 after inserting a new ID. */
    long putIfAbsent(long hash, long idHigh, long idLow, long position) {
        int index = (int) hash & mask;
        for (long slot; (slot = slots[index]) != 0; index = index + 1 & mask) {
            int offset = 3 * ((int) slot - 1);
            if ((slot ^ hash) >>> 32 == 0 && records[offset] == idHigh && records[offset + 1] == idLow) {
                return records[offset + 2];
            }
        }
        int offset = 3 * recordCount++;
        if (offset == records.length) {
            throw new IllegalStateException("the ID count exceeds id_capacity=" + records.length / 3);
        }
        records[offset] = idHigh;
        records[offset + 1] = idLow;
        records[offset + 2] = position;
        slots[index] = hash & -1L << 32 | recordCount;
        return 0;
    }
}
