package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import io.ruthven.csv.KeyKind;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Symbols;
import io.ruthven.protocol.wire.ReferenceFilter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the ID of an instrument or account that a user gave by ID or by name. Loads its data on demand. Thread-safe. */
public final class ReferenceIndex {
    public static final int UNKNOWN = 0;
    public static final CsvColumn ACCOUNT_COLUMN = CsvColumn.ofText(
            "account_id",
            "account",
            "account_name",
            "client_account_id",
            "account_number",
            "account_no",
            "account_code",
            "acct");
    public static final CsvColumn INSTRUMENT_COLUMN =
            CsvColumn.ofText("instrument_id", "symbol", "ticker", "instrument", "trading_symbol");

    /** A file with more rows loads the whole table, which is then faster than a lookup of its keys. */
    public static final int MAX_PREFETCHED_ROW_COUNT = 10_000;

    /** A single lookup takes a round trip, so more of them than this load the whole table. */
    private static final int MAX_LOOKUP_COUNT = 32;

    private static final Pattern DIGITS = Pattern.compile("\\d{1,10}");
    private static final Pattern PADDED_NUMBER = Pattern.compile("0+\\d{1,10}");
    /** A symbol such as 5E2. Spreadsheets write an exponent with its sign. */
    private static final Pattern UNSIGNED_EXPONENT = Pattern.compile("\\d+[Ee]\\d+");

    private record Entry(int id, String name, @Nullable Instrument instrument) {
        boolean hasName(String other) {
            return instrument == null ? name.equalsIgnoreCase(other) : Symbols.isSameSymbol(name, other);
        }
    }

    /** Parallel arrays in the order of the IDs, so that a row's lookups touch few cache lines. */
    private static final class Entries {
        final Entry[] values;
        final int[] ids;
        final String[] currencies;
        final NameIndex names;
        final Map<Long, Entry> paddedNamesByValue = new HashMap<>();

        Entries(String kind, Stream<Entry> entries) {
            values = entries.sorted(Comparator.comparingInt(Entry::id)).toArray(Entry[]::new);
            ids = new int[values.length];
            currencies = new String[values.length];
            names = kind.equals("instrument") ? new NameIndex(kind, Symbols::isSameSymbol) : new NameIndex(kind);
            for (int index = 0; index < values.length; index++) {
                Instrument instrument = values[index].instrument();
                ids[index] = values[index].id();
                currencies[index] =
                        instrument == null ? "" : instrument.currency().intern();
                names.addName(values[index].name(), ids[index]);
                if (values[index].name().startsWith("0")
                        && PADDED_NUMBER.matcher(values[index].name()).matches()) {
                    paddedNamesByValue.put(Long.parseLong(values[index].name()), values[index]);
                }
            }
        }

        /** Returns a negative number for an undefined ID. IDs are usually consecutive. */
        int findIndex(int id) {
            int index = ids.length == 0 ? -1 : id - ids[0];
            return index >= 0 && index < ids.length && ids[index] == id ? index : Arrays.binarySearch(ids, id);
        }

        @Nullable
        Entry findEntry(int id) {
            int index = findIndex(id);
            return index < 0 ? null : values[index];
        }
    }

    private final class LazyEntries {
        private final Supplier<Stream<Entry>> loader;
        private volatile @Nullable Entries entries;

        LazyEntries(Supplier<Stream<Entry>> loader) {
            this.loader = loader;
        }

        Entries get() {
            Entries loaded = entries;
            return loaded != null ? loaded : load();
        }

        private synchronized Entries load() {
            if (entries == null) {
                entries = new Entries(kind, loader.get());
            }
            return entries;
        }
    }

    private final String kind;
    private final LazyEntries allEntries;
    private final LazyEntries numericEntries;
    private final @Nullable Function<List<String>, Stream<Entry>> keyLoader;

    /** Each value has at least the entries whose ID or whose name in any letter case is its key. */
    private final Map<String, Entries> entriesByKey = new ConcurrentHashMap<>();

    private final Map<Integer, Entries> entriesById = new ConcurrentHashMap<>();

    /** The first lookup includes these keys. */
    private volatile List<String> expectedKeys = List.of();

    private final AtomicInteger lookupCount = new AtomicInteger();
    private final ToIntFunction<InputField> resolver = this::resolveField;

    private <T> ReferenceIndex(
            String kind,
            Supplier<? extends Collection<T>> loader,
            Supplier<? extends Collection<T>> numericLoader,
            @Nullable Function<List<String>, ? extends Collection<T>> keyLoader,
            Function<T, Entry> mapper) {
        this.kind = kind;
        this.keyLoader = keyLoader == null
                ? null
                : keys -> keyLoader.apply(keys).stream().map(mapper);
        allEntries = new LazyEntries(() -> loader.get().stream().map(mapper));
        numericEntries = new LazyEntries(() ->
                numericLoader.get().stream().map(mapper).filter(entry -> ReferenceFilter.isNumeric(entry.name())));
    }

