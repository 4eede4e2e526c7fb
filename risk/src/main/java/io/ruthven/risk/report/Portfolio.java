package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.number.Int128;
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

    private Portfolio(Cut cut) {
        ForkJoinTask<List<Account>> decodedAccounts =
                ForkJoinTask.adapt(cut::decodeAccounts).fork();
        instruments = cut.decodeInstruments();
        int rowCount = Math.toIntExact(cut.getRowCount());
        instrumentIndexes = new int[rowCount];
        quantities = new long[rowCount];
        cashLows = new long[rowCount];
        cashHighs = new long[rowCount];
        hasOpenPosition = new boolean[instruments.size()];
        hasCash = new boolean[instruments.size()];
        accounts = decodedAccounts.join();
        firstRows = new int[accounts.size() + 1];
    }

    static Portfolio decodeCut(Cut cut) {
        cut.requireAllSlices("a risk report");
        Portfolio portfolio = new Portfolio(cut);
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
            instrumentIndexes[firstRow + i] = instrument;
            quantities[firstRow + i] = rows.getQuantity(i);
            cashLows[firstRow + i] = rows.getCashLow(i);
            cashHighs[firstRow + i] = rows.getCashHigh(i);
            // All threads share the flags, so reading first avoids invalidating their cache lines on every row.
            if (!hasOpenPosition[instrument] && rows.getQuantity(i) != 0) {
                hasOpenPosition[instrument] = true;
            }
            if (!hasCash[instrument] && (rows.getCashLow(i) | rows.getCashHigh(i)) != 0) {
                hasCash[instrument] = true;
            }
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
