package io.ruthven.protocol.command;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Selects the accounts that have, for each field, one of its values in any letter case. Without a term it selects none. Immutable. */
public final class AccountMatcher {
    public static final String DESK_FIELD = "desk";

    private static final int DESK_INDEX = -1;
    private static final int INVALID_INDEX = -2;

    private final Map<Integer, Set<String>> valuesByIndex = new TreeMap<>();

    /** Each term is {@code FIELD=VALUE}, where the field is {@link #DESK_FIELD} or the index of an attribute. Any other matches no account. */
    public AccountMatcher(List<String> terms) {
        for (String term : terms) {
            String[] parts = term.split("=", 2);
            int index = parts[0].equals(DESK_FIELD)
                    ? DESK_INDEX
                    : parts[0].matches("[0-9]{1,2}") ? Integer.parseInt(parts[0]) : INVALID_INDEX;
            Set<String> values =
                    valuesByIndex.computeIfAbsent(index, key -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
            if (index != INVALID_INDEX && parts.length == 2) {
                values.add(parts[1]);
            }
        }
    }

    public boolean matchesAccount(Account account, Attributes attributes) {
        for (Map.Entry<Integer, Set<String>> field : valuesByIndex.entrySet()) {
            if (!field.getValue()
                    .contains(field.getKey() == DESK_INDEX ? account.desk() : attributes.getValue(field.getKey()))) {
                return false;
            }
        }
        return !valuesByIndex.isEmpty();
    }
}
