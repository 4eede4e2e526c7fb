package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.book.Totals;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.LimitIndex.AccountSet;
import io.ruthven.monitor.limit.LimitIndex.InstrumentSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the sums and statuses of the limits on a book. A row's change adjusts its cells; new prices recompute all cells. */
public final class LimitTracker implements Book.RowObserver {
    /** Receives each change of a status. */
    public interface Listener {
        void onStatusChange(LimitReading reading, LimitStatus previousStatus);
    }

    private final Book book;
    private final LimitIndex index;
    private final Listener listener;
    private final List<Cell> changedCells = new ArrayList<>();
    private final Map<LimitStatus, Integer> countsByStatus = new EnumMap<>(LimitStatus.class);

    /** The limits of the previous file that this one lacks, until they are reported. */
    private final List<LimitCheck> removedChecks = new ArrayList<>();

    private AccountBaselines baselines = AccountBaselines.UNKNOWN;
    private boolean isBaselinePending;

    /** Whether the cells have the sums of the book. */
    private boolean isValued;

    /** Throws a {@link CsvException} that names the line and field of a limit that cannot apply. */
    public LimitTracker(Book book, LimitsFile file, String currency, boolean allowsUnknownKeys, Listener listener) {
        this.book = book;
        this.listener = listener;
        index = new LimitIndex(book, file, currency);
        if (!allowsUnknownKeys) {
            index.requireKnownKeys();
        }
        countsByStatus.put(LimitStatus.OK, index.checks.size());
    }

    /** Returns the status of each limit that is not {@link LimitStatus#OK}, without a value. It does not refer to the book. */
    public List<LimitReading> saveStatuses() {
        return Stream.concat(index.checks.stream(), removedChecks.stream())
                .filter(check -> check.status != LimitStatus.OK)
                .map(check -> new LimitReading(check.limit, check.status, null, check.sincePosition))
                .toList();
    }

    /** Continues from {@link #saveStatuses} of another tracker, so that an unchanged status is not reported again. */
    public void restoreStatuses(List<LimitReading> readings) {
        Map<List<Object>, LimitCheck> checksByIdentity = new HashMap<>();
        if (!readings.isEmpty()) {
            index.checks.forEach(check -> checksByIdentity.put(check.limit.getIdentity(), check));
        }
        for (LimitReading reading : readings) {
            LimitCheck check = checksByIdentity.get(reading.limit().getIdentity());
            if (check == null) {
                LimitCheck removed = new LimitCheck(reading.limit(), index.firmCell);
                removed.status = reading.status();
                removedChecks.add(removed);
            } else {
                setStatus(check, reading.status(), reading.sincePosition());
            }
        }
    }

    public boolean isValued() {
        return isValued;
    }

    /** Stops adjusting the cells until {@link #revalueCells}. */
    public void discardSums() {
        isValued = false;
    }

    /** Follows a change of instruments. Requires {@link #discardSums}. */
    public void indexInstruments() {
        index.indexInstruments();
    }

    public void revalueCells(Valuation valuation) {
        List<Worker> workers = book.scanAccounts(() -> new Worker(valuation));
        // Visiting a cell takes several cache misses, so the parallel pass also finds the few whose statuses change.
        index.cells.parallelStream()
                .filter(cell -> {
                    cell.setTotals(mergeTotals(cell, workers, valuation));
                    return hasNewStatus(cell);
                })
                .toList()
                .forEach(this::markChanged);
        isValued = true;
    }

    private static Totals mergeTotals(Cell cell, List<Worker> workers, Valuation valuation) {
        Totals merged = null;
        for (Worker worker : workers) {
            Totals part = worker.totalsByCell[cell.index];
            if (merged == null) {
                merged = part;
            } else if (part != null) {
                merged.addTotals(part);
            }
        }
        return merged == null ? new Totals(valuation, cell.sumsQuantity) : merged;
    }

    private boolean hasNewStatus(Cell cell) {
        for (LimitCheck check : cell.checks) {
            if (computeStatus(check) != check.status) {
                return true;
            }
        }
        return false;
    }

    private LimitStatus computeStatus(LimitCheck check) {
        return isBaselinePending && check.limit.measure() == Measure.DAILY_LOSS ? check.status : check.computeStatus();
    }

    /** While {@code isPending}, a limit on the day's loss keeps its status. */
    public void setBaselines(AccountBaselines newBaselines, boolean isPending) {
        baselines = newBaselines;
        isBaselinePending = isPending;
        for (Cell cell : index.cells) {
            cell.baseline = newBaselines.startSum();
            markChanged(cell);
        }
        for (int account = 0;
                newBaselines.isKnown() && account < book.getAccounts().size();
                account++) {
            addBaseline(account, 1);
        }
    }

    public AccountBaselines getBaselines() {
        return baselines;
    }

