package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Field;
import io.ruthven.monitor.book.Holdings;
import io.ruthven.monitor.book.SparseHoldings;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.InvalidSelectionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the cells to which a row belongs. A cell is the intersection of a set of accounts and a set of instruments. */
final class LimitIndex {
    /** The accounts that have one value of one field, or all accounts. */
    static final class AccountSet {
        @Nullable
        Cell wholeCell;

        @Nullable
        Map<InstrumentSet, Cell> cellsByInstruments;

        /** Only for the firm, and for a set that had many rows when the limits were loaded. */
        @Nullable
        Holdings holdings;

        /** For a set that then had too few rows for that, but several accounts. */
        @Nullable
        SparseHoldings sparseHoldings;

        /** Whether the current revaluation has summed {@link #sparseHoldings}. */
        boolean isSparseValued;

        private int number;
        private int accountCount;
        private long rowCount;
        private boolean hasMember;

        boolean hasHoldings() {
            return holdings != null && holdings.isUsable();
        }

        boolean needsScan() {
            return !hasHoldings() && !isSparseValued;
        }
    }

    /** The instruments that have one value of one field. */
    static final class InstrumentSet {
        private boolean hasMember;
    }

    /** With more sets of one field, each thread of a scan would keep more sums than fit its cache. */
    private static final int MAX_UNORDERED_SET_COUNT = 1024;

    /** With this many rows per instrument, holdings are faster than a scan, and take at most 12 bytes per row. */
    private static final int MIN_ROWS_PER_HOLDING = 4;

    /** The rows of fewer accounts are nearly as contiguous without {@link SparseHoldings}. */
    private static final int MIN_SPARSE_ACCOUNT_COUNT = 3;

    /** The index of the field in which every account has the set of the firm. */
    static final int FIRM_FIELD = -1;

    final List<AccountSet> largeSets = new ArrayList<>();
    final List<AccountSet> sparseSets = new ArrayList<>();
    private final AccountSet firm = new AccountSet();
    final List<Cell> cells = new ArrayList<>();
    final List<LimitCheck> checks = new ArrayList<>();
    final Cell firmCell;

    private final Book book;
    private final LimitsFile file;
    private final Map<Field, Map<String, AccountSet>> accountSets = new LinkedHashMap<>();
    private final Map<Field, Map<String, InstrumentSet>> instrumentSets = new LinkedHashMap<>();

    /** For each account, its set or null in each field of {@link #accountSets}. */
    private @Nullable AccountSet[] setsByAccount;

    private final int fieldCount;

    private InstrumentSet[][] setsByInstrument = {};

    /** Accounts that change later keep their offset, which costs only speed. */
    final int[] scanOrder;

    /** Throws a {@link CsvException} for a limit that cannot apply to {@code book}. */
    LimitIndex(Book book, LimitsFile file, String currency) {
        this.book = book;
        this.file = file;
        firmCell = openCell(firm, null);
        file.limits().forEach(limit -> addLimit(limit, currency));
        fieldCount = accountSets.size();
        setsByAccount = new AccountSet[fieldCount * book.getAccounts().size()];
        IntStream.range(0, book.getAccounts().size()).parallel().forEach(this::indexAccount);
        indexInstruments();
        scanOrder = orderAccounts();
        createHoldings();
    }

    /** Returns the number of fields that limits select accounts by. */
    int getFieldCount() {
        return fieldCount;
    }

    @Nullable
    AccountSet findAccountSet(int accountIndex, int fieldIndex) {
        return fieldIndex == FIRM_FIELD ? firm : setsByAccount[accountIndex * fieldCount + fieldIndex];
    }

    /** Includes the firm. */
    int countAccountSets() {
        return 1 + accountSets.values().stream().mapToInt(Map::size).sum();
    }

    InstrumentSet[] getInstrumentSets(int instrumentIndex) {
        return setsByInstrument[instrumentIndex];
    }

    /** Follows the definition or a change of an account. */
    void indexAccount(int accountIndex) {
        int offset = accountIndex * fieldCount;
        if (offset + fieldCount > setsByAccount.length) {
            setsByAccount = Arrays.copyOf(setsByAccount, offset + offset / 8 + fieldCount);
        }
        AccountRows account = book.getAccounts().get(accountIndex);
        for (Map.Entry<Field, Map<String, AccountSet>> field : accountSets.entrySet()) {
            AccountSet set = field.getValue().get(Field.foldCase(field.getKey().getValue(account)));
            // Several threads run this, so reading first avoids invalidating their cache lines.
            if (set != null && !set.hasMember) {
                set.hasMember = true;
            }
            setsByAccount[offset++] = set;
        }
    }

