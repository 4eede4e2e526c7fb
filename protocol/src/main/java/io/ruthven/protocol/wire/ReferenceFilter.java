package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.wire.Query.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * The instruments or accounts whose ID, or whose name in any letter case, is one of {@code keys}. The answer is encoded like
 * the whole {@code table}, which a replica of protocol version 1 is asked for instead.
 *
 * @param includesNumericNames also selects every entry whose name could be mistaken for an ID
 */
public record ReferenceFilter(Table table, List<String> keys, boolean includesNumericNames) {
    /** The voters of a sharded cluster answer this themselves while it selects nothing. */
    public static final ReferenceFilter NUMERIC_ACCOUNTS = new ReferenceFilter(Table.ACCOUNTS, List.of(), true);

    private static final int MAX_ID_LENGTH = 10;

    /** At three bytes each, they fit in one request. */
    private static final int MAX_REQUEST_CHARACTERS = 64 << 10;

    /** Returns at least one filter. An entry may match a key of each. Omits a key that is too long for a request, as no name is. */
    public List<ReferenceFilter> divideIntoRequests() {
        List<ReferenceFilter> parts = new ArrayList<>();
        List<String> shortKeys = keys.stream()
                .filter(key -> key.length() < MAX_REQUEST_CHARACTERS / 2)
                .toList();
        for (int start = 0, end = 0; start < shortKeys.size() || parts.isEmpty(); start = end) {
            for (int length = 0; end < shortKeys.size() && length < MAX_REQUEST_CHARACTERS / 2; end++) {
                length += shortKeys.get(end).length() + 1;
            }
            parts.add(new ReferenceFilter(table, shortKeys.subList(start, end), includesNumericNames && start == 0));
        }
        return parts;
    }

    void encode(ByteWriter writer) {
        writer.writeEnum(table);
        writer.writeList(keys, (key, output) -> output.writeString(key));
        writer.writeBoolean(includesNumericNames);
    }

    public List<Instrument> selectInstruments(Collection<Instrument> instruments) {
        return selectEntries(instruments, Instrument::id, Instrument::symbol);
    }

    public List<Account> selectAccounts(Collection<Account> accounts) {
        return selectEntries(accounts, Account::id, Account::name);
    }

    public static boolean isNumeric(String name) {
        for (int i = 0; i < name.length(); i++) {
            if (name.charAt(i) < '0' || name.charAt(i) > '9') {
                return false;
            }
        }
        return !name.isEmpty();
    }

    static ReferenceFilter decode(ByteReader reader) {
        Table table = reader.readEnum(Table.values());
        if (table != Table.INSTRUMENTS && table != Table.ACCOUNTS) {
            throw new MalformedDataException("table " + table + " has no names to look up");
        }
        return new ReferenceFilter(table, reader.readList(ByteReader::readString), reader.readBoolean());
    }

    /** Returns the keys that may be IDs, in ascending order. */
    public int[] parseIds() {
        return keys.stream()
                .filter(key -> key.length() <= MAX_ID_LENGTH && isNumeric(key))
                .mapToLong(Long::parseLong)
                .filter(id -> id <= Integer.MAX_VALUE)
                .mapToInt(id -> (int) id)
                .sorted()
                .toArray();
    }

    /** Returns whether this filter selects an entry with a given ID and name. */
    public BiPredicate<Integer, String> createMatcher() {
        Set<String> names =
                keys.stream().map(key -> key.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
        int[] ids = parseIds();
        return (id, name) -> Arrays.binarySearch(ids, id) >= 0
                || (includesNumericNames && isNumeric(name))
                || names.contains(name.toLowerCase(Locale.ROOT));
    }

    private <T> List<T> selectEntries(
            Collection<T> entries, ToIntFunction<T> idGetter, Function<T, String> nameGetter) {
        BiPredicate<Integer, String> matcher = createMatcher();
        return entries.stream()
                .filter(entry -> matcher.test(idGetter.applyAsInt(entry), nameGetter.apply(entry)))
                .toList();
    }
}
