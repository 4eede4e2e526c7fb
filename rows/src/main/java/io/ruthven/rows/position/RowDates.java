package io.ruthven.rows.position;

/**
 * The lowest and the highest trade date of a row's deltas, packed into one word. Dates are epoch days of 16 bits. That
 * of an opening position is offset below all others, so it stays the row's first date whatever is added later. The
 * word's top 16 bits hold the row's scales, which are 0 in a table that does not keep them.
 */
public final class RowDates {
    private static final int OPENING_OFFSET = -(1 << 17);
    private static final int EPOCH_DAY_MASK = 0xFFFF;
    private static final int SCALES_SHIFT = 48;

    private RowDates() {}

    /** Returns the trade date of a delta that opens its row on {@code epochDay}. */
    public static int encodeOpening(int epochDay) {
        return epochDay + OPENING_OFFSET;
    }

    /** Returns whether a row with this first trade date has an opening position that includes {@code epochDay}. */
    public static boolean opensAfter(int firstTradeDate, int epochDay) {
        return firstTradeDate > encodeOpening(epochDay) && firstTradeDate <= encodeOpening(EPOCH_DAY_MASK);
    }

    public static int getEpochDay(int tradeDate) {
        return tradeDate & EPOCH_DAY_MASK;
    }

    static long pack(int firstTradeDate, int lastTradeDate) {
        return (long) getEpochDay(lastTradeDate) << Integer.SIZE | Integer.toUnsignedLong(firstTradeDate);
    }

    static long withScales(long dates, int scales) {
        return dates | (long) scales << SCALES_SHIFT;
    }

    static int getScales(long dates) {
        return (int) (dates >>> SCALES_SHIFT);
    }

    static int getFirst(long dates) {
        return (int) dates;
    }

    static int getLast(long dates) {
        return getEpochDay((int) (dates >>> Integer.SIZE));
    }
}
