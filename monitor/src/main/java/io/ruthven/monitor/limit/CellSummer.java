package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.AccountScan;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Holdings;
import io.ruthven.monitor.book.SparseHoldings;
import io.ruthven.monitor.book.Totals;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.LimitIndex.AccountSet;
import io.ruthven.monitor.limit.LimitIndex.InstrumentSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sums one thread's part of the book into its own totals of each cell: accounts of small sets, or holdings of large ones. */
final class CellSummer implements AccountScan.Worker {
    private static final int MIN_HOLDINGS_PER_WORKER = 50_000;

    /** Sorting takes ten times as long as summing, so the sets take turns. */
    private static final int ROUNDS_PER_COMPACTION = 32;

    private final LimitIndex index;
    private final Valuation valuation;
    private final @Nullable Totals[] totalsByCell;
    private final Totals accountTotals;

    private CellSummer(LimitIndex index, Valuation valuation) {
        this.index = index;
        this.valuation = valuation;
        totalsByCell = new Totals[index.cells.size()];
        accountTotals = new Totals(valuation, false);
    }

    /** Returns at least one part of the sums. {@code round} counts the calls. */
    static List<CellSummer> sumCells(Book book, LimitIndex index, Valuation valuation, int round) {
        List<AccountSet> largeSets =
                index.largeSets.stream().filter(AccountSet::hasHoldings).toList();
        long instrumentCount = book.getInstruments().size();
        int workerCount = 1
                + (int) Math.min(
                        ForkJoinPool.getCommonPoolParallelism(),
                        largeSets.size() * instrumentCount / MIN_HOLDINGS_PER_WORKER);
        List<CellSummer> parts = new ArrayList<>(IntStream.range(0, workerCount)
                .parallel()
                .mapToObj(worker -> {
                    CellSummer part = new CellSummer(index, valuation);
                    int start = (int) (instrumentCount * worker / workerCount);
                    int end = (int) (instrumentCount * (worker + 1) / workerCount);
                    largeSets.forEach(accounts -> part.addHoldings(accounts, start, end));
                    return part;
                })
                .toList());
        parts.addAll(sumSparseSets(book, index, valuation, round));
        long sparseCount = index.sparseSets.stream()
                .filter(accounts -> accounts.isSparseValued)
                .count();
        if (largeSets.size() + sparseCount < index.countAccountSets()) {
            parts.addAll(
                    AccountScan.scanBook(book, valuation, index.scanOrder, () -> new CellSummer(index, valuation)));
        }
        return parts;
    }

    private static List<CellSummer> sumSparseSets(Book book, LimitIndex index, Valuation valuation, int round) {
        int setCount = index.sparseSets.size();
        AtomicInteger nextSet = new AtomicInteger();
        return IntStream.range(0, Math.min(setCount, ForkJoinPool.getCommonPoolParallelism() + 1))
                .parallel()
                .mapToObj(worker -> {
                    CellSummer part = new CellSummer(index, valuation);
                    for (int set; (set = nextSet.getAndIncrement()) < setCount; ) {
                        part.addSparseSet(book, index.sparseSets.get(set), (set + round) % ROUNDS_PER_COMPACTION == 0);
                    }
                    return part;
                })
                .toList();
    }

    static Totals mergeTotals(Cell cell, List<CellSummer> parts) {
        Totals merged = null;
        for (CellSummer part : parts) {
            Totals totals = part.totalsByCell[cell.index];
            if (merged == null) {
                merged = totals;
            } else if (totals != null) {
                merged.addTotals(totals);
            }
        }
        return merged == null ? new Totals(parts.get(0).valuation, cell.sumsQuantity) : merged;
    }

    @Override
    public boolean selectsAccount(int accountIndex) {
        for (int field = LimitIndex.FIRM_FIELD; field < index.getFieldCount(); field++) {
            AccountSet accounts = index.findAccountSet(accountIndex, field);
            if (accounts != null && accounts.needsScan()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long prefetchAccount(int accountIndex) {
        return index.findAccountSet(accountIndex, index.getFieldCount() - 1) == null ? 0 : 1;
    }

    @Override
    public void visitAccount(int accountIndex, AccountRows account) {
        accountTotals.setAccount(account);
        for (int field = LimitIndex.FIRM_FIELD; field < index.getFieldCount(); field++) {
            AccountSet accounts = index.findAccountSet(accountIndex, field);
            if (accounts == null || !accounts.needsScan()) {
                continue;
            }
            if (accounts.wholeCell != null) {
                openTotals(accounts.wholeCell).addTotals(accountTotals);
            }
            if (accounts.cellsByInstruments != null) {
                addRows(account, accounts.cellsByInstruments);
            }
        }
    }

    /** A cell of some instruments gets no cash, which none of its measures includes. */
    private void addSparseSet(Book book, AccountSet accounts, boolean mayCompact) {
        SparseHoldings holdings = Objects.requireNonNull(accounts.sparseHoldings);
        if (mayCompact) {
            holdings.compactEntries();
        }
        accounts.isSparseValued = holdings.canValue(book, valuation);
        if (accounts.isSparseValued && accounts.wholeCell != null) {
            holdings.addCashTo(openTotals(accounts.wholeCell));
            holdings.addQuantitiesTo(openTotals(accounts.wholeCell));
        }
        Map<InstrumentSet, Cell> cells = accounts.cellsByInstruments;
        if (accounts.isSparseValued && cells != null) {
            holdings.visitQuantities((instrument, isShort, quantity) -> {
                for (InstrumentSet instruments : index.getInstrumentSets(instrument)) {
                    Cell cell = cells.get(instruments);
                    if (cell != null) {
                        openTotals(cell).addQuantity(instrument, isShort, quantity);
                    }
                }
            });
        }
    }

    private void addHoldings(AccountSet accounts, int start, int end) {
        Holdings holdings = Objects.requireNonNull(accounts.holdings);
        Totals whole = accounts.wholeCell == null ? null : openTotals(accounts.wholeCell);
        for (int instrument = start; instrument < end; instrument++) {
            if (whole != null && holdings.hasRows(instrument)) {
                holdings.addInstrumentTo(whole, instrument);
            }
            if (accounts.cellsByInstruments != null && holdings.hasRows(instrument)) {
                for (InstrumentSet instruments : index.getInstrumentSets(instrument)) {
                    Cell cell = accounts.cellsByInstruments.get(instruments);
                    if (cell != null) {
                        holdings.addInstrumentTo(openTotals(cell), instrument);
                    }
                }
            }
        }
    }

    private void addRows(AccountRows account, Map<InstrumentSet, Cell> cells) {
        for (int row = 0; row < account.getRowCount(); row++) {
            for (InstrumentSet instruments : index.getInstrumentSets(account.getInstrument(row))) {
                Cell cell = cells.get(instruments);
                if (cell != null) {
                    openTotals(cell).addRow(account, row);
                }
            }
        }
    }

    private Totals openTotals(Cell cell) {
        Totals totals = totalsByCell[cell.index];
        if (totals == null) {
            totals = new Totals(valuation, cell.sumsQuantity);
            totalsByCell[cell.index] = totals;
        }
        return totals;
    }
}
