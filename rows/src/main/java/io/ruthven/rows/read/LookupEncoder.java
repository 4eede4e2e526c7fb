package io.ruthven.rows.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import io.ruthven.protocol.wire.Query.Table;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.rows.section.EntrySearch;
import io.ruthven.rows.section.IdSection;
import java.util.function.BiPredicate;

/** Encodes the accounts or instruments that have given IDs or names. */
public final class LookupEncoder implements EntryEncoder {
    private final Table table;
    private final EntrySearch search;
    private final BiPredicate<Integer, String> matcher;

    private LookupEncoder(Table table, EntrySearch search, BiPredicate<Integer, String> matcher) {
        this.table = table;
        this.search = search;
        this.matcher = matcher;
    }

    /** {@code section} holds the table of {@code filter}. */
    public static LookupEncoder ofFilter(ReferenceFilter filter, IdSection section) {
        return new LookupEncoder(
                filter.table(),
                EntrySearch.ofKeys(section, filter.parseIds(), filter.keys(), filter.includesNumericNames()),
                filter.createMatcher());
    }

    public static LookupEncoder ofSelection(Selection.Accounts selection, IdSection accounts) {
        return selection.scope() == Scope.ALL
                ? new LookupEncoder(Table.ACCOUNTS, EntrySearch.ofAll(accounts), (id, name) -> true)
                : ofFilter(
                        new ReferenceFilter(Table.ACCOUNTS, selection.keys(), selection.scope() == Scope.NUMERIC_NAMES),
                        accounts);
    }

    @Override
    public boolean writeNextEntry(ByteWriter writer) {
        for (ByteReader entry = search.findNextEntry(); entry != null; entry = search.findNextEntry()) {
            int start = entry.getOffset();
            if (matchesEntry(entry)) {
                writer.writeRaw(entry.getArray(), start, entry.getOffset() - start);
                return true;
            }
        }
        return false;
    }

    /** Moves {@code entry} to its attributes, which the answer omits. */
    private boolean matchesEntry(ByteReader entry) {
        if (table == Table.ACCOUNTS) {
            Account account = Account.decode(entry);
            return matcher.test(account.id(), account.name());
        }
        Instrument instrument = Instrument.decode(entry);
        return matcher.test(instrument.id(), instrument.symbol());
    }
}