    /** Instruments with the same sets share one array, which then stays in the cache. */
    void indexInstruments() {
        Map<List<InstrumentSet>, InstrumentSet[]> arrays = new HashMap<>();
        setsByInstrument = book.getInstruments().stream()
                .map(entry ->
                        arrays.computeIfAbsent(findInstrumentSets(entry), sets -> sets.toArray(InstrumentSet[]::new)))
                .toArray(InstrumentSet[][]::new);
    }

    /** Refuses a key or a symbol that nothing has, because a misspelt limit would never be breached. */
    void requireKnownKeys() {
        String advice = "; pass --allow-unknown-keys if it will be defined later";
        for (Limit limit : file.limits()) {
            Field field = limit.scope().equals(Limit.FIRM) ? null : book.getField(limit.scope());
            if (field != null
                    && !(field.isOfAccounts()
                            ? openAccountSet(field, limit.key()).hasMember
                            : openInstrumentSet(field, limit.key()).hasMember)) {
                throw file.createError(
                        limit,
                        "key",
                        limit.key(),
                        "no " + (field.isOfAccounts() ? "account" : "instrument") + " has this " + field.name()
                                + advice);
            }
            if (!limit.symbol().isEmpty() && !openInstrumentSet(Field.SYMBOL, limit.symbol()).hasMember) {
                throw file.createError(limit, "symbol", limit.symbol(), "no instrument has this symbol" + advice);
            }
        }
    }

    private void addLimit(Limit limit, String currency) {
        Field field;
        try {
            field = limit.scope().equals(Limit.FIRM) ? null : book.getField(limit.scope());
        } catch (InvalidSelectionException e) {
            throw file.createError(limit, "scope", limit.scope(), e.getMessage() + ", account or firm");
        }
        Field instrumentField = limit.symbol().isEmpty() ? null : Field.SYMBOL;
        String instrumentKey = limit.symbol();
        if (field != null && !field.isOfAccounts()) {
            if (instrumentField != null) {
                throw file.createError(
                        limit, "symbol", limit.symbol(), "scope " + field.name() + " already selects instruments");
            }
            instrumentField = field;
            instrumentKey = limit.key();
        }
        checkMeasure(limit, instrumentField, currency);
        Cell cell = openCell(
                field != null && field.isOfAccounts() ? openAccountSet(field, limit.key()) : firm,
                instrumentField == null ? null : openInstrumentSet(instrumentField, instrumentKey));
        cell.sumsQuantity |= limit.measure() == Measure.QUANTITY;
        LimitCheck check = new LimitCheck(limit, cell);
        cell.checks.add(check);
        checks.add(check);
    }

    private void checkMeasure(Limit limit, @Nullable Field instrumentField, String currency) {
        if (limit.measure() == Measure.QUANTITY && instrumentField == null) {
            throw file.createError(
                    limit,
                    "measure",
                    limit.measure(),
                    "a quantity needs a symbol, or a scope that selects instruments");
        }
        if (limit.measure() == Measure.DAILY_LOSS && instrumentField != null) {
            throw file.createError(
                    limit,
                    "measure",
                    limit.measure(),
                    "the day's profit is by account, so it cannot be limited by " + instrumentField.name());
        }
        if (limit.measure() != Measure.QUANTITY
                && !limit.currency().isEmpty()
                && !limit.currency().equals(currency)) {
            throw file.createError(limit, "currency", limit.currency(), "the monitor's --currency is " + currency);
        }
    }

    private AccountSet openAccountSet(Field field, String value) {
        return accountSets
                .computeIfAbsent(field, key -> new HashMap<>())
                .computeIfAbsent(Field.foldCase(value), key -> new AccountSet());
    }

    private InstrumentSet openInstrumentSet(Field field, String value) {
        return instrumentSets
                .computeIfAbsent(field, key -> new HashMap<>())
                .computeIfAbsent(Field.foldCase(value), key -> new InstrumentSet());
    }

