package io.ruthven.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Symbols;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Finds the IDs of account names and symbols. A name matches exactly or, failing that, in another letter case (see {@link Symbols}). An unknown
 * name fails with {@link ErrorCode#NOT_FOUND}, and one of several entries with {@link ErrorCode#FAILED_PRECONDITION}.
 * Each call needs a majority of the voters, so a frequent reader keeps the ID.
 */
public final class NameResolver {
    private final RuthvenClient client;

    public NameResolver(RuthvenClient client) {
        this.client = client;
    }

    public CompletableFuture<Integer> resolveAccount(String name) {
        return selectAccounts(List.of(name), false)
                .thenApply(accounts -> selectOne("account", name, accounts, Account::name, String::equalsIgnoreCase)
                        .id());
    }

    public CompletableFuture<Integer> resolveInstrument(String symbol) {
        return selectInstruments(List.of(symbol), false)
                .thenApply(instruments -> selectOne(
                                "instrument", symbol, instruments, Instrument::symbol, Symbols::isSameSymbol)
                        .id());
    }

    /** Lists the accounts whose name could be mistaken for an ID. */
    public CompletableFuture<List<Account>> listNumericAccounts() {
        return selectAccounts(List.of(), true);
    }

    /** Lists the instruments whose symbol could be mistaken for an ID. */
    public CompletableFuture<List<Instrument>> listNumericInstruments() {
        return selectInstruments(List.of(), true);
    }

    /** Lists the accounts that a {@link ReferenceFilter} with these arguments selects. */
    public CompletableFuture<List<Account>> selectAccounts(List<String> keys, boolean includesNumericNames) {
        return selectEntries(
                new ReferenceFilter(Query.Table.ACCOUNTS, keys, includesNumericNames),
                (filter, answer) -> filter.selectAccounts(answer.readList(Account::decode)),
                Account::id);
    }

    /** Does the same for instruments. */
    public CompletableFuture<List<Instrument>> selectInstruments(List<String> keys, boolean includesNumericNames) {
        return selectEntries(
                new ReferenceFilter(Query.Table.INSTRUMENTS, keys, includesNumericNames),
                (filter, answer) -> filter.selectInstruments(answer.readList(Instrument::decode)),
                Instrument::id);
    }

    /** Sends the requests in turn, because each takes as many open reads of the shard servers as it may. */
    private <T> CompletableFuture<List<T>> selectEntries(
            ReferenceFilter filter,
            BiFunction<ReferenceFilter, ByteReader, List<T>> decoder,
            Function<T, Integer> idGetter) {
        Map<Integer, T> entriesById = new TreeMap<>();
        CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
        for (ReferenceFilter part : filter.divideIntoRequests()) {
            completion = completion
                    .thenCompose(unused -> client.query(new Query.Lookup(part)))
                    .thenAccept(answer -> decoder.apply(part, new ByteReader(answer.value()))
                            .forEach(entry -> entriesById.put(idGetter.apply(entry), entry)));
        }
        return completion.thenApply(unused -> List.copyOf(entriesById.values()));
    }

    private static <T> T selectOne(
            String kind,
            String name,
            List<T> entries,
            Function<T, String> nameGetter,
            BiPredicate<String, String> isSameName) {
        List<T> matches = entries.stream()
                .filter(entry -> nameGetter.apply(entry).equals(name))
                .toList();
        if (matches.isEmpty()) {
            matches = entries.stream()
                    .filter(entry -> isSameName.test(nameGetter.apply(entry), name))
                    .toList();
        }
        if (matches.isEmpty()) {
            throw new RequestFailedException(ErrorCode.NOT_FOUND, kind + " '" + name + "' is not defined");
        }
        if (matches.size() > 1) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "'" + name + "' is ambiguous: it names " + matches.size() + " " + kind + "s");
        }
        return matches.get(0);
    }
}
