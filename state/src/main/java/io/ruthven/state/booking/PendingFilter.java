package io.ruthven.state.booking;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.state.history.FillHistory;

/** A counting filter that tells without allocation that no pending amendment names a fill. */
final class PendingFilter {
    private static final int COUNTER_COUNT = 1 << 15;

    private final FillHistory history;
    private int[] counters = {};
    private int amendmentCount;

    PendingFilter(FillHistory history) {
        this.history = history;
    }

    boolean mayAwait(long originalHash) {
        return amendmentCount > 0 && counters[getIndex(originalHash)] > 0;
    }

    void addAmendment(Amendment amendment) {
        if (counters.length == 0) {
            counters = new int[COUNTER_COUNT];
        }
        adjustCount(amendment, 1);
    }

    void removeAmendment(Amendment amendment) {
        adjustCount(amendment, -1);
    }

    private void adjustCount(Amendment amendment, int difference) {
        byte[] key = amendment.originalId().toBytes();
        counters[getIndex(history.hashKey(key, 0, key.length))] += difference;
        amendmentCount += difference;
    }

    private static int getIndex(long hash) {
        return Long.hashCode(hash) & (COUNTER_COUNT - 1);
    }
}
