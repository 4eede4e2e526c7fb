package io.ruthven.rows.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AccountMatcher;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import io.ruthven.protocol.wire.Query.Table;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.rows.section.EntrySearch;
import io.ruthven.rows.section.IdSection;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** Encodes the accounts or instruments that have given IDs or names. */
public final class LookupEncoder implements EntryEncoder {
    private final EntrySearch search;

    /** Moves its argument to the entry's attributes, which the answer omits. */
    private final Predicate<ByteReader> matcher;

    private int remainingCount;

    private LookupEncoder(EntrySearch search, Predicate<ByteReader> matcher, int maxCount) {
        this.search = search;
        this.matcher = matcher;
        remainingCount = maxCount;
    }

    /** {@code section} holds the table of {@code filter}. */
    public static LookupEncoder ofFilter(ReferenceFilter filter, IdSection section) {
        return prepareFilter(filter).apply(section);
    }

    /** Returns {@link #ofSelection} as a thread-safe function, which hashes the keys once for all slices. */
    public static Function<IdSection, LookupEncoder> prepareSelection(Selection.Accounts selection) {
        return selection.scope() == Scope.ONLY_KEYS || selection.scope() == Scope.NUMERIC_NAMES
                ? prepareFilter(
                        new ReferenceFilter(Table.ACCOUNTS, selection.keys(), selection.scope() == Scope.NUMERIC_NAMES))
                : accounts -> ofSelection(selection, accounts);
    }

    private static Function<IdSection, LookupEncoder> prepareFilter(ReferenceFilter filter) {
        BiPredicate<Integer, String> matcher = filter.createMatcher();
        return EntrySearch.prepareKeys(filter.parseIds(), filter.keys(), filter.includesNumericNames())
                .andThen(search -> new LookupEncoder(
                        search, entry -> matchesEntry(filter.table(), entry, matcher), Integer.MAX_VALUE));
    }

    public static LookupEncoder ofSelection(Selection.Accounts selection, IdSection accounts) {
        List<String> keys = selection.keys();
        return switch (selection.scope()) {
            case ONLY_KEYS, NUMERIC_NAMES -> prepareSelection(selection).apply(accounts);
            case ALL -> ofFirstAccounts(accounts, Integer.MAX_VALUE);
            case MATCHING_TERMS -> ofMatches(new AccountMatcher(keys), accounts);
            case FIRST_OF_DESK ->
                keys.isEmpty()
                        ? ofFirstAccounts(accounts, 1)
                        : new LookupEncoder(
                                EntrySearch.ofDesk(accounts, keys.get(0)),
                                entry -> Account.decode(entry).desk().equalsIgnoreCase(keys.get(0)),
                                1);
        };
    }

    private static LookupEncoder ofMatches(AccountMatcher matcher, IdSection accounts) {
        return new LookupEncoder(
                EntrySearch.ofAll(accounts),
                entry -> matcher.matchesAccount(
                        Account.decode(entry),
                        Attributes.decode(new ByteReader(entry.getArray(), entry.getOffset(), entry.getRemaining()))),
                Integer.MAX_VALUE);
    }

    private static LookupEncoder ofFirstAccounts(IdSection accounts, int maxCount) {
        return new LookupEncoder(
                EntrySearch.ofAll(accounts),
                entry -> matchesEntry(Table.ACCOUNTS, entry, (id, name) -> true),
                maxCount);
    }

    @Override
    public boolean writeNextEntry(ByteWriter writer) {
        if (remainingCount == 0) {
            return false;
        }
        for (ByteReader entry = search.findNextEntry(); entry != null; entry = search.findNextEntry()) {
            int start = entry.getOffset();
            if (matcher.test(entry)) {
                remainingCount--;
                writer.writeRaw(entry.getArray(), start, entry.getOffset() - start);
                return true;
            }
        }
        return false;
    }

    private static boolean matchesEntry(Table table, ByteReader entry, BiPredicate<Integer, String> matcher) {
        if (table == Table.ACCOUNTS) {
            Account account = Account.decode(entry);
            return matcher.test(account.id(), account.name());
        }
        Instrument instrument = Instrument.decode(entry);
        return matcher.test(instrument.id(), instrument.symbol());
    }
}