    public static ReferenceIndex ofInstruments(Supplier<? extends Collection<Instrument>> loader) {
        return ofInstruments(loader, loader, null);
    }

    /**
     * Creates an index that loads only what its keys need.
     *
     * @param numericLoader returns at least the instruments whose symbol is a number. A file of IDs needs no others
     * @param keyLoader returns the instruments that a {@link ReferenceFilter} with the given keys selects
     */
    public static ReferenceIndex ofInstruments(
            Supplier<? extends Collection<Instrument>> loader,
            Supplier<? extends Collection<Instrument>> numericLoader,
            @Nullable Function<List<String>, ? extends Collection<Instrument>> keyLoader) {
        return new ReferenceIndex(
                "instrument",
                loader,
                numericLoader,
                keyLoader,
                (Instrument instrument) -> new Entry(instrument.id(), instrument.symbol(), instrument));
    }

    public static ReferenceIndex ofAccounts(Supplier<? extends Collection<Account>> loader) {
        return ofAccounts(loader, loader, null);
    }

    /** Does the same for accounts. */
    public static ReferenceIndex ofAccounts(
            Supplier<? extends Collection<Account>> loader,
            Supplier<? extends Collection<Account>> numericLoader,
            @Nullable Function<List<String>, ? extends Collection<Account>> keyLoader) {
        return new ReferenceIndex(
                "account",
                loader,
                numericLoader,
                keyLoader,
                (Account account) -> new Entry(account.id(), account.name(), null));
    }

    /** Loads what the header of {@code field} shows that its values need: for a small {@code input}, only their entries. */
    public void loadEntries(CsvInput input, CsvField field) {
        List<CsvField> fields = Stream.iterate(field, Objects::nonNull, CsvField::getSynonym)
                .filter(CsvField::isPresent)
                .toList();
        Optional<List<String>> keys =
                keyLoader == null ? Optional.empty() : input.listDistinctTexts(fields, MAX_PREFETCHED_ROW_COUNT);
        keys.ifPresentOrElse(texts -> expectedKeys = texts, () -> lookupCount.set(MAX_LOOKUP_COUNT));
        if (field.getKeyKind() == KeyKind.ID) {
            if (!field.hasExactIds()) {
                numericEntries.get();
            }
        } else if (keys.isEmpty()) {
            allEntries.get().names.getUniqueNames();
        } else if (!keys.get().isEmpty()) {
            selectEntries(keys.get().get(0));
        }
    }

    /** Returns entries that include all whose ID, or whose name in any letter case, is {@code key}. */
    private Entries selectEntries(String key) {
        if (keyLoader == null || allEntries.entries != null) {
            return allEntries.get();
        }
        Entries cached = entriesByKey.get(key);
        if (cached != null) {
            return cached;
        }
        if (lookupCount.incrementAndGet() > MAX_LOOKUP_COUNT) {
            return allEntries.get();
        }
        List<String> keys = Stream.concat(Stream.of(key), expectedKeys.stream())
                .filter(other -> other.equals(key) || !entriesByKey.containsKey(other))
                .toList();
        Entries entries = new Entries(kind, keyLoader.apply(keys));
        keys.forEach(other -> entriesByKey.put(other, entries));
        for (Entry entry : entries.values) {
            entriesById.put(entry.id(), entries);
        }
        return entries;
    }

    /** Returns entries that include the one with {@code id}, if it is defined. */
    private Entries selectEntries(int id) {
        if (keyLoader == null || allEntries.entries != null) {
            return allEntries.get();
        }
        Entries cached = entriesById.get(id);
        return cached != null ? cached : selectEntries(Integer.toString(id));
    }

    /** Like {@link #findId(InputField)}, but an unknown ID or name is an input error. */
    public int getId(InputField field) {
        int id = findId(field);
        if (findEntry(id) == null) {
            throw field.createError("the " + kind + " is not defined");
        }
        return id;
    }

    /**
     * Returns the ID in {@code field}, or {@link #UNKNOWN}. The header decides what a number means: an ID, which need not
     * be defined, under {@code account_id}; a name under {@code account_name} or {@code symbol}; either under {@code account}.
     */
    public int findId(InputField field) {
        return field.resolveId(resolver);
    }

