package io.ruthven.monitor.book;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All accounts, instruments and rows at one log position. Accounts and instruments have dense indexes that never change. */
public final class Book {
    /** Equal desks and attributes share one object, up to this many distinct ones. */
    private static final int MAX_SHARED_COUNT = 100_000;

    private static final int PREFETCHED_ROW_COUNT = 16;

    private final KeyIndexer accountIndexer =
            new KeyIndexer(ThreadLocalRandom.current().nextLong());
    private final KeyIndexer instrumentIndexer =
            new KeyIndexer(ThreadLocalRandom.current().nextLong());
    private final List<AccountRows> accounts = new ArrayList<>();
    private final List<InstrumentEntry> instruments = new ArrayList<>();
    private final Map<String, Field> fieldsByName = new LinkedHashMap<>();
    private final Map<String, String> sharedDesks = new ConcurrentHashMap<>();
    private final Map<Attributes, Attributes> sharedAttributes = new ConcurrentHashMap<>();
    private final Map<List<Object>, Integer> cashClassesByUnit = new HashMap<>();

    /** The packed scales in the low 16 bits, and the cash class above them. */
    private long[] scalesByInstrument = {};

    private long rowCount;

    /** Is told of a row before and after it changes. */
    public interface RowObserver {
        void onRow(int accountIndex, int row, boolean isAdded);
    }

    /** Takes the reference data of a cut. Its slices follow with {@link #loadSlices}. */
    public Book(List<AttributeName> attributeNames, List<InstrumentEntry> instrumentEntries) {
        Field.BUILT_IN.forEach(field -> fieldsByName.put(field.name(), field));
        attributeNames.forEach(name -> defineAttribute(name.kind(), name.name()));
        for (InstrumentEntry entry : instrumentEntries) {
            putEntry(new InstrumentEntry(entry.instrument(), shareValue(sharedAttributes, entry.attributes())));
        }
    }

    public void loadSlices(CutContents cut) {
        for (List<AccountRows> slice : IntStream.rangeClosed(
                        cut.getSlices().first(), cut.getSlices().last())
                .parallel()
                .mapToObj(slice -> decodeSlice(cut, slice))
                .toList()) {
            slice.forEach(this::addAccount);
        }
    }

    public List<AccountRows> getAccounts() {
        return accounts;
    }

    public List<InstrumentEntry> getInstruments() {
        return instruments;
    }

    /** Returns a number that is equal for the instruments of one currency and one cash scale. */
    int getCashClass(int instrumentIndex) {
        return (int) (scalesByInstrument[instrumentIndex] >>> Character.SIZE);
    }

    public long getRowCount() {
        return rowCount;
    }

    public List<Field> listFields() {
        return List.copyOf(fieldsByName.values());
    }

    public @Nullable Field findField(String name) {
        return fieldsByName.get(Field.normalizeName(name));
    }

    /** Throws {@link InvalidSelectionException} for an unknown name. */
    public Field getField(String name) {
        Field field = findField(name);
        if (field == null) {
            throw new InvalidSelectionException("no attribute is named '" + name + "'; expected one of "
                    + String.join(", ", fieldsByName.keySet()));
        }
        return field;
    }

    /** Returns {@link KeyIndexer#NO_INDEX} for an undefined account. */
    public int findAccountIndex(int accountId) {
        return accountIndexer.findIndex(accountId);
    }

    /** Returns the currencies of the rows that have a balance or, without any, those of all instruments. */
    public Set<String> listCurrencies() {
        boolean[] hasBalance = new boolean[instruments.size()];
        accounts.parallelStream().forEach(account -> {
            for (int row = 0; row < account.getRowCount(); row++) {
                if (!hasBalance[account.getInstrument(row)]
                        && (account.getQuantity(row) | account.getCashHigh(row) | account.getCashLow(row)) != 0) {
                    hasBalance[account.getInstrument(row)] = true;
                }
            }
        });
        boolean isFlat = IntStream.range(0, hasBalance.length).noneMatch(index -> hasBalance[index]);
        return IntStream.range(0, hasBalance.length)
                .filter(index -> isFlat || hasBalance[index])
                .mapToObj(index -> instruments.get(index).instrument().currency())
                .collect(Collectors.toSet());
    }

