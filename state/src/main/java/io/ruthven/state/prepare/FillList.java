package io.ruthven.state.prepare;

import io.ruthven.protocol.command.FillView;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;
import java.util.Arrays;

/** Parsed fills in consecutive memory, so that handing them to another core moves 48 bytes each. Reusable. */
public final class FillList {
    /** The key's offset, then one byte each for the lengths of key and body and the scales of quantity and price. */
    private static final int LAYOUT = 0;

    private static final int ACCOUNT_AND_INSTRUMENT = 1;
    private static final int QUANTITY = 2;
    private static final int PRICE = 3;

    /** From the low bits: the source, the epoch day, {@link #MAY_BE_OLD}, and the instrument's index. */
    private static final int HINTS = 4;

    private static final int FIELD_COUNT = 5;
    private static final long MAY_BE_OLD = 1L << 32;
    private static final int INSTRUMENT_INDEX_SHIFT = 33;
    private static final int INITIAL_CAPACITY = 4;
    private static final int MAX_RETAINED_CAPACITY = 512;

    private long[] fields = new long[INITIAL_CAPACITY * FIELD_COUNT];
    private long[] hashes = new long[INITIAL_CAPACITY];
    private int count;
    private int minEpochDay = Integer.MAX_VALUE;

    FillList() {}

    /** Adds a fill, whose hash and hints are undefined until they are set. */
    void addFill(FillView fill) {
        if (count == hashes.length) {
            setCapacity(2 * count);
        }
        minEpochDay = Math.min(minEpochDay, fill.getEpochDay());
        int offset = count++ * FIELD_COUNT;
        fields[offset + LAYOUT] = ((long) fill.getKeyOffset() << 32)
                | (fill.getKeyLength() << 24)
                | (fill.getBodyLength() << 16)
                | (fill.getQuantityScale() << 8)
                | fill.getPriceScale();
        fields[offset + ACCOUNT_AND_INSTRUMENT] = ((long) fill.getAccountId() << 32) | fill.getInstrumentId();
        fields[offset + QUANTITY] = fill.getUnscaledQuantity();
        fields[offset + PRICE] = fill.getUnscaledPrice();
        fields[offset + HINTS] = ((long) fill.getEpochDay() << 16) | fill.getSource();
    }

    /** Also frees the memory that large groups have taken. */
    void clear() {
        minEpochDay = Integer.MAX_VALUE;
        count = 0;
        if (hashes.length > MAX_RETAINED_CAPACITY) {
            setCapacity(MAX_RETAINED_CAPACITY);
        }
    }

    void truncate(int newCount) {
        count = newCount;
    }

    public int getCount() {
        return count;
    }

    /** The caller must use the result. */
    long prefetchFields() {
        return Prefetch.loadRange(fields, 0, count * FIELD_COUNT);
    }

    public int getKeyOffset(int index) {
        return (int) (getField(index, LAYOUT) >>> 32);
    }

    public int getKeyLength(int index) {
        return (int) getField(index, LAYOUT) >>> 24;
    }

    /** Returns the length of the body, which starts with the key. */
    public int getBodyLength(int index) {
        return ((int) getField(index, LAYOUT) >>> 16) & 0xFF;
    }

    public int getQuantityScale(int index) {
        return ((int) getField(index, LAYOUT) >>> 8) & 0xFF;
    }

    public int getPriceScale(int index) {
        return (int) getField(index, LAYOUT) & 0xFF;
    }

    public int getAccountId(int index) {
        return (int) (getField(index, ACCOUNT_AND_INSTRUMENT) >>> 32);
    }

    public int getInstrumentId(int index) {
        return (int) getField(index, ACCOUNT_AND_INSTRUMENT);
    }

    public long getUnscaledQuantity(int index) {
        return getField(index, QUANTITY);
    }

    public long getUnscaledPrice(int index) {
        return getField(index, PRICE);
    }

    public int getEpochDay(int index) {
        return (int) getField(index, HINTS) >>> 16;
    }

    public int getSource(int index) {
        return (int) getField(index, HINTS) & 0xFFFF;
    }

    public boolean hasSameDateAndSource(int index, int otherIndex) {
        return (int) getField(index, HINTS) == (int) getField(otherIndex, HINTS);
    }

    /** Returns the array of key hashes, which only the resolver writes. */
    public long[] getHashes() {
        return hashes;
    }

    public long getHash(int index) {
        return hashes[index];
    }

    /** Returns whether a fill from {@code firstIndex} on, before {@code index}, has the hash of that at {@code index}. */
    public boolean repeatsHash(int firstIndex, int index) {
        for (int earlier = firstIndex; earlier < index; earlier++) {
            if (hashes[earlier] == hashes[index]) {
                return true;
            }
        }
        return false;
    }

    /** Returns a lower bound on the dates of all fills. */
    public int getMinEpochDay() {
        return minEpochDay;
    }

    void setHints(int index, boolean mayBeOld, int instrumentIndex) {
        fields[index * FIELD_COUNT + HINTS] = (getField(index, HINTS) & (MAY_BE_OLD - 1))
                | (mayBeOld ? MAY_BE_OLD : 0)
                | ((long) instrumentIndex << INSTRUMENT_INDEX_SHIFT);
    }

    /** Returns false if the key is certainly not among the old keys of the history. */
    public boolean mayBeOld(int index) {
        return (getField(index, HINTS) & MAY_BE_OLD) != 0;
    }

    /** Returns {@link KeyIndexer#NO_INDEX} unless both the account and the instrument were found. */
    public int getInstrumentIndex(int index) {
        return (int) (getField(index, HINTS) >> INSTRUMENT_INDEX_SHIFT);
    }

    private void setCapacity(int capacity) {
        fields = Arrays.copyOf(fields, capacity * FIELD_COUNT);
        hashes = Arrays.copyOf(hashes, capacity);
    }

    private long getField(int index, int field) {
        return fields[index * FIELD_COUNT + field];
    }
}
