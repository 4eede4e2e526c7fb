package io.ruthven.state.booking;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.collection.KeyIndexer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * All that a fill needs of its instrument: the units, and the bounds of {@link PositionBook}. The units of an instrument
 * that {@link #hasRows} never change, so any thread may read them. Each fill changes the bounds, which therefore share
 * no cache line with the units.
 */
final class InstrumentTable {
    private static final VarHandle FIELD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int PAGE_BITS = 8;

    /** A page holds two words of units for each instrument, and then two words of bounds for each. */
    private static final int HALF_PAGE_LENGTH = 2 << PAGE_BITS;

    /** One byte each for the scales of quantity, price and multiplier, and {@link #HAS_ROWS}. */
    private static final int SCALES = 0;

    private static final int MULTIPLIER = 1;
    private static final int PADDING_LENGTH = 8;
    private static final int QUANTITY_BOUND = HALF_PAGE_LENGTH + PADDING_LENGTH;
    private static final int CASH_BOUND = QUANTITY_BOUND + 1;
    private static final long HAS_ROWS = 1 << 24;

    private final KeyIndexer ids;
    private volatile long[][] pages = {};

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
            long[][] extended = Arrays.copyOf(pages, pages.length + 1);
            extended[pages.length] = new long[2 * (HALF_PAGE_LENGTH + PADDING_LENGTH)];
            pages = extended;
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

    /** Loads the units for resolved {@code fills} with overlapping misses. The caller must use the result. Thread-safe. */
    long prefetchUnits(FillList fills) {
        return prefetchField(fills, SCALES);
    }

    /** Like {@link #prefetchUnits}. */
    long prefetchBounds(FillList fills) {
        return prefetchField(fills, QUANTITY_BOUND);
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

    /** Accepts {@link KeyIndexer#NO_INDEX}. Another thread than the sequencer may get false for a new instrument. */
    boolean hasRows(int index) {
        long[][] current = pages;
        return index >>> PAGE_BITS < current.length
                && ((long) FIELD.getAcquire(current[index >>> PAGE_BITS], getOffset(index) + SCALES) & HAS_ROWS) != 0;
    }

    void markHasRows(int index) {
        if (!hasRows(index)) {
            FIELD.setRelease(pages[index >>> PAGE_BITS], getOffset(index) + SCALES, getField(index, SCALES) | HAS_ROWS);
        }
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

    /** Adds the non-negative arguments to the bounds, unless either would overflow. */
    boolean tryRaiseBounds(int index, long quantityMagnitude, long cashMagnitude) {
        long[] page = pages[index >>> PAGE_BITS];
        int offset = getOffset(index);
        long quantityBound = page[offset + QUANTITY_BOUND] + quantityMagnitude;
        long cashBound = page[offset + CASH_BOUND] + cashMagnitude;
        if ((quantityBound | cashBound) < 0) {
            return false;
        }
        page[offset + QUANTITY_BOUND] = quantityBound;
        page[offset + CASH_BOUND] = cashBound;
        return true;
    }

    private long prefetchField(FillList fills, int field) {
        long[][] current = pages;
        long sum = 0;
        for (int fill = 0; fill < fills.getCount(); fill++) {
            int index = fills.getInstrumentIndex(fill);
            if (index >>> PAGE_BITS < current.length) {
                sum += current[index >>> PAGE_BITS][getOffset(index) + field];
            }
        }
        return sum;
    }

    private long getField(int index, int field) {
        return pages[index >>> PAGE_BITS][getOffset(index) + field];
    }

    private void setField(int index, int field, long value) {
        pages[index >>> PAGE_BITS][getOffset(index) + field] = value;
    }

    private static int getOffset(int index) {
        return (index & ((1 << PAGE_BITS) - 1)) * 2;
    }
}