    public void putInstrument(Instrument instrument) {
        int index = instrumentIndexer.findIndex(instrument.id());
        putEntry(new InstrumentEntry(
                instrument, index < 0 ? Attributes.NONE : instruments.get(index).attributes()));
    }

    /** Returns the account's index. */
    public int putAccount(Account account) {
        int index = findAccountIndex(account.id());
        if (index == KeyIndexer.NO_INDEX) {
            addAccount(new AccountRows(shareDesk(account), Attributes.NONE));
            return accounts.size() - 1;
        }
        accounts.get(index).account = shareDesk(account);
        return index;
    }

    public void setAttributes(SetAttributes command) {
        command.getNames().forEach(name -> defineAttribute(command.getOwner(), name));
        command.forEachChange((changes, id) -> {
            if (command.getOwner() == AttributeOwner.ACCOUNT) {
                AccountRows account = accounts.get(accountIndexer.findIndex(id));
                account.attributes = shareValue(sharedAttributes, account.attributes.withChanges(changes));
            } else {
                int index = instrumentIndexer.findIndex(id);
                InstrumentEntry entry = instruments.get(index);
                Attributes merged =
                        shareValue(sharedAttributes, entry.attributes().withChanges(changes));
                instruments.set(index, new InstrumentEntry(entry.instrument(), merged));
            }
        });
    }

    public void applyChange(RowChange change, RowObserver observer) {
        int accountIndex = accountIndexer.findIndex(change.accountId());
        int instrumentIndex = instrumentIndexer.findIndex(change.instrumentId());
        if (accountIndex == KeyIndexer.NO_INDEX || instrumentIndex == KeyIndexer.NO_INDEX) {
            throw new IllegalStateException(
                    "the change stream has " + change + " of an undefined account or instrument");
        }
        AccountRows account = accounts.get(accountIndex);
        int row = account.findRow(instrumentIndex);
        if (row >= 0) {
            observer.onRow(accountIndex, row, false);
        } else {
            row = ~row;
            account.insertRow(row, instrumentIndex);
            rowCount++;
        }
        if (change.removed()) {
            account.removeRow(row);
            rowCount--;
        } else {
            addChange(account, row, change, (char) scalesByInstrument[instrumentIndex]);
            observer.onRow(accountIndex, row, true);
        }
    }

    /**
     * Loads what {@link #applyChange} will read into the cache, one level at a time, so that the misses overlap.
     *
     * @param accountIndexes receives the index of each change's account, or a negative number
     * @param instrumentIndexes likewise
     */
    public void prefetchChanges(List<RowChange> changes, int[] accountIndexes, int[] instrumentIndexes) {
        long sum = 0;
        for (RowChange change : changes) {
            sum += accountIndexer.prefetchKey(change.accountId())
                    + instrumentIndexer.prefetchKey(change.instrumentId());
        }
        for (int slot = 0; slot < changes.size(); slot++) {
            accountIndexes[slot] = accountIndexer.findIndex(changes.get(slot).accountId());
            int instrumentIndex = instrumentIndexer.findIndex(changes.get(slot).instrumentId());
            instrumentIndexes[slot] = instrumentIndex;
            sum += instrumentIndex < 0 ? 0 : scalesByInstrument[instrumentIndex];
        }
        for (int slot = 0; slot < changes.size(); slot++) {
            sum += accountIndexes[slot] < 0
                    ? 0
                    : accounts.get(accountIndexes[slot]).getRowCount();
        }
        for (int slot = 0; slot < changes.size(); slot++) {
            sum += accountIndexes[slot] < 0
                    ? 0
                    : accounts.get(accountIndexes[slot]).prefetchRows(PREFETCHED_ROW_COUNT);
        }
        Prefetch.keepLoads(sum);
    }

