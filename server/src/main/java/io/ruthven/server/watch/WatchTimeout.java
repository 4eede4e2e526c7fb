package io.ruthven.server.watch;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When an unanswered watch is replaced. A server that was down or loading at the marker never answers, which calls for a short
 * timeout. One that lags would then answer only replaced watches, so each such answer lengthens the timeout.
 */
final class WatchTimeout {
    static final long MIN_TIMEOUT_NS = 500_000_000;
    private static final long MAX_TIMEOUT_NS = 30_000_000_000L;
    private static final int MAX_EXPIRED_COUNT = 16_384;

    /** When each of the newest replaced watches was proposed, by ID. */
    private final NavigableMap<Long, Long> expiredStartsNs = new TreeMap<>();

    private long timeoutNs = MIN_TIMEOUT_NS;

    long getTimeoutNs() {
        return timeoutNs;
    }

    void recordExpiry(long watchId, long proposedNs) {
        expiredStartsNs.put(watchId, proposedNs);
        if (expiredStartsNs.size() > MAX_EXPIRED_COUNT) {
            expiredStartsNs.pollFirstEntry();
        }
    }

    /** Receives the reports on watches that no longer exist. */
    void recordLateReport(long watchId, long nowNs) {
        Long proposedNs = expiredStartsNs.get(watchId);
        if (proposedNs != null) {
            timeoutNs = Math.min(MAX_TIMEOUT_NS, Math.max(timeoutNs, 2 * (nowNs - proposedNs)));
        }
    }

    void recordCompletion(long latencyNs) {
        timeoutNs = Math.max(MIN_TIMEOUT_NS, Math.min(timeoutNs, Math.max(timeoutNs / 2, 4 * latencyNs)));
    }
}