    private int resolveField(InputField field) {
        try {
            InputField synonym = field.getSynonym();
            if (synonym == null || !isStated(synonym)) {
                return findId(field, field.hasExactIds());
            }
            return field.isEmpty() ? findId(synonym) : findIdNamedTwice(field);
        } catch (IllegalArgumentException e) {
            throw field.createError(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the ID or {@link #UNKNOWN}. Throws {@link IllegalArgumentException} if {@code idOrName} is ambiguous. */
    public int findId(String idOrName) {
        int idOfName = findIdByName(idOrName);
        long number = DIGITS.matcher(idOrName).matches() ? Long.parseLong(idOrName) : UNKNOWN;
        if (number == UNKNOWN
                || number > Integer.MAX_VALUE
                || selectEntries(idOrName).findIndex((int) number) < 0) {
            return idOfName;
        }
        if (idOfName != UNKNOWN && idOfName != number) {
            throw new IllegalArgumentException("'" + idOrName + "' is ambiguous: it is both the ID of one " + kind
                    + " and the name of " + kind + " " + idOfName);
        }
        return (int) number;
    }

    /** Returns the ID or {@link #UNKNOWN}. Throws {@link IllegalArgumentException} if several entries have {@code name}. */
    public int findIdByName(String name) {
        return selectEntries(name).names.findNumber(name).orElse(UNKNOWN);
    }

    /** Returns whether {@code number} is an entry's name. Throws {@link IllegalArgumentException} if it is that of several. */
    public boolean isNumericName(String number) {
        return numericEntries.get().names.findNumber(number).isPresent();
    }

    /** Returns the definition of the instrument in {@code field}, unless it is empty or unknown. */
    public Optional<Instrument> findInstrument(InputField field) {
        return isStated(field)
                ? Optional.ofNullable(findEntry(findId(field))).map(Entry::instrument)
                : Optional.empty();
    }

    /** Returns the currency of the instrument in {@code field}, or an empty string if that is empty or unknown. */
    String findCurrency(InputField field) {
        int id = isStated(field) ? findId(field) : UNKNOWN;
        if (id == UNKNOWN) {
            return "";
        }
        Entries entries = selectEntries(id);
        int index = entries.findIndex(id);
        return index < 0 ? "" : entries.currencies[index];
    }

    private @Nullable Entry findEntry(int id) {
        return id == UNKNOWN ? null : selectEntries(id).findEntry(id);
    }

    /** Returns whether the row has an ID or a name for {@code field}. */
    static boolean isStated(InputField field) {
        InputField synonym = field.getSynonym();
        return !field.isEmpty() || (synonym != null && isStated(synonym));
    }

    private int findId(InputField field, boolean isExactId) {
        if (field.getKeyKind() == KeyKind.NAME) {
            return findIdByName(field.getText());
        }
        if (field.getKeyKind() == KeyKind.ID_OR_NAME || !field.isNumber()) {
            int id = findId(field.getText());
            if (!isExactId && id != UNKNOWN && field.getKeyKind() == KeyKind.ID_OR_NAME) {
                checkLeadingZeros(field, id);
            }
            return id;
        }
        if (field.isFormattedNumber()) {
            if (UNSIGNED_EXPONENT.matcher(field.getText()).matches()) {
                return findIdByName(field.getText());
            }
            if (!isExactId && findIdByName(field.getText()) != UNKNOWN) {
                throw createAmbiguityError(
                        field, "the value is ambiguous: it is both a number and the name of an " + kind);
            }
        }
        if (isExactId || numericEntries.get().ids.length == 0 || !isNumericName(field.getText())) {
            return field.getInt(1, Integer.MAX_VALUE);
        }
        try {
            return findId(field.getText());
        } catch (IllegalArgumentException e) {
            throw createAmbiguityError(field, String.valueOf(e.getMessage()));
        }
    }

    /** Refuses a number that is read as {@code id} but may be a name, from which a spreadsheet removes leading zeros. */
    private void checkLeadingZeros(InputField field, int id) {
        String text = field.getText();
        Entries loaded = allEntries.entries;
        if ((loaded != null && loaded.paddedNamesByValue.isEmpty())
                || !DIGITS.matcher(text).matches()
                || findIdByName(text) != UNKNOWN) {
            return;
        }
        Map<Long, Entry> paddedNames = (loaded != null ? loaded : numericEntries.get()).paddedNamesByValue;
        if (paddedNames.isEmpty()) {
            return;
        }
        Entry named = paddedNames.get((long) id);
        if (named == null ? text.startsWith("0") : named.id() != id) {
            throw createAmbiguityError(
                    field,
                    "the value is ambiguous: it is an ID, but " + kind + " names have leading zeros, as in '"
                            + Objects.requireNonNullElse(
                                            named,
                                            paddedNames.values().iterator().next())
                                    .name() + "'");
        }
    }

    private RuntimeException createAmbiguityError(InputField field, String problem) {
        return field.createError(problem + "; pass --exact-ids if the column holds IDs, or --column "
                + (kind.equals("account") ? "account_name" : "symbol") + "=HEADER if it holds names");
    }

    /** A name beside an ID may be outdated or the broker's own, but must not belong to another entry. */
    private int findIdNamedTwice(InputField field) {
        Entry entry = findEntry(findId(field, true));
        int confirmedId = UNKNOWN;
        for (InputField synonym = field.getSynonym(); synonym != null; synonym = synonym.getSynonym()) {
            if (synonym.isEmpty()) {
                continue;
            }
            String name = synonym.getText();
            if (entry != null && entry.hasName(name)) {
                confirmedId = entry.id();
            } else if (findIdByName(name) != UNKNOWN) {
                throw field.createError(
                        "the row also names '" + name + "', which is " + kind + " " + findIdByName(name));
            }
        }
        if (confirmedId != UNKNOWN) {
            return confirmedId;
        }
        return findId(field, field.hasExactIds());
    }
}