    private static void addChange(AccountRows account, int row, RowChange change, int scales) {
        long quantity = change.quantity()
                .movePointRight(ChangeSink.getQuantityScale(scales))
                .longValue();
        BigDecimal cash = change.cash().movePointRight(ChangeSink.getCashScale(scales));
        long cashLow = cash.longValue();
        long cashHigh = cash.precision() <= Decimals.MAX_SCALE
                ? cashLow >> 63
                : cash.toBigIntegerExact().shiftRight(Long.SIZE).longValue();
        account.addAmounts(row, quantity, cashHigh, cashLow);
    }

    /** The cluster numbers the names of each kind in the order of their first use. */
    private void defineAttribute(AttributeOwner owner, String name) {
        long index = fieldsByName.values().stream()
                .filter(field -> field.owner() == owner && field.attributeIndex() >= 0)
                .count();
        fieldsByName.putIfAbsent(name, new Field(name, owner, (int) index));
    }

    private void putEntry(InstrumentEntry entry) {
        int index = instrumentIndexer.addKey(entry.instrument().id());
        if (index == instruments.size()) {
            instruments.add(entry);
        }
        if (index == scalesByInstrument.length) {
            scalesByInstrument = Arrays.copyOf(scalesByInstrument, 2 * index + 1);
        }
        instruments.set(index, entry);
        Instrument instrument = entry.instrument();
        long cashClass = cashClassesByUnit.computeIfAbsent(
                List.of(instrument.currency(), instrument.getCashScale()), unit -> cashClassesByUnit.size());
        scalesByInstrument[index] = cashClass << Character.SIZE
                | ChangeSink.packScales(instrument.quantityScale(), instrument.getCashScale());
    }

    private void addAccount(AccountRows account) {
        accountIndexer.addKey(account.account.id());
        accounts.add(account);
        rowCount += account.getRowCount();
    }

    private List<AccountRows> decodeSlice(CutContents cut, int slice) {
        List<AccountRows> decoded = cut.decodeSliceAccounts(slice).stream()
                .map(entry ->
                        new AccountRows(shareDesk(entry.account()), shareValue(sharedAttributes, entry.attributes())))
                .toList();
        RowBatch rows = new RowBatch();
        int accountIndex = 0;
        for (int chunkIndex = 0; chunkIndex < cut.getSliceChunkCount(slice); chunkIndex++) {
            cut.decodeSliceChunk(slice, chunkIndex, rows);
            for (int start = 0; start < rows.getRowCount(); ) {
                while (decoded.get(accountIndex).account.id() != rows.getAccountId(start)) {
                    accountIndex++;
                }
                start = appendRows(decoded.get(accountIndex), rows, start);
            }
        }
        return decoded;
    }

    /** Appends the rows of {@code account} from {@code start} on, and returns their end. */
    private int appendRows(AccountRows account, RowBatch rows, int start) {
        int end = start;
        while (end < rows.getRowCount() && rows.getAccountId(end) == account.account.id()) {
            end++;
        }
        account.reserveRows(end - start);
        for (int source = start; source < end; source++) {
            int row = account.getRowCount();
            account.insertRow(row, instrumentIndexer.findIndex(rows.getInstrumentId(source)));
            account.addAmounts(row, rows.getQuantity(source), rows.getCashHigh(source), rows.getCashLow(source));
        }
        return end;
    }

    private Account shareDesk(Account account) {
        return new Account(account.id(), account.name(), shareValue(sharedDesks, account.desk()));
    }

    private static <T> T shareValue(Map<T, T> shared, T value) {
        T existing = shared.get(value);
        if (existing == null && shared.size() < MAX_SHARED_COUNT) {
            shared.put(value, value);
        }
        return existing == null ? value : existing;
    }
}
