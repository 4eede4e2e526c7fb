package io.ruthven.benchmarks.aeron;

/** An open-addressing hash index over dense row arrays. Rows are never removed, so {@code keys} is append-only. */
final class PositionTable {
    /** A key and a row index together have 64 bits, so that a cut sorts one primitive array. */
    static final int ROW_INDEX_BITS = 22;

    static final int ACCOUNT_BITS = 22;
    static final int INSTRUMENT_BITS = 20;
    static final int ROW_CAPACITY = 1 << ROW_INDEX_BITS;

    /** Keeps the load factor of the index below 0.75. */
    static final int MAX_ROW_COUNT = ROW_CAPACITY / 4 * 3;

    final long[] keys = new long[ROW_CAPACITY];

    /** Quantity at {@code 2 * rowIndex}, cash at {@code 2 * rowIndex + 1}. */
    final long[] values = new long[2 * ROW_CAPACITY];

    int rowCount;

    /** Prevents dead-code elimination of the loads in {@link #prefetchRows}. */
    long prefetchSink;

    /** Each slot holds an entry of {@link #packEntry}, or 0 when empty. */
    private final long[] slots = new long[ROW_CAPACITY];

    static long packKey(int accountId, int instrumentId) {
        return ((long) accountId << INSTRUMENT_BITS) | instrumentId;
    }

    static long packEntry(long key, int rowIndex) {
        return (key << ROW_INDEX_BITS) | rowIndex;
    }

    static int getRowIndex(long entry) {
        return (int) entry & (ROW_CAPACITY - 1);
    }

    private static int computeSlot(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - ROW_INDEX_BITS));
    }

    /** Loads the slots and values of {@code batchKeys} in branch-free loops, so that their cache misses overlap. */
    void prefetchRows(long[] batchKeys, int keyCount) {
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            sum += slots[computeSlot(batchKeys[index])];
        }
        for (int index = 0; index < keyCount; index++) {
            sum += values[2 * getRowIndex(slots[computeSlot(batchKeys[index])])];
        }
        prefetchSink = sum;
    }

    void applyDelta(long key, long quantity, long cash) {
        int slot = computeSlot(key);
        while (slots[slot] != 0 && (slots[slot] >>> ROW_INDEX_BITS) != key) {
            slot = (slot + 1) & (slots.length - 1);
        }
        if (slots[slot] == 0) {
            keys[rowCount] = key;
            slots[slot] = packEntry(key, rowCount++);
        }
        int valueIndex = 2 * getRowIndex(slots[slot]);
        values[valueIndex] = Math.addExact(values[valueIndex], quantity);
        values[valueIndex + 1] = Math.addExact(values[valueIndex + 1], cash);
    }
}
