package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountRows;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Field;
import io.ruthven.protocol.cut.InvalidSelectionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the cells to which a row belongs. A cell is the intersection of a set of accounts and a set of instruments. */
final class LimitIndex {
    /** The accounts that have one value of one field, or all accounts. */
    static final class AccountSet {
        @Nullable
        Cell wholeCell;

        @Nullable
        Map<InstrumentSet, Cell> cellsByInstruments;

        private boolean hasMember;
    }

    /** The instruments that have one value of one field. */
    static final class InstrumentSet {
        private boolean hasMember;
    }

    final List<Cell> cells = new ArrayList<>();
    final List<LimitCheck> checks = new ArrayList<>();
    final Cell firmCell;

    private final Book book;
    private final LimitsFile file;
    private final AccountSet firm = new AccountSet();
    private final Map<Field, Map<String, AccountSet>> accountSets = new LinkedHashMap<>();
    private final Map<Field, Map<String, InstrumentSet>> instrumentSets = new LinkedHashMap<>();
    private final List<AccountSet[]> setsByAccount;
    private InstrumentSet[][] setsByInstrument = {};

    /** Throws a {@link CsvException} for a limit that cannot apply to {@code book}. */
    LimitIndex(Book book, LimitsFile file, String currency) {
        this.book = book;
        this.file = file;
        firmCell = openCell(firm, null);
        file.limits().forEach(limit -> addLimit(limit, currency));
        setsByAccount = new ArrayList<>(
                book.getAccounts().parallelStream().map(this::findSets).toList());
        indexInstruments();
    }

    AccountSet[] getAccountSets(int accountIndex) {
        return setsByAccount.get(accountIndex);
    }

    InstrumentSet[] getInstrumentSets(int instrumentIndex) {
        return setsByInstrument[instrumentIndex];
    }

    /** Follows the definition or a change of an account. */
    void indexAccount(int accountIndex) {
        AccountSet[] sets = findSets(book.getAccounts().get(accountIndex));
        if (accountIndex == setsByAccount.size()) {
            setsByAccount.add(sets);
        } else {
            setsByAccount.set(accountIndex, sets);
        }
    }

    /** Instruments with the same sets share one array, which then stays in the cache during a scan. */
    void indexInstruments() {
        Map<List<InstrumentSet>, InstrumentSet[]> arrays = new HashMap<>();
        setsByInstrument = new InstrumentSet[book.getInstruments().size()][];
        Arrays.setAll(setsByInstrument, index -> {
            List<InstrumentSet> sets = new ArrayList<>();
            instrumentSets.forEach((field, setsByValue) -> {
                InstrumentSet set = setsByValue.get(
                        Field.foldCase(field.getValue(book.getInstruments().get(index))));
                if (set != null) {
                    set.hasMember = true;
                    sets.add(set);
                }
            });
            return arrays.computeIfAbsent(sets, key -> key.toArray(InstrumentSet[]::new));
        });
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

    private AccountSet[] findSets(AccountRows account) {
        List<AccountSet> sets = new ArrayList<>(accountSets.size() + 1);
        sets.add(firm);
        accountSets.forEach((field, setsByValue) -> {
            AccountSet set = setsByValue.get(Field.foldCase(field.getValue(account)));
            if (set != null) {
                // Several threads run this, so reading first avoids invalidating their cache lines.
                if (!set.hasMember) {
                    set.hasMember = true;
                }
                sets.add(set);
            }
        });
        return sets.toArray(AccountSet[]::new);
    }
}
