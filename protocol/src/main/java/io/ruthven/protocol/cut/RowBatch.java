package io.ruthven.protocol.cut;

import java.util.Arrays;

/** A reusable, growing list of position rows in primitive arrays. Quantity and cash are unscaled. */
public final class RowBatch {
    /** The number of {@code long} values per row: quantity, low half of cash, high half of cash. */
    private static final int VALUE_STRIDE = 3;

    private long[] keys;
    private long[] values;
    private int rowCount;

    public RowBatch() {
        this(0);
    }

    public RowBatch(int initialCapacity) {
        keys = new long[initialCapacity];
        values = new long[initialCapacity * VALUE_STRIDE];
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the {@link RowKey} of {@code row}. */
    public long getKey(int row) {
        return keys[row];
    }

    public int getAccountId(int row) {
        return RowKey.getAccountId(keys[row]);
    }

    public int getInstrumentId(int row) {
        return RowKey.getInstrumentId(keys[row]);
    }

    public long getQuantity(int row) {
        return values[row * VALUE_STRIDE];
    }

    public long getCashLow(int row) {
        return values[row * VALUE_STRIDE + 1];
    }

    public long getCashHigh(int row) {
        return values[row * VALUE_STRIDE + 2];
    }

    public void clear() {
        rowCount = 0;
    }

    public void addRow(long key, long quantity, long cashHigh, long cashLow) {
        reserve(1);
        int offset = rowCount * VALUE_STRIDE;
        keys[rowCount++] = key;
        values[offset] = quantity;
        values[offset + 1] = cashLow;
        values[offset + 2] = cashHigh;
    }

    /** Ensures capacity for {@code count} more rows. */
    public void reserve(int count) {
        if (count > keys.length - rowCount) {
            int capacity = Math.max(rowCount + count, keys.length * 2);
            keys = Arrays.copyOf(keys, capacity);
            values = Arrays.copyOf(values, capacity * VALUE_STRIDE);
        }
    }
}
