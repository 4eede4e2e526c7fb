package io.ruthven.risk.report;

import io.ruthven.protocol.number.Int128;
import java.util.Arrays;

/** The rows of some accounts as a compressed sparse row matrix. Accounts and instruments are indexes of their tables. */
final class AccountRows {
    int accountCount;
    int[] accountIndexes = new int[1];

    /** The rows of the a-th account are {@code firstRows[a]} up to, but excluding, {@code firstRows[a + 1]}. */
    int[] firstRows = new int[2];

    final int[] instrumentIndexes;
    final long[] quantities;
    final long[] cashLows;
    final long[] cashHighs;

    AccountRows(int rowCapacity) {
        instrumentIndexes = new int[rowCapacity];
        quantities = new long[rowCapacity];
        cashLows = new long[rowCapacity];
        cashHighs = new long[rowCapacity];
    }

    int getRowCount() {
        return firstRows[accountCount];
    }

    void clear() {
        accountCount = 0;
    }

    /** Appends an account without rows. */
    void addAccount(int accountIndex) {
        if (accountCount == accountIndexes.length) {
            accountIndexes = Arrays.copyOf(accountIndexes, 2 * accountCount);
            firstRows = Arrays.copyOf(firstRows, 2 * accountCount + 1);
        }
        accountIndexes[accountCount++] = accountIndex;
        firstRows[accountCount] = firstRows[accountCount - 1];
    }

    /** Appends a row to the last account. */
    void addRow(int instrument, long quantity, long cashHigh, long cashLow) {
        setRow(firstRows[accountCount]++, instrument, quantity, cashHigh, cashLow);
    }

    /** Appends the rows {@code start} to {@code end} of {@code source} to the last account. */
    void addRows(AccountRows source, int start, int end) {
        int target = getRowCount();
        System.arraycopy(source.instrumentIndexes, start, instrumentIndexes, target, end - start);
        System.arraycopy(source.quantities, start, quantities, target, end - start);
        System.arraycopy(source.cashLows, start, cashLows, target, end - start);
        System.arraycopy(source.cashHighs, start, cashHighs, target, end - start);
        firstRows[accountCount] += end - start;
    }

    void setRow(int row, int instrument, long quantity, long cashHigh, long cashLow) {
        instrumentIndexes[row] = instrument;
        quantities[row] = quantity;
        cashLows[row] = cashLow;
        cashHighs[row] = cashHigh;
    }

    /** Returns a copy that has only the a-th account. */
    AccountRows copyAccount(int a) {
        AccountRows copy = new AccountRows(firstRows[a + 1] - firstRows[a]);
        copy.addAccount(accountIndexes[a]);
        copy.addRows(this, firstRows[a], firstRows[a + 1]);
        return copy;
    }

    boolean hasCash(int row) {
        return (cashLows[row] | cashHighs[row]) != 0;
    }

    double getUnscaledCash(int row) {
        long low = cashLows[row];
        return cashHighs[row] == low >> 63
                ? (double) low
                : new Int128(cashHighs[row], low).toBigInteger().doubleValue();
    }
}
