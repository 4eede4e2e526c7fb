package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.InstrumentView;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * All that a fill needs of its instrument: the units, and the bounds of {@link OverflowGuard}.
 *
 * <p>Every bound includes an <em>allowance</em> from the start, which all instruments share. Small amounts are subtracted
 * from it instead of being added to their instrument's bounds, which saves a cache miss for each fill.
 */
public final class InstrumentTable implements InstrumentView {
    private static final VarHandle FIELD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int PAGE_BITS = 8;

    private static final long INITIAL_ALLOWANCE = 1L << 61;

    /** Leaves allowance for at least two million fills, and for billions of usual size. */
    private static final long MAX_SHARED_MAGNITUDE = 1L << 40;

    /** One byte each for the scales of quantity, price and multiplier, {@link #HAS_ROWS}, and the boundary date. */
    private static final int SCALES = 0;

    private static final int MULTIPLIER = 1;

    /** A page holds two words of units for each instrument, and then two words of bounds for each. */
    private static final int QUANTITY_BOUND = 2 << PAGE_BITS;

    private static final int CASH_BOUND = QUANTITY_BOUND + 1;
    private static final long HAS_ROWS = 1 << 24;
    private static final int BOUNDARY_SHIFT = 32;
    private static final int ALLOWANCE_INDEX = 8;

    private final KeyIndexer ids;
    private volatile long[][] pages = {};
    private volatile Object generation = new Object();
    private int maxBoundaryEpochDay;

    /** The boundary of every instrument without a later one. */
    private int minBoundaryEpochDay;

    /** The other elements keep the remaining allowance out of the cache lines that other threads read. */
    private final long[] paddedAllowance = new long[2 * ALLOWANCE_INDEX];

    InstrumentTable(long hashSeed) {
        ids = new KeyIndexer(hashSeed);
        paddedAllowance[ALLOWANCE_INDEX] = INITIAL_ALLOWANCE;
    }

    @Override
    public KeyIndexer getIds() {
        return ids;
    }

    public void defineInstrument(Instrument instrument) {
        int index = ids.addKey(instrument.id());
        if (index >>> PAGE_BITS == pages.length) {
            long[][] extended = Arrays.copyOf(pages, pages.length + 1);
            extended[pages.length] = new long[2 * QUANTITY_BOUND];

            pages = extended;
        }
        if (!hasRows(index)) {
            resetBounds(index);
        }
        BigDecimal multiplier = instrument.multiplier();
        long scales = instrument.quantityScale() | (instrument.priceScale() << 8) | (multiplier.scale() << 16);
        setField(index, SCALES, scales | (getField(index, SCALES) & -HAS_ROWS));
        setField(index, MULTIPLIER, Decimals.getUnscaledLong(multiplier));
    }

    /** Frees the instrument's index for another, which starts a new generation. */
    void removeInstrument(int instrumentId) {
        setField(ids.findIndex(instrumentId), SCALES, 0);
        ids.removeKey(instrumentId);
        generation = new Object();
    }

    @Override
    public Object getGeneration() {
        return generation;
    }

    /** Records that an opening position or a split of the instrument has this date. Returns whether that is the latest. */
    boolean raiseBoundaryDate(int index, int epochDay) {
        long scales = getField(index, SCALES);
        boolean isLatest = epochDay > Math.max(minBoundaryEpochDay, scales >>> BOUNDARY_SHIFT);
        if (isLatest) {
            setField(index, SCALES, (long) epochDay << BOUNDARY_SHIFT | (int) scales);
            maxBoundaryEpochDay = Math.max(maxBoundaryEpochDay, epochDay);
        }
        return isLatest;
    }

    /** Returns false if no opening position or split of the instrument is dated after {@code epochDay}. */
    @Override
    public boolean mayPrecedeBoundary(int index, int epochDay) {
        return epochDay < maxBoundaryEpochDay
                && (epochDay < minBoundaryEpochDay || epochDay < getField(index, SCALES) >>> BOUNDARY_SHIFT);
    }

    /** Gives every instrument, also a later one, the boundary {@code epochDay}. That starts a new generation. */
    void resetBoundaryDates(int epochDay) {
        for (int index = 0; index < ids.getIndexCount(); index++) {
            setField(index, SCALES, getField(index, SCALES) & ((1L << BOUNDARY_SHIFT) - 1));
        }
        minBoundaryEpochDay = epochDay;
        maxBoundaryEpochDay = epochDay;
        generation = new Object();
    }

    @Override
    public InstrumentUnits getUnits(int index) {
        return new InstrumentUnits(
                BigDecimal.valueOf(getUnscaledMultiplier(index), getMultiplierScale(index)),
                getPriceScale(index),
                getQuantityScale(index));
    }

    @Override
    public long prefetchUnits(FillList fills) {
        long[][] current = pages;
        long sum = 0;
        for (int fill = 0; fill < fills.getCount(); fill++) {
            int index = fills.getInstrumentIndex(fill);
            if (index >>> PAGE_BITS < current.length) {
                sum += current[index >>> PAGE_BITS][getOffset(index) + SCALES];
            }
        }
        return sum;
    }

    @Override
    public int getQuantityScale(int index) {
        return (byte) getField(index, SCALES);
    }

    @Override
    public int getPriceScale(int index) {
        return (byte) (getField(index, SCALES) >> 8);
    }

    @Override
    public int getMultiplierScale(int index) {
        return (byte) (getField(index, SCALES) >> 16);
    }

    @Override
    public long getUnscaledMultiplier(int index) {
        return getField(index, MULTIPLIER);
    }

    @Override
    public boolean hasRows(int index) {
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

    /** Returns the part of every bound that no row has used yet. */
    long getAllowance() {
        return paddedAllowance[ALLOWANCE_INDEX];
    }

    /** Sets the bounds of an instrument without rows. */
    void resetBounds(int index) {
        setBounds(index, getAllowance(), getAllowance());
    }

    void setBounds(int index, long quantityBound, long cashBound) {
        if (Math.max(quantityBound, cashBound) == Long.MAX_VALUE) {
            // A saturated bound no longer includes the allowance.
            paddedAllowance[ALLOWANCE_INDEX] = 0;
        }
        setField(index, QUANTITY_BOUND, quantityBound);
        setField(index, CASH_BOUND, cashBound);
    }

    /** Makes the bounds cover two more positive magnitudes, unless either bound would overflow. */
    boolean tryRaiseBounds(int index, long quantityMagnitude, long cashMagnitude) {
        long magnitude = Math.max(quantityMagnitude, cashMagnitude);
        if (magnitude <= MAX_SHARED_MAGNITUDE && magnitude <= paddedAllowance[ALLOWANCE_INDEX]) {
            paddedAllowance[ALLOWANCE_INDEX] -= magnitude;
            return true;
        }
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
