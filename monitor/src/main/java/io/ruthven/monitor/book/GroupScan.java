package io.ruthven.monitor.book;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.InvalidSelectionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sums the selected rows of a book by the values of some fields. Values that differ only in letter case are one. */
public final class GroupScan {
    private static final int MAX_GROUP_COUNT = 1_000_000;
    private static final int EXCLUDED = -1;

    /**
     * The fields to group by, and the rows to include.
     *
     * @param conditions by field name, the values of which a row must have one
     */
    public record Request(List<String> fieldNames, Map<String, Set<String>> conditions) {}

    /** One combination of values. It no longer refers to the book, so any thread may compute its figures. */
    public record Group(Map<String, String> key, Totals totals, AccountBaselines.@Nullable Sum baseline) {
        public Figures computeFigures() {
            return totals.computeFigures(baseline == null ? null : baseline.findTotal());
        }
    }

    /** {@code groups} are those that have a row. */
    public record Result(Group total, List<Group> groups) {}

    private record Condition(Field field, Set<String> foldedValues) {}

    /** The accounts that have the same values. The one with the lowest ID supplies the spelling. */
    private final class AccountClass {
        final Map<Integer, Totals> totalsByInstrumentClass = new HashMap<>(2);
        final AccountBaselines.Sum baseline = baselines.startSum();
        AccountRows first;

        AccountClass(AccountRows first) {
            this.first = first;
        }

        Totals openTotals(int instrumentClass) {
            Totals totals = totalsByInstrumentClass.get(instrumentClass);
            if (totals == null) {
                totals = new Totals(valuation, false);
                totalsByInstrumentClass.put(instrumentClass, totals);
            }
            return totals;
        }

        void observeAccount(AccountRows account) {
            first = account.account.id() < first.account.id() ? account : first;
        }

        AccountClass addClass(AccountClass other) {
            other.totalsByInstrumentClass.forEach(
                    (index, totals) -> openTotals(index).addTotals(totals));
            baseline.addSum(other.baseline);
            observeAccount(other.first);
            return this;
        }
    }

    private final Book book;
    private final Valuation valuation;
    private final AccountBaselines baselines;
    private final List<Field> fields;
    private final List<Field> accountFields;
    private final List<Condition> conditions = new ArrayList<>();
    private final boolean hasWholeAccounts;

    /** By instrument, the index of the first that has the same values, or {@link #EXCLUDED}. */
    private final int[] instrumentClasses;

    private GroupScan(Book book, Valuation valuation, AccountBaselines baselines, Request request) {
        this.book = book;
        this.valuation = valuation;
        this.baselines = baselines;
        fields = request.fieldNames().stream().map(book::getField).distinct().toList();
        accountFields = fields.stream().filter(Field::isOfAccounts).toList();
        request.conditions()
                .forEach((name, values) -> conditions.add(new Condition(
                        book.getField(name),
                        values.stream().map(Field::foldCase).collect(Collectors.toSet()))));
        hasWholeAccounts = accountFields.size() == fields.size() && !omitsInstruments();
        instrumentClasses = hasWholeAccounts ? new int[0] : classifyInstruments();
    }

    /** Throws {@link InvalidSelectionException} for an unknown field, or too many groups. */
    public static Result scanBook(Book book, Valuation valuation, AccountBaselines baselines, Request request) {
        GroupScan scan = new GroupScan(book, valuation, baselines, request);
        Map<List<String>, AccountClass> classes = new HashMap<>();
        for (Worker worker : AccountScan.scanBook(book, valuation, new int[0], () -> scan.new Worker())) {
            scan.checkGroupCount(worker.groupCount);
            worker.classes.forEach((key, added) -> classes.merge(key, added, AccountClass::addClass));
        }
        return scan.collectGroups(classes.values());
    }

