package io.ruthven.monitor.book;

import java.util.Arrays;

/**
 * The rows of a set of accounts that is too small for {@link Holdings}, in contiguous arrays. New marks read 12 bytes per row in
 * sequence, where a scan of the accounts has about one cache miss per row. A change is appended, and merged later.
 */
public final class SparseHoldings {
    /** The cash class, an instrument of that class, and the high and low word of the sum. */
    private static final int CASH_WORD_COUNT = 4;

    private static final int MIN_SPARE_COUNT = 16;

    /** Twice the instrument, plus 1 for short rows. A key may repeat. */
    private int[] keys;

    /** What each entry adds to the quantity of its key. */
    private long[] quantities;

    private int entryCount;
    private int mergedCount;

    /** The value of cash depends on no mark, so it is summed by {@link Book#getCashClass}. */
    private long[] cash = {};

    private boolean isOverflowed;

    /** Receives part of the long or short quantity of an instrument, which may have the other sign. */
    public interface QuantityVisitor {
        void visitQuantity(int instrument, boolean isShort, long quantity);
    }

    public SparseHoldings(int rowCount) {
        keys = new int[addSpareCapacity(rowCount)];
        quantities = new long[keys.length];
        mergedCount = rowCount;
    }

    /** Adds a row of {@code book} if {@code sign} is 1, and removes it if that is -1. */
    public void addRow(Book book, AccountRows account, int row, int sign) {
        int instrument = account.getInstrument(row);
        long quantity = account.getQuantity(row);
        if (quantity != 0 && !isOverflowed) {
            if (entryCount == keys.length) {
                reserveEntries();
            }
            appendEntry(2 * instrument + (quantity < 0 ? 1 : 0), sign * checkRange(quantity));
        }
        long high = checkRange(account.getCashHigh(row));
        long low = account.getCashLow(row);
        int offset = openCash(book.getCashClass(instrument), instrument);
        cash[offset + 3] += sign * low;
        long carry = Long.compareUnsigned(cash[offset + 3], sign * low) < 0 ? 1 : 0;
        cash[offset + 2] = checkRange(cash[offset + 2] + (sign > 0 ? high : low == 0 ? -high : ~high) + carry);
    }

    /** Loads what {@link #addRow} finds {@code depth} references away into the cache, and returns a value that depends on it. */
    public long prefetchEnd(int depth) {
        if (depth < 2) {
            return depth == 0 ? entryCount : keys.length + quantities.length + cash.length;
        }
        int last = Math.max(0, entryCount - 1);
        return keys[last] + quantities[last] + (cash.length == 0 ? 0 : cash[cash.length - 1]);
    }

    /** Returns false if the rows must be scanned: after an overflow, or to count those that {@code valuation} cannot value. */
    public boolean canValue(Book book, Valuation valuation) {
        for (int offset = 0; offset < cash.length; offset += CASH_WORD_COUNT) {
            int instrument = (int) cash[offset + 1];
            if (book.getCashClass(instrument) != cash[offset] || valuation.countUnvaluedRows(instrument, 0, 1) > 0) {
                return false;
            }
        }
        for (int index = 0; !valuation.isComplete() && index < entryCount; index++) {
            if (valuation.countUnvaluedRows(keys[index] / 2, 1, 1) > 0) {
                return false;
            }
        }
        return !isOverflowed;
    }

    public void addCashTo(Totals totals) {
        for (int offset = 0; offset < cash.length; offset += CASH_WORD_COUNT) {
            totals.addAmounts((int) cash[offset + 1], 0, cash[offset + 2], cash[offset + 3]);
        }
    }

    /** Requires totals without a quantity. */
    public void addQuantitiesTo(Totals totals) {
        totals.getSums().addQuantities(keys, quantities, entryCount);
    }

    public void visitQuantities(QuantityVisitor visitor) {
        for (int index = 0; index < entryCount; index++) {
            visitor.visitQuantity(keys[index] >>> 1, (keys[index] & 1) != 0, quantities[index]);
        }
    }

    /** Merges the entries of equal keys, unless few were appended since. */
    public void compactEntries() {
        if (entryCount - mergedCount <= mergedCount / 16) {
            return;
        }
        long[] order = new long[entryCount];
        Arrays.setAll(order, index -> (long) keys[index] << Integer.SIZE | index);
        Arrays.sort(order);
        long[] unsorted = Arrays.copyOf(quantities, entryCount);
        entryCount = 0;
        for (long entry : order) {
            appendEntry((int) (entry >>> Integer.SIZE), unsorted[(int) entry]);
        }
        mergedCount = entryCount;
    }

    /** New marks normally compact the entries, on many threads. Without them, this bounds the memory. */
    private void reserveEntries() {
        if (entryCount >= 2 * mergedCount) {
            compactEntries();
        }
        keys = Arrays.copyOf(keys, addSpareCapacity(entryCount));
        quantities = Arrays.copyOf(quantities, keys.length);
    }

    /** A fill removes and adds its row, which makes one entry unless the sign changes. */
    private void appendEntry(int key, long quantity) {
        if (entryCount > 0 && keys[entryCount - 1] == key) {
            quantities[entryCount - 1] = checkRange(quantities[entryCount - 1] + quantity);
            entryCount -= quantities[entryCount - 1] == 0 ? 1 : 0;
        } else {
            keys[entryCount] = key;
            quantities[entryCount++] = quantity;
        }
    }

    private int openCash(int cashClass, int instrument) {
        int offset = 0;
        while (offset < cash.length && cash[offset] != cashClass) {
            offset += CASH_WORD_COUNT;
        }
        if (offset == cash.length) {
            cash = Arrays.copyOf(cash, offset + CASH_WORD_COUNT);
            cash[offset] = cashClass;
            cash[offset + 1] = instrument;
        }
        return offset;
    }

    /** Two numbers of magnitude below 2^61 cannot overflow, also with a carry. */
    private long checkRange(long value) {
        isOverflowed |= value >> 61 != value >> 63;
        return value;
    }

    private static int addSpareCapacity(int count) {
        return count + count / 8 + MIN_SPARE_COUNT;
    }
}
