package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.AccountScan;
import io.ruthven.monitor.book.Totals;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.LimitIndex.AccountSet;
import io.ruthven.monitor.limit.LimitIndex.InstrumentSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums one thread's accounts into its own totals of each cell. */
final class CellSummer implements AccountScan.Worker {
    private final LimitIndex index;
    private final Valuation valuation;
    private final @Nullable Totals[] totalsByCell;

    /** Every row belongs to the firm, so its cells get the rows of a class of instruments together. */
    private final @Nullable Totals[] firmTotalsByClass;

    private final Totals accountTotals;

    CellSummer(LimitIndex index, Valuation valuation) {
        this.index = index;
        this.valuation = valuation;
        totalsByCell = new Totals[index.cells.size()];
        firmTotalsByClass = new Totals[index.getClassCount()];
        accountTotals = new Totals(valuation, false);
    }

    /** Requires that each of {@code workers}, of which there is at least one, has done {@link #finishScan}. */
    static Totals mergeTotals(Cell cell, List<CellSummer> workers) {
        Totals merged = null;
        for (CellSummer worker : workers) {
            Totals part = worker.totalsByCell[cell.index];
            if (merged == null) {
                merged = part;
            } else if (part != null) {
                merged.addTotals(part);
            }
        }
        return merged == null ? new Totals(workers.get(0).valuation, cell.sumsQuantity) : merged;
    }

    @Override
    public long prefetchAccount(int accountIndex) {
        return index.getFieldCount() == 0 || index.findAccountSet(accountIndex, 0) == null ? 0 : 1;
    }

    @Override
    public long prefetchInstrument(int instrumentIndex) {
        return firmTotalsByClass.length == 1 ? 0 : index.getInstrumentClass(instrumentIndex);
    }

    @Override
    public void visitAccount(int accountIndex, AccountRows account) {
        accountTotals.setAccount(account);
        openTotals(index.firmCell).addTotals(accountTotals);
        if (index.firm.cellsByInstruments != null) {
            addFirmRows(account);
        }
        for (int field = 0; field < index.getFieldCount(); field++) {
            AccountSet accounts = index.findAccountSet(accountIndex, field);
            if (accounts != null && accounts.wholeCell != null) {
                openTotals(accounts.wholeCell).addTotals(accountTotals);
            }
            if (accounts != null && accounts.cellsByInstruments != null) {
                addRows(account, accounts.cellsByInstruments);
            }
        }
    }

    void finishScan() {
        for (int instrumentClass = 0; instrumentClass < firmTotalsByClass.length; instrumentClass++) {
            Totals totals = firmTotalsByClass[instrumentClass];
            if (totals != null) {
                listFirmCells(instrumentClass).forEach(cell -> openTotals(cell).addTotals(totals));
            }
        }
    }

    private List<Cell> listFirmCells(int instrumentClass) {
        return Stream.of(index.getInstrumentSets(instrumentClass))
                .map(Objects.requireNonNull(index.firm.cellsByInstruments)::get)
                .filter(Objects::nonNull)
                .toList();
    }

    private void addFirmRows(AccountRows account) {
        for (int row = 0; row < account.getRowCount(); row++) {
            openClassTotals(index.getInstrumentClass(account.getInstrument(row)))
                    .addRow(account, row);
        }
    }

    private void addRows(AccountRows account, Map<InstrumentSet, Cell> cells) {
        for (int row = 0; row < account.getRowCount(); row++) {
            for (InstrumentSet instruments :
                    index.getInstrumentSets(index.getInstrumentClass(account.getInstrument(row)))) {
                Cell cell = cells.get(instruments);
                if (cell != null) {
                    openTotals(cell).addRow(account, row);
                }
            }
        }
    }

    private Totals openClassTotals(int instrumentClass) {
        Totals totals = firmTotalsByClass[instrumentClass];
        if (totals == null) {
            totals = new Totals(
                    valuation, listFirmCells(instrumentClass).stream().anyMatch(cell -> cell.sumsQuantity));
            firmTotalsByClass[instrumentClass] = totals;
        }
        return totals;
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
