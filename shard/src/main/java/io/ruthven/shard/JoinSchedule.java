package io.ruthven.shard;

/** Decides when the main feed waits for a catch-up feed, and for how long. Its copies serve nothing new meanwhile. */
final class JoinSchedule {
    static final long POLL_INTERVAL_NS = 100_000_000;

    private static final long MIN_TIMEOUT_NS = 2 * POLL_INTERVAL_NS;
    private static final long MAX_TIMEOUT_NS = 64 * POLL_INTERVAL_NS;

    /** A feed whose lag has not shrunk for this many polls will not come closer by itself. */
    private static final int MAX_STAGNANT_POLL_COUNT = 10;

    private long previousMainPosition = Long.MAX_VALUE;
    private long minLag = Long.MAX_VALUE;
    private int stagnantPollCount;
    private long timeoutNs = MIN_TIMEOUT_NS;

    /** Returns whether the catch-up feed trails by less than one poll, or has stopped gaining. */
    boolean pollJoin(long catchUpPosition, long mainPosition) {
        boolean isClose = catchUpPosition >= previousMainPosition;
        long lag = mainPosition - catchUpPosition;
        previousMainPosition = mainPosition;
        stagnantPollCount = lag < minLag ? 0 : stagnantPollCount + 1;
        minLag = Math.min(minLag, lag);
        return isClose || stagnantPollCount >= MAX_STAGNANT_POLL_COUNT;
    }

    /** Returns the timeout of the next attempt, which is twice that of the previous one. */
    long takeTimeoutNs() {
        long result = timeoutNs;
        timeoutNs = Math.min(MAX_TIMEOUT_NS, 2 * timeoutNs);
        stagnantPollCount = 0;
        return result;
    }
}