    private Result collectGroups(Collection<AccountClass> classes) {
        AccountBaselines.Sum baseline = baselines.startSum();
        Totals total = new Totals(valuation, false);
        List<Group> groups = new ArrayList<>();
        for (AccountClass accounts : classes) {
            baseline.addSum(accounts.baseline);
            accounts.totalsByInstrumentClass.forEach((instrument, totals) -> {
                total.addTotals(totals);
                if (!fields.isEmpty()) {
                    groups.add(new Group(
                            createKey(accounts.first, instrument),
                            totals,
                            hasWholeAccounts ? accounts.baseline : null));
                }
            });
            checkGroupCount(groups.size());
        }
        return new Result(new Group(Map.of(), total, omitsInstruments() ? null : baseline), groups);
    }

    private void checkGroupCount(int groupCount) {
        if (groupCount > MAX_GROUP_COUNT) {
            throw new InvalidSelectionException(
                    "the grouping exceeds the limit of " + MAX_GROUP_COUNT + " groups; add a condition");
        }
    }

    private boolean omitsInstruments() {
        return conditions.stream().anyMatch(condition -> !condition.field().isOfAccounts());
    }

    private Map<String, String> createKey(AccountRows account, int instrument) {
        Map<String, String> key = new LinkedHashMap<>(2 * fields.size());
        for (Field field : fields) {
            key.put(
                    field.name(),
                    field.isOfAccounts()
                            ? field.getValue(account)
                            : field.getValue(book.getInstruments().get(instrument)));
        }
        return key;
    }

    private int[] classifyInstruments() {
        Map<List<String>, Integer> firstIndexes = new HashMap<>();
        int[] classes = new int[book.getInstruments().size()];
        Arrays.setAll(classes, index -> {
            InstrumentEntry entry = book.getInstruments().get(index);
            if (!matchesConditions(AttributeOwner.INSTRUMENT, field -> field.getValue(entry))) {
                return EXCLUDED;
            }
            return firstIndexes.computeIfAbsent(
                    foldValues(AttributeOwner.INSTRUMENT, field -> field.getValue(entry)), key -> index);
        });
        return classes;
    }

    private boolean matchesConditions(AttributeOwner owner, Function<Field, String> valueGetter) {
        for (Condition condition : conditions) {
            if (condition.field().owner() == owner
                    && !condition.foldedValues().contains(Field.foldCase(valueGetter.apply(condition.field())))) {
                return false;
            }
        }
        return true;
    }

    private List<String> foldValues(AttributeOwner owner, Function<Field, String> valueGetter) {
        List<String> values = new ArrayList<>(fields.size());
        for (Field field : fields) {
            if (field.owner() == owner) {
                values.add(Field.foldCase(valueGetter.apply(field)));
            }
        }
        return values;
    }

    private final class Worker implements AccountScan.Worker {
        final Map<List<String>, AccountClass> classes = new HashMap<>();
        int groupCount;

        @Override
        public long prefetchAccount(int accountIndex) {
            AccountRows account = book.getAccounts().get(accountIndex);
            return account.account.id() + (long) account.attributes.entries().size();
        }

        @Override
        public long prefetchInstrument(int instrumentIndex) {
            return hasWholeAccounts ? 0 : instrumentClasses[instrumentIndex];
        }

        @Override
        public boolean selectsAccount(int accountIndex) {
            AccountRows account = book.getAccounts().get(accountIndex);
            return groupCount <= MAX_GROUP_COUNT
                    && matchesConditions(AttributeOwner.ACCOUNT, field -> field.getValue(account));
        }

        @Override
        public void visitAccount(int accountIndex, AccountRows account) {
            AccountClass accounts = classes.computeIfAbsent(
                    foldValues(AttributeOwner.ACCOUNT, field -> field.getValue(account)),
                    key -> new AccountClass(account));
            accounts.observeAccount(account);
            accounts.baseline.addAccount(accountIndex, 1);
            groupCount -= accounts.totalsByInstrumentClass.size();
            Totals whole = hasWholeAccounts && account.getRowCount() > 0 ? accounts.openTotals(0) : null;
            for (int row = 0; row < account.getRowCount(); row++) {
                if (whole != null) {
                    whole.addRow(account, row);
                } else if (instrumentClasses[account.getInstrument(row)] != EXCLUDED) {
                    accounts.openTotals(instrumentClasses[account.getInstrument(row)])
                            .addRow(account, row);
                }
            }
            groupCount += accounts.totalsByInstrumentClass.size();
        }
    }
}
