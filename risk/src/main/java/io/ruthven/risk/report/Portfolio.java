package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.number.Int128;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The rows of a cut as a compressed sparse row matrix. Accounts and instruments are identified by list index. */
final class Portfolio {
    final List<Account> accounts;
    final List<Instrument> instruments;
    /** The rows of account a are {@code firstRows[a]} up to, but excluding, {@code firstRows[a + 1]}. */
    final int[] firstRows;

    final int[] instrumentIndexes;
    final long[] quantities;
    final long[] cashLows;
    final long[] cashHighs;
    /** By instrument, whether any row has a quantity. */
    final boolean[] hasOpenPosition;
    /** By instrument, whether any row has cash. */
    private final boolean[] hasCash;

    private Portfolio(List<Account> accounts, int accountCount, List<Instrument> instruments, int rowCount) {
        this.accounts = accounts;
        this.instruments = instruments;
        instrumentIndexes = new int[rowCount];
        quantities = new long[rowCount];
        cashLows = new long[rowCount];
        cashHighs = new long[rowCount];
        hasOpenPosition = new boolean[instruments.size()];
        hasCash = new boolean[instruments.size()];
        firstRows = new int[accountCount + 1];
    }

    static Portfolio decodeCut(Cut cut) {
        cut.requireAllSlices("a risk report");
        ForkJoinTask<List<Account>> decodedAccounts =
                ForkJoinTask.adapt(cut::decodeAccounts).fork();
        List<Instrument> instruments = cut.decodeInstruments();
        List<Account> accounts = decodedAccounts.join();
        Portfolio portfolio = new Portfolio(accounts, accounts.size(), instruments, Math.toIntExact(cut.getRowCount()));
        IdIndex accountIndex = new IdIndex(
                "account", portfolio.accounts.stream().mapToInt(Account::id).toArray());
        IdIndex instrumentIndex = new IdIndex(
                "instrument",
                portfolio.instruments.stream().mapToInt(Instrument::id).toArray());
        AtomicIntegerArray rowCounts = new AtomicIntegerArray(portfolio.accounts.size());
        ParallelLoop.forEachIndex(cut.getChunkCount(), RowBatch::new, (rows, chunkIndex) -> {
            cut.decodeChunk(chunkIndex, rows);
            portfolio.copyRows(rows, chunkIndex * RowCodec.CHUNK_ROW_COUNT, instrumentIndex);
            countAccountRows(rows, accountIndex, rowCounts);
        });
        for (int account = 0; account < rowCounts.length(); account++) {
            portfolio.firstRows[account + 1] = portfolio.firstRows[account] + rowCounts.get(account);
        }
        return portfolio;
    }

    /** Returns the selected accounts with their selected rows. Instruments keep their indexes. */
    Portfolio selectRows(RowSelection selection) {
        if (selection.includesAllRows()) {
            return this;
        }
        List<Account> selected = new ArrayList<>();
        int[] targets = new int[quantities.length];
        for (int account = 0; account < accounts.size(); account++) {
            boolean isSelected = selection.includesAccount(account);
            for (int row = firstRows[account]; row < firstRows[account + 1]; row++) {
                targets[row] =
                        isSelected && selection.includesInstrument(instrumentIndexes[row]) ? selected.size() : -1;
            }
            if (isSelected) {
                selected.add(accounts.get(account));
            }
        }
        return regroupRows(selected, selected.size(), targets);
    }

    /** Returns a copy in which each row belongs to the account with the index {@code targets[row]}, or is omitted if that is -1. */
    Portfolio regroupRows(List<Account> newAccounts, int accountCount, int[] targets) {
        int[] nextRows = new int[accountCount + 1];
        Arrays.stream(targets).filter(target -> target >= 0).forEach(target -> nextRows[target + 1]++);
        Arrays.parallelPrefix(nextRows, Integer::sum);
        Portfolio copy = new Portfolio(newAccounts, accountCount, instruments, nextRows[accountCount]);
        System.arraycopy(nextRows, 0, copy.firstRows, 0, nextRows.length);
        for (int row = 0; row < targets.length; row++) {
            if (targets[row] >= 0) {
                copy.setRow(
                        nextRows[targets[row]]++,
                        instrumentIndexes[row],
                        quantities[row],
                        cashHighs[row],
                        cashLows[row]);
            }
        }
        return copy;
    }

    /** Returns whether any row of {@code instrument} has a quantity or cash. */
    boolean hasBalance(int instrument) {
        return hasOpenPosition[instrument] || hasCash[instrument];
    }

    double getUnscaledCash(int row) {
        long low = cashLows[row];
        return cashHighs[row] == low >> 63
                ? (double) low
                : new Int128(cashHighs[row], low).toBigInteger().doubleValue();
    }

    private void copyRows(RowBatch rows, int firstRow, IdIndex instrumentIndex) {
        for (int i = 0; i < rows.getRowCount(); i++) {
            int instrument = instrumentIndex.getIndex(rows.getInstrumentId(i));
            setRow(firstRow + i, instrument, rows.getQuantity(i), rows.getCashHigh(i), rows.getCashLow(i));
        }
    }

    private void setRow(int row, int instrument, long quantity, long cashHigh, long cashLow) {
        instrumentIndexes[row] = instrument;
        quantities[row] = quantity;
        cashLows[row] = cashLow;
        cashHighs[row] = cashHigh;
        // All threads share the flags, so reading first avoids invalidating their cache lines on every row.
        if (!hasOpenPosition[instrument] && quantity != 0) {
            hasOpenPosition[instrument] = true;
        }
        if (!hasCash[instrument] && (cashLow | cashHigh) != 0) {
            hasCash[instrument] = true;
        }
    }

    private static void countAccountRows(RowBatch rows, IdIndex accountIndex, AtomicIntegerArray rowCounts) {
        int start = 0;
        for (int end = 1; end <= rows.getRowCount(); end++) {
            if (end == rows.getRowCount() || rows.getAccountId(end) != rows.getAccountId(start)) {
                rowCounts.addAndGet(accountIndex.getIndex(rows.getAccountId(start)), end - start);
                start = end;
            }
        }
    }
}
