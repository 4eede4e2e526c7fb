package io.ruthven.monitor.book;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The rows of many accounts, summed by instrument. These sums do not depend on prices, so new marks value each instrument
 * once instead of each row. Long and short quantities are apart, which keeps the gross exposure exact.
 */
public final class Holdings {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int LONG_QUANTITY = 0;
    private static final int SHORT_QUANTITY = 1;
    private static final int CASH_HIGH = 2;
    private static final int CASH_LOW = 3;
    private static final int ROW_COUNT = 4;

    /** The rows with a quantity in the high half, and those with a quantity or cash in the low half. */
    private static final int BALANCE_COUNTS = 5;

    private static final int WORD_COUNT = 6;

    private long[] words;
    private volatile boolean isOverflowed;
    private boolean isLoading = true;

    public Holdings(int instrumentCount) {
        words = new long[WORD_COUNT * instrumentCount];
    }

    /** Returns false for good once a sum has come near the limit of its type. The rows must then be scanned. */
    public boolean isUsable() {
        return !isOverflowed;
    }

    /** Adds a row if {@code sign} is 1, and removes it if that is -1. Thread-safe until {@link #finishLoading}. */
    public void addRow(AccountRows account, int row, int sign) {
        int offset = WORD_COUNT * account.getInstrument(row);
        if (offset >= words.length) {
            words = Arrays.copyOf(words, offset + WORD_COUNT * (1 + offset / WORD_COUNT / 8));
        }
        long quantity = account.getQuantity(row);
        long high = account.getCashHigh(row);
        long low = account.getCashLow(row);
        addWord(offset + ROW_COUNT, sign);
        addWord(
                offset + BALANCE_COUNTS,
                sign * ((quantity == 0 ? 0 : 1L << Integer.SIZE) + ((quantity | high | low) == 0 ? 0 : 1)));
        addCheckedWord(offset + (quantity < 0 ? SHORT_QUANTITY : LONG_QUANTITY), sign * quantity);
        long addedLow = sign * low;
        long carry = Long.compareUnsigned(addWord(offset + CASH_LOW, addedLow) + addedLow, addedLow) < 0 ? 1 : 0;
        addCheckedWord(offset + CASH_HIGH, (sign > 0 ? high : low == 0 ? -high : ~high) + carry);
    }

    public void finishLoading() {
        isLoading = false;
    }

    public boolean hasRows(int instrument) {
        return WORD_COUNT * instrument < words.length && words[WORD_COUNT * instrument + ROW_COUNT] > 0;
    }

    public long prefetchInstrument(int instrument) {
        int offset = WORD_COUNT * instrument;
        return offset < words.length ? words[offset] + words[offset + WORD_COUNT - 1] : 0;
    }

    /** Requires {@link #hasRows}. */
    public void addInstrumentTo(Totals totals, int instrument) {
        int offset = WORD_COUNT * instrument;
        totals.addAmounts(
                instrument, words[offset + LONG_QUANTITY], words[offset + CASH_HIGH], words[offset + CASH_LOW]);
        totals.addAmounts(instrument, words[offset + SHORT_QUANTITY], 0, 0);
        long counts = words[offset + BALANCE_COUNTS];
        totals.addCounts(instrument, words[offset + ROW_COUNT], (int) (counts >>> Integer.SIZE), (int) counts);
    }

    /** Returns the previous value, which does not matter if {@code addend} is 0. */
    private long addWord(int index, long addend) {
        if (isLoading) {
            return addend == 0 ? 0 : (long) WORDS.getAndAdd(words, index, addend);
        }
        words[index] += addend;
        return words[index] - addend;
    }

    /** Two numbers of magnitude below 2^62 cannot overflow. */
    private void addCheckedWord(int index, long addend) {
        long sum = addWord(index, addend) + addend;
        if (addend >> 62 != addend >> 63 || sum >> 62 != sum >> 63) {
            isOverflowed = true;
        }
    }
}