    /** Takes an account out of its cells, before its fields change. */
    public void detachAccount(int accountIndex) {
        addAccount(accountIndex, false);
    }

    /** Adds a new or changed account to its cells. */
    public void attachAccount(int accountIndex) {
        index.indexAccount(accountIndex);
        addAccount(accountIndex, true);
    }

    @Override
    public void onRow(int accountIndex, int row, boolean isAdded) {
        if (!isValued) {
            return;
        }
        AccountRows account = book.getAccounts().get(accountIndex);
        for (AccountSet accounts : index.getAccountSets(accountIndex)) {
            adjustCell(accounts.wholeCell, account, row, isAdded);
            if (accounts.cellsByInstruments != null) {
                for (InstrumentSet instruments : index.getInstrumentSets(account.getInstrument(row))) {
                    adjustCell(accounts.cellsByInstruments.get(instruments), account, row, isAdded);
                }
            }
        }
    }

    /** Reports the limits whose status at {@code position} is new. Requires {@link #isValued}, and a complete position. */
    public void checkLimits(long position) {
        for (Cell cell : changedCells) {
            cell.isChanged = false;
            for (LimitCheck check : cell.checks) {
                LimitStatus previous = check.status;
                LimitStatus status = computeStatus(check);
                if (status != previous) {
                    setStatus(check, status, position);
                    listener.onStatusChange(check.takeReading(), previous);
                }
            }
        }
        changedCells.clear();
        if (!removedChecks.isEmpty()) {
            removedChecks.forEach(check -> listener.onStatusChange(
                    new LimitReading(check.limit, LimitStatus.REMOVED, null, position), check.status));
            removedChecks.clear();
        }
    }

    public Figures computeFirmFigures() {
        return index.firmCell.getTotals().computeFigures(index.firmCell.baseline.findTotal());
    }

    public int countLimits(LimitStatus status) {
        return countsByStatus.getOrDefault(status, 0);
    }

    /** Returns the most urgent {@code maxCount} of the limits that {@code filter} selects, the most urgent first. */
    public List<LimitReading> readLimits(BiPredicate<Limit, LimitStatus> filter, int maxCount) {
        // Each cell is visited by one thread, because it caches an estimate.
        Ranking ranking = index.cells.parallelStream()
                .collect(
                        () -> new Ranking(maxCount),
                        (part, cell) -> {
                            for (LimitCheck check : cell.checks) {
                                if (filter.test(check.limit, check.status)) {
                                    part.addCheck(check);
                                }
                            }
                        },
                        Ranking::addRanking);
        return ranking.listChecks().stream().map(LimitCheck::takeReading).toList();
    }

    private void setStatus(LimitCheck check, LimitStatus status, long position) {
        countsByStatus.merge(check.status, -1, Integer::sum);
        countsByStatus.merge(status, 1, Integer::sum);
        check.status = status;
        check.sincePosition = position;
    }

    private void addAccount(int accountIndex, boolean isAdded) {
        addBaseline(accountIndex, isAdded ? 1 : -1);
        for (int row = 0; row < book.getAccounts().get(accountIndex).getRowCount(); row++) {
            onRow(accountIndex, row, isAdded);
        }
    }

    private void addBaseline(int accountIndex, int sign) {
        for (AccountSet accounts : index.getAccountSets(accountIndex)) {
            if (accounts.wholeCell != null) {
                accounts.wholeCell.baseline.addAccount(accountIndex, sign);
                markChanged(accounts.wholeCell);
            }
        }
    }

    private void adjustCell(@Nullable Cell cell, AccountRows account, int row, boolean isAdded) {
        if (cell != null) {
            if (isAdded) {
                cell.getTotals().addRow(account, row);
            } else {
                cell.getTotals().removeRow(account, row);
            }
            markChanged(cell);
        }
    }

    private void markChanged(Cell cell) {
        if (!cell.isChanged) {
            cell.isChanged = true;
            changedCells.add(cell);
        }
    }

    /** Sums some accounts into its own totals of each cell. */
    private final class Worker implements IntConsumer {
        final @Nullable Totals[] totalsByCell = new Totals[index.cells.size()];
        private final Valuation valuation;
        private final Totals accountTotals;

        Worker(Valuation valuation) {
            this.valuation = valuation;
            accountTotals = new Totals(valuation, false);
        }

        @Override
        public void accept(int accountIndex) {
            AccountRows account = book.getAccounts().get(accountIndex);
            accountTotals.setAccount(account);
            for (AccountSet accounts : index.getAccountSets(accountIndex)) {
                if (accounts.wholeCell != null) {
                    openTotals(accounts.wholeCell).addTotals(accountTotals);
                }
                if (accounts.cellsByInstruments != null) {
                    addRows(account, accounts.cellsByInstruments);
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
}
