package io.ruthven.fix;

import io.ruthven.protocol.command.Account;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The IDs of the account names that reports have stated since the last change of the reference data. Thread-safe. */
final class AccountNames {
    /** About 100 MB. */
    private static final int MAX_NAME_COUNT = 1_000_000;

    private static final int UNDEFINED = Integer.MIN_VALUE;

    private final Cluster cluster;
    private final Map<String, Integer> idsByName = new ConcurrentHashMap<>();

    AccountNames(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns the ID, {@link NameDirectory#AMBIGUOUS}, or null for an undefined name. */
    @Nullable
    Integer findId(String name) {
        Integer id = idsByName.get(name);
        if (id == null) {
            id = fetchNames(Set.of(name)).get(name);
        }
        return id == null || id == UNDEFINED ? null : id;
    }

    /** Fetches the values of {@code tag} in one call. It parses no message, because {@link #findId} fetches any name that it misses. */
    void prefetchNames(List<String> messages, int tag, Set<String> mappedNames) {
        String prefix = "\001" + tag + "=";
        Set<String> names = new HashSet<>();
        for (String message : messages) {
            for (int index = message.indexOf(prefix); index >= 0; index = message.indexOf(prefix, index + 1)) {
                int start = index + prefix.length();
                String name = message.substring(start, Math.max(start, message.indexOf('\001', start)));
                if (!idsByName.containsKey(name) && !mappedNames.contains(name)) {
                    names.add(name);
                }
            }
        }
        if (!names.isEmpty()) {
            fetchNames(names);
        }
    }

    private Map<String, Integer> fetchNames(Set<String> names) {
        Map<String, Integer> ids = new HashMap<>();
        for (Account account : cluster.fetchAccounts(List.copyOf(names))) {
            if (names.contains(account.name())) {
                ids.merge(account.name(), account.id(), (first, second) -> NameDirectory.AMBIGUOUS);
            }
        }
        names.forEach(name -> ids.putIfAbsent(name, UNDEFINED));
        if (idsByName.size() > MAX_NAME_COUNT) {
            idsByName.clear();
        }
        idsByName.putAll(ids);
        return ids;
    }
}
