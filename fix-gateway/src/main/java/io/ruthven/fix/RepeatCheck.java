package io.ruthven.fix;

import io.ruthven.protocol.command.FillId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Finds two recent fills of one session that show its recipe to be wrong for the venue. One thread at a time uses it. */
final class RepeatCheck {
    /** A replay cannot repeat the check, so it leaves the reports whose reason starts with this. */
    static final String PROBLEM = "has the ExecID of a recent fill but another OrderID, ClOrdID or CumQty";

    private static final int MAX_FILL_COUNT = 4096;

    /**
     * What a fill's report states about its execution. An empty text is not stated.
     *
     * @param key the ExecID and direction
     */
    record Identifiers(String key, FillId id, String orderId, String clientOrderId, String cumulativeQuantity) {
        /** Returns whether the cluster would count two executions as one, or a copy without its order as a second one. */
        boolean contradicts(Identifiers other) {
            if (!id.equals(other.id)) {
                return orderId.isEmpty() != other.orderId.isEmpty()
                        && id.tradeDate().equals(other.id.tradeDate())
                        && (id.text().startsWith(other.id.text() + ":")
                                || other.id.text().startsWith(id.text() + ":"));
            }
            return areDifferent(orderId, other.orderId)
                    || areDifferent(cumulativeQuantity, other.cumulativeQuantity)
                    || (orderId.isEmpty() && areDifferent(clientOrderId, other.clientOrderId));
        }

        private static boolean areDifferent(String value, String otherValue) {
            return !value.isEmpty() && !otherValue.isEmpty() && !value.equals(otherValue);
        }
    }

    private final Map<String, Identifiers> recentFills = new LinkedHashMap<>();

    Optional<String> findRefusal(Identifiers fill) {
        Identifiers first = recentFills.putIfAbsent(fill.key(), fill);
        if (recentFills.size() > MAX_FILL_COUNT) {
            recentFills.remove(recentFills.keySet().iterator().next());
        }
        return first != null && fill.contradicts(first)
                ? Optional.of(
                        PROBLEM + "; unless it repeats " + first.id().text()
                                + ", book it with ruthven load fills under a new ID; then dismiss it, and see RuthvenFillIdTags and RuthvenIgnoredTags")
                : Optional.empty();
    }
}
