package io.ruthven.state.booking;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.collection.KeyIndexer;
import java.math.BigDecimal;
import java.util.Arrays;

/** All that a fill needs of its instrument, in 32 bytes: the units, and the bounds of {@link PositionBook}. */
final class InstrumentTable {
    /** One byte each for the scales of quantity, price and multiplier, and {@link #HAS_ROWS}. */
    private static final int SCALES = 0;

    private static final int MULTIPLIER = 1;
    private static final int QUANTITY_BOUND = 2;
    private static final int CASH_BOUND = 3;
    private static final int FIELD_COUNT = 4;
    private static final long HAS_ROWS = 1 << 24;
    private static final int PAGE_BITS = 8;

    private final KeyIndexer ids;
    private long[][] pages = {};

    InstrumentTable(long hashSeed) {
        ids = new KeyIndexer(hashSeed);
    }

    /** Returns the map from instrument IDs to the {@code index} parameter of the other methods. */
    KeyIndexer getIds() {
        return ids;
    }

    void defineInstrument(Instrument instrument) {
        int index = ids.addKey(instrument.id());
        if (index >>> PAGE_BITS == pages.length) {
            pages = Arrays.copyOf(pages, pages.length + 1);
            pages[pages.length - 1] = new long[FIELD_COUNT << PAGE_BITS];
        }
        BigDecimal multiplier = instrument.multiplier();
        long scales = instrument.quantityScale() | (instrument.priceScale() << 8) | (multiplier.scale() << 16);
        setField(index, SCALES, scales | (getField(index, SCALES) & HAS_ROWS));
        setField(index, MULTIPLIER, Decimals.getUnscaledLong(multiplier));
    }

    InstrumentUnits getUnits(int index) {
        return new InstrumentUnits(
                BigDecimal.valueOf(getUnscaledMultiplier(index), getMultiplierScale(index)),
                getPriceScale(index),
                getQuantityScale(index));
    }

    /** Loads the instruments of resolved {@code fills} with overlapping misses. The caller must use the result. */
    long prefetchInstruments(FillList fills) {
        long sum = 0;
        for (int fill = 0; fill < fills.getCount(); fill++) {
            int index = fills.getInstrumentIndex(fill);
            if (index != KeyIndexer.NO_INDEX) {
                // The fields may span two cache lines.
                sum += getField(index, SCALES) + getField(index, CASH_BOUND);
            }
        }
        return sum;
    }

    int getQuantityScale(int index) {
        return (byte) getField(index, SCALES);
    }

    int getPriceScale(int index) {
        return (byte) (getField(index, SCALES) >> 8);
    }

    int getMultiplierScale(int index) {
        return (byte) (getField(index, SCALES) >> 16);
    }

    long getUnscaledMultiplier(int index) {
        return getField(index, MULTIPLIER);
    }

    boolean hasRows(int index) {
        return (getField(index, SCALES) & HAS_ROWS) != 0;
    }

    void markHasRows(int index) {
        setField(index, SCALES, getField(index, SCALES) | HAS_ROWS);
    }

    long getQuantityBound(int index) {
        return getField(index, QUANTITY_BOUND);
    }

    /** Returns the bound in units of 2^64. */
    long getCashBound(int index) {
        return getField(index, CASH_BOUND);
    }

    void setBounds(int index, long quantityBound, long cashBound) {
        setField(index, QUANTITY_BOUND, quantityBound);
        setField(index, CASH_BOUND, cashBound);
    }

    private long getField(int index, int field) {
        return pages[index >>> PAGE_BITS][getOffset(index) + field];
    }

    private void setField(int index, int field, long value) {
        pages[index >>> PAGE_BITS][getOffset(index) + field] = value;
    }

    private static int getOffset(int index) {
        return (index & ((1 << PAGE_BITS) - 1)) * FIELD_COUNT;
    }
}
