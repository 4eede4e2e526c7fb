package io.ruthven.cli.load;

import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.ReadStream;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster's accounts, as far as {@code load accounts} needs them. A small file fetches only its own. Not thread-safe. */
final class CurrentAccounts {
    /** Of further accounts only the IDs are kept. The cluster merges an update, so the loader only compares values. */
    private static final int MAX_KEPT_ACCOUNT_COUNT = 1_000_000;

    /** A single lookup takes a round trip, so more of them than this fetch all accounts. */
    private static final int MAX_LOOKUP_COUNT = 256;

    private final RuthvenClient client;
    private final boolean keepsAll;
    private final Map<Integer, Account> keptAccounts = new HashMap<>();
    private final Map<String, Optional<String>> deskSpellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> fetchedKeys = new HashSet<>();
    private int lookupCount;

    /** Null until all accounts are fetched. */
    private @Nullable AscendingIds allIds;

    CurrentAccounts(RuthvenClient client, boolean keepsAll) {
        this.client = client;
        this.keepsAll = keepsAll;
    }

    /** Returns whether the cluster has an account. */
    boolean hasAnyAccount() {
        return findFirstOfDesk(List.of()).isPresent();
    }

    /** Fetches, in few requests, the accounts that the rows of {@code input} name in {@code idField}. */
    void prefetchAccounts(CsvInput input, CsvField idField) {
        if (allIds == null && fetchedKeys.isEmpty()) {
            input.listDistinctTexts(List.of(idField), ReferenceIndex.MAX_PREFETCHED_ROW_COUNT)
                    .ifPresentOrElse(this::fetchKeys, this::fetchAllAccounts);
        }
    }

    /** An account that was not kept has placeholders, which an update does not state. */
    @Nullable
    Account findAccount(int accountId) {
        if (allIds == null) {
            fetchKey(Integer.toString(accountId));
        }
        Account kept = keptAccounts.get(accountId);
        return kept == null && isDefined(accountId) ? new Account(accountId, "?", "") : kept;
    }

    /** Thread-safe once {@link #findAccount} has returned for every row. */
    boolean isDefined(int accountId) {
        return allIds != null ? allIds.containsId(accountId) : keptAccounts.containsKey(accountId);
    }

    boolean hasName(String name) {
        fetchKey(name);
        return keptAccounts.values().stream().anyMatch(account -> account.name().equals(name));
    }

    /** Returns the spelling of {@code desk} in the account with the lowest ID. */
    Optional<String> findDeskSpelling(String desk) {
        if (!deskSpellings.containsKey(desk)
                && desk.getBytes(StandardCharsets.UTF_8).length <= MarkRead.MAX_DESK_BYTES
                && beginLookup()) {
            deskSpellings.put(desk, findFirstOfDesk(List.of(desk)).map(Account::desk));
        }
        return deskSpellings.getOrDefault(desk, Optional.empty());
    }

    private void fetchKey(String key) {
        if (!fetchedKeys.contains(key) && beginLookup()) {
            fetchKeys(List.of(key));
        }
    }

    /** Returns false if all accounts are fetched instead. */
    private boolean beginLookup() {
        if (allIds == null && ++lookupCount > MAX_LOOKUP_COUNT) {
            fetchAllAccounts();
        }
        return allIds == null;
    }

    private void fetchKeys(List<String> keys) {
        new NameResolver(client)
                .selectAccounts(keys, false)
                .join()
                .forEach(account -> keptAccounts.put(account.id(), account));
        fetchedKeys.addAll(keys);
    }

    private void fetchAllAccounts() {
        AscendingIds ids = new AscendingIds();
        Set<String> desks = new HashSet<>();
        try (ReadStream<Account> accounts = client.openAccounts().join()) {
            accounts.streamBatches()
                    .forEach(batch -> batch.forEach(account -> {
                        ids.addId(account.id());
                        if (desks.add(account.desk())) {
                            deskSpellings.putIfAbsent(account.desk(), Optional.of(account.desk()));
                        }
                        if (keepsAll || keptAccounts.size() < MAX_KEPT_ACCOUNT_COUNT) {
                            keptAccounts.put(account.id(), account);
                        }
                    }));
        }
        allIds = ids;
    }

    /** A replica of release 0.3.0 answers with all accounts. */
    private Optional<Account> findFirstOfDesk(List<String> desks) {
        try (ReadStream<Account> accounts = client.getPositionReads()
                .openAccounts(new Selection.Accounts(desks, Scope.FIRST_OF_DESK))
                .join()) {
            return accounts.streamBatches()
                    .map(batch -> batch.stream()
                            .filter(account -> desks.stream().allMatch(account.desk()::equalsIgnoreCase))
                            .findFirst())
                    .flatMap(Optional::stream)
                    .findFirst();
        }
    }
}