    private Cell openCell(AccountSet accounts, @Nullable InstrumentSet instruments) {
        if (instruments == null) {
            accounts.wholeCell = accounts.wholeCell == null ? createCell() : accounts.wholeCell;
            return accounts.wholeCell;
        }
        accounts.cellsByInstruments =
                accounts.cellsByInstruments == null ? new HashMap<>() : accounts.cellsByInstruments;
        return accounts.cellsByInstruments.computeIfAbsent(instruments, key -> createCell());
    }

    private Cell createCell() {
        Cell cell = new Cell(cells.size());
        cells.add(cell);
        return cell;
    }

    private List<InstrumentSet> findInstrumentSets(InstrumentEntry entry) {
        List<InstrumentSet> sets = new ArrayList<>();
        instrumentSets.forEach((field, setsByValue) -> {
            InstrumentSet set = setsByValue.get(Field.foldCase(field.getValue(entry)));
            if (set != null) {
                set.hasMember = true;
                sets.add(set);
            }
        });
        return sets;
    }

    private void createHoldings() {
        for (int accountIndex = 0; accountIndex < book.getAccounts().size(); accountIndex++) {
            for (int field = 0; field < fieldCount; field++) {
                AccountSet set = findAccountSet(accountIndex, field);
                if (set != null) {
                    set.accountCount++;
                    set.rowCount += book.getAccounts().get(accountIndex).getRowCount();
                }
            }
        }
        int instrumentCount = book.getInstruments().size();
        largeSets.add(firm);
        accountSets.values().stream()
                .flatMap(sets -> sets.values().stream())
                .filter(set -> set.rowCount > (long) MIN_ROWS_PER_HOLDING * instrumentCount)
                .forEach(largeSets::add);
        largeSets.forEach(set -> set.holdings = new Holdings(instrumentCount));
        accountSets.values().stream()
                .flatMap(sets -> sets.values().stream())
                .filter(set -> set.holdings == null && set.accountCount >= MIN_SPARSE_ACCOUNT_COUNT)
                .forEach(sparseSets::add);
        sparseSets.parallelStream()
                .forEach(set -> set.sparseHoldings = new SparseHoldings(Math.toIntExact(set.rowCount)));
        IntStream.range(0, book.getAccounts().size()).parallel().forEach(accountIndex -> {
            AccountRows account = book.getAccounts().get(accountIndex);
            for (int field = FIRM_FIELD; field < fieldCount; field++) {
                AccountSet set = findAccountSet(accountIndex, field);
                Holdings holdings = set == null ? null : set.holdings;
                for (int row = 0; holdings != null && row < account.getRowCount(); row++) {
                    holdings.addRow(account, row, 1);
                }
                if (set != null && set.sparseHoldings != null) {
                    addAccountRows(set.sparseHoldings, account);
                }
            }
        });
        largeSets.forEach(set -> Objects.requireNonNull(set.holdings).finishLoading());
    }

    private void addAccountRows(SparseHoldings holdings, AccountRows account) {
        synchronized (holdings) {
            for (int row = 0; row < account.getRowCount(); row++) {
                holdings.addRow(book, account, row, 1);
            }
        }
    }

    /** Sorts the accounts by the field that has the most sets, among those whose sets have several accounts. */
    private int[] orderAccounts() {
        int accountCount = book.getAccounts().size();
        List<Map<String, AccountSet>> fields = List.copyOf(accountSets.values());
        OptionalInt found = IntStream.range(0, fieldCount)
                .filter(index -> fields.get(index).size() > MAX_UNORDERED_SET_COUNT
                        && fields.get(index).size() < accountCount / 2)
                .reduce((first, second) ->
                        fields.get(first).size() < fields.get(second).size() ? second : first);
        if (found.isEmpty()) {
            return new int[0];
        }
        int setCount = 0;
        for (AccountSet set : fields.get(found.getAsInt()).values()) {
            set.number = ++setCount;
        }
        long[] keys = IntStream.range(0, accountCount)
                .parallel()
                .mapToLong(account -> {
                    AccountSet set = findAccountSet(account, found.getAsInt());
                    return (long) (set == null ? 0 : set.number) << Integer.SIZE | account;
                })
                .toArray();
        Arrays.parallelSort(keys);
        return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    }
}
