package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.LimitIndex.AccountSet;
import io.ruthven.monitor.limit.LimitIndex.InstrumentSet;
import io.ruthven.rows.collection.Prefetch;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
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
    private int revaluationCount;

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
        List<CellSummer> workers = CellSummer.sumCells(book, index, valuation, revaluationCount++);
        // Visiting a cell takes several cache misses, so the parallel pass also finds the few whose statuses change.
        index.cells.parallelStream()
                .filter(cell -> {
                    cell.setTotals(CellSummer.mergeTotals(cell, workers));
                    return hasNewStatus(cell);
                })
                .toList()
                .forEach(this::markChanged);
        isValued = true;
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
        AccountRows account = book.getAccounts().get(accountIndex);
        for (int field = LimitIndex.FIRM_FIELD; field < index.getFieldCount(); field++) {
            AccountSet accounts = index.findAccountSet(accountIndex, field);
            if (accounts != null && accounts.holdings != null) {
                accounts.holdings.addRow(account, row, isAdded ? 1 : -1);
            }
            if (accounts != null && accounts.sparseHoldings != null) {
                accounts.sparseHoldings.addRow(book, account, row, isAdded ? 1 : -1);
            }
            if (accounts != null && isValued) {
                adjustCells(accounts, account, row, isAdded);
            }
        }
    }

    /** Continues {@link Book#prefetchChanges} with the holdings and cells of the first {@code count} changes. */
    public void prefetchCells(int[] accountIndexes, int[] instrumentIndexes, int count) {
        double sum = 0;
        for (int slot = 0; slot < count; slot++) {
            for (int field = LimitIndex.FIRM_FIELD;
                    accountIndexes[slot] >= 0 && instrumentIndexes[slot] >= 0 && field < index.getFieldCount();
                    field++) {
                AccountSet accounts = index.findAccountSet(accountIndexes[slot], field);
                sum += accounts == null || accounts.holdings == null
                        ? 0
                        : accounts.holdings.prefetchInstrument(instrumentIndexes[slot]);
            }
        }
        for (int depth = 0; isValued && depth < Cell.PREFETCH_DEPTH; depth++) {
            for (int slot = 0; slot < count; slot++) {
                for (int field = 0; accountIndexes[slot] >= 0 && field < index.getFieldCount(); field++) {
                    AccountSet accounts = index.findAccountSet(accountIndexes[slot], field);
                    sum += accounts == null || accounts.wholeCell == null ? 0 : accounts.wholeCell.prefetchSums(depth);
                    sum += accounts == null || accounts.sparseHoldings == null
                            ? 0
                            : accounts.sparseHoldings.prefetchEnd(depth);
                }
            }
        }
        Prefetch.keepLoads((long) sum);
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
        for (int field = LimitIndex.FIRM_FIELD; field < index.getFieldCount(); field++) {
            AccountSet accounts = index.findAccountSet(accountIndex, field);
            if (accounts != null && accounts.wholeCell != null) {
                accounts.wholeCell.baseline.addAccount(accountIndex, sign);
                markChanged(accounts.wholeCell);
            }
        }
    }

    private void adjustCells(AccountSet accounts, AccountRows account, int row, boolean isAdded) {
        adjustCell(accounts.wholeCell, account, row, isAdded);
        if (accounts.cellsByInstruments != null) {
            for (InstrumentSet instruments : index.getInstrumentSets(account.getInstrument(row))) {
                adjustCell(accounts.cellsByInstruments.get(instruments), account, row, isAdded);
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
}
