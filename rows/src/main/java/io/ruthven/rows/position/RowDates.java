package io.ruthven.rows.position;

/**
 * The lowest and the highest trade date of a row's deltas, packed into one word. Dates are epoch days of 16 bits. That
 * of an opening position is offset below all others, so it stays the row's first date whatever is added later.
 */
public final class RowDates {
    private static final int OPENING_OFFSET = -(1 << 17);
    private static final int EPOCH_DAY_MASK = 0xFFFF;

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

    static int getFirst(long dates) {
        return (int) dates;
    }

    static int getLast(long dates) {
        return (int) (dates >>> Integer.SIZE);
    }
}
