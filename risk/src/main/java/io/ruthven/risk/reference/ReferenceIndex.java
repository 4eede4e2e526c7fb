package io.ruthven.risk.reference;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the ID of an instrument or account that a user gave by ID or by name. The reference data is loaded when the first name needs it. Thread-safe.
 */
public final class ReferenceIndex {
    public static final int UNKNOWN = 0;
    public static final CsvColumn ACCOUNT_COLUMN = CsvColumn.ofText("account_id", "account", "account_name");
    public static final CsvColumn INSTRUMENT_COLUMN =
            CsvColumn.ofText("instrument_id", "symbol", "ticker", "instrument");

    private static final Pattern DIGITS = Pattern.compile("\\d{1,10}");

    private record Entry(int id, String name) {}

    private final String kind;
    private final Supplier<Stream<Entry>> loader;
    private final NameIndex names;
    private final Set<Integer> ids = new HashSet<>();
    private volatile boolean loaded;

    private ReferenceIndex(String kind, Supplier<Stream<Entry>> loader) {
        this.kind = kind;
        this.loader = loader;
        this.names = new NameIndex(kind);
    }

    public static ReferenceIndex ofInstruments(Supplier<? extends Collection<Instrument>> loader) {
        return new ReferenceIndex(
                "instrument",
                () -> loader.get().stream().map(instrument -> new Entry(instrument.id(), instrument.symbol())));
    }

    public static ReferenceIndex ofAccounts(Supplier<? extends Collection<Account>> loader) {
        return new ReferenceIndex(
                "account", () -> loader.get().stream().map(account -> new Entry(account.id(), account.name())));
    }

    /** Like {@link #findId(CsvField)}, but an unknown ID or name is an input error. */
    public int getId(CsvField field) {
        loadEntries();
        int id = findId(field);
        if (!ids.contains(id)) {
            throw field.createError("the " + kind + " is not defined");
        }
        return id;
    }

    /**
     * Returns the ID in {@code field}, or {@link #UNKNOWN}. The header decides what a number means: an ID, which is not
     * checked, under {@code account_id}; a name under {@code account_name} or {@code symbol}; either under {@code account}.
     */
    public int findId(CsvField field) {
        String header = field.getNormalizedName();
        if (header.endsWith("id") && field.isNumber()) {
            return field.getInt(1, Integer.MAX_VALUE);
        }
        try {
            return header.endsWith(kind) ? findId(field.getText()) : findIdByName(field.getText());
        } catch (IllegalArgumentException e) {
            throw field.createError(e);
        }
    }

    /** Returns the ID or {@link #UNKNOWN}. Throws {@link IllegalArgumentException} if {@code idOrName} is ambiguous. */
    public int findId(String idOrName) {
        int idOfName = findIdByName(idOrName);
        long number = DIGITS.matcher(idOrName).matches() ? Long.parseLong(idOrName) : UNKNOWN;
        if (number > Integer.MAX_VALUE || !ids.contains((int) number)) {
            return idOfName;
        }
        if (idOfName != UNKNOWN && idOfName != number) {
            throw new IllegalArgumentException(
                    "'" + idOrName + "' is both the ID of one " + kind + " and the name of " + kind + " " + idOfName);
        }
        return (int) number;
    }

    private int findIdByName(String name) {
        if (!loaded) {
            loadEntries();
        }
        return names.findNumber(name).orElse(UNKNOWN);
    }

    private synchronized void loadEntries() {
        if (!loaded) {
            loader.get().forEach(entry -> {
                ids.add(entry.id());
                names.addName(entry.name(), entry.id());
            });
            loaded = true;
        }
    }
}
