package io.ruthven.monitor.book;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.rows.collection.Prefetch;
import java.util.Arrays;

/** One account and its rows, in ascending order of instrument index. The rows are contiguous, so a scan reads them in sequence. */
public final class AccountRows {
    private static final int[] NO_INSTRUMENTS = {};
    private static final long[] NO_AMOUNTS = {};
    private static final int AMOUNT_COUNT = 3;

    Account account;
    Attributes attributes;
    private int rowCount;
    private int[] instruments = NO_INSTRUMENTS;

    /** For each row, the unscaled quantity and the high and low word of the unscaled cash. */
    private long[] amounts = NO_AMOUNTS;

    AccountRows(Account account, Attributes attributes) {
        this.account = account;
        this.attributes = attributes;
    }

    public Account getAccount() {
        return account;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getInstrument(int row) {
        return instruments[row];
    }

    long getQuantity(int row) {
        return amounts[AMOUNT_COUNT * row];
    }

    long getCashHigh(int row) {
        return amounts[AMOUNT_COUNT * row + 1];
    }

    long getCashLow(int row) {
        return amounts[AMOUNT_COUNT * row + 2];
    }

    /** Loads the first {@code maxCount} rows into the cache, and returns a value that depends on them. */
    long prefetchRows(int maxCount) {
        int count = Math.min(rowCount, maxCount);
        return count == 0
                ? 0
                : Prefetch.loadRange(amounts, 0, AMOUNT_COUNT * count) + instruments[0] + instruments[count - 1];
    }

    /** Returns the result of a binary search: a negative number if the row is missing. */
    int findRow(int instrument) {
        return Arrays.binarySearch(instruments, 0, rowCount, instrument);
    }

    void reserveRows(int addedCount) {
        if (rowCount + addedCount > instruments.length) {
            instruments = Arrays.copyOf(instruments, rowCount + addedCount);
            amounts = Arrays.copyOf(amounts, AMOUNT_COUNT * instruments.length);
        }
    }

    /** Inserts a row of zeros. */
    void insertRow(int row, int instrument) {
        if (rowCount == instruments.length) {
            reserveRows(2 + rowCount / 4);
        }
        moveRows(row, row + 1);
        instruments[row] = instrument;
        Arrays.fill(amounts, AMOUNT_COUNT * row, AMOUNT_COUNT * (row + 1), 0);
    }

    void removeRow(int row) {
        moveRows(row + 1, row);
    }

    /** Adds modulo 2^64 and 2^128. The cluster has checked that the results fit. */
    void addAmounts(int row, long quantity, long cashHigh, long cashLow) {
        int offset = AMOUNT_COUNT * row;
        amounts[offset] += quantity;
        amounts[offset + 2] += cashLow;
        amounts[offset + 1] += cashHigh + (Long.compareUnsigned(amounts[offset + 2], cashLow) < 0 ? 1 : 0);
    }

    private void moveRows(int source, int target) {
        int count = rowCount - source;
        if (count > 0) {
            System.arraycopy(instruments, source, instruments, target, count);
            System.arraycopy(amounts, AMOUNT_COUNT * source, amounts, AMOUNT_COUNT * target, AMOUNT_COUNT * count);
        }
        rowCount = target + count;
    }
}
