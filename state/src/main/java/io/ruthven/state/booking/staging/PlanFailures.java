package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.history.HistoryEntry;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The first failed check of each account. An inline plan makes each check for all accounts before the next, so the lowest
 * check and then the lowest account decide the result. Only a bounded number of the lowest failures is kept.
 */
final class PlanFailures {
    /** In the order of an inline plan. The other instrument is the delivered one, or the cash of a retirement. */
    enum Check {
        /** A split or an expiry has an exact result. */
        DECIMALS,
        /** Any other rule of one row. */
        ROW,
        DELIVERY,
        OPENING,
        OWN_CHANGES,
        OTHER_OPENING,
        OTHER_OWN_CHANGES,
        ALL_CHANGES
    }

    /** The checks of {@link AccountPlan#checkRows}. */
    static final Set<Check> ROW_CHECKS = EnumSet.range(Check.OPENING, Check.ALL_CHANGES);

    private record Key(Check check, int accountId) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return check != other.check ? check.compareTo(other.check) : Integer.compare(accountId, other.accountId);
        }
    }

    private static final int MAX_FAILURE_COUNT = 1 << 14;

    /** Has every failure up to {@link #maxKey}, or all while that is null.  */
    private final NavigableMap<Key, Result> results = new TreeMap<>();

    private @Nullable Key maxKey;

    void addFailure(int accountId, Check check, Result result) {
        Key key = new Key(check, accountId);
        if (maxKey == null || key.compareTo(maxKey) <= 0) {
            results.put(key, result);
        }
        if (results.size() > MAX_FAILURE_COUNT) {
            results.pollLastEntry();
            maxKey = results.lastKey();
        }
    }

    void removeFailure(int accountId) {
        if (!results.isEmpty()) {
            Arrays.stream(Check.values()).forEach(check -> results.remove(new Key(check, accountId)));
        }
    }

    /** Returns whether the result may depend on a failure that was not kept. */
    boolean isIncomplete() {
        return maxKey != null && results.size() < HistoryEntry.MAX_CHANGE_COUNT;
    }

    @Nullable
    Result findFirstResult() {
        return results.isEmpty() ? null : results.firstEntry().getValue();
    }

    /** Returns as many accounts that fail {@link Check#DECIMALS} as a rejection names. */
    List<Integer> listInexactAccountIds() {
        return results.headMap(new Key(Check.ROW, 0)).keySet().stream()
                .limit(HistoryEntry.MAX_CHANGE_COUNT)
                .map(Key::accountId)
                .toList();
    }
}
