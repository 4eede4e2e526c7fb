package io.ruthven.server.session;

/** Counts the sessions of one loop that have submitted in the last one to two seconds, and derives their pacing limit. */
final class SubmitterCount {
    /** The period of a session that has never submitted. */
    static final long NO_PERIOD = Long.MIN_VALUE;

    private static final long PERIOD_NS = 1_000_000_000;

    /** Fewer sessions are never paced. The limit rises in steps of this many, so that it rarely changes. */
    private static final int SESSIONS_PER_STEP = 32;

    /** At the limit a loop gets 10,000 frames a second, which take about a fifth of its time with TLS. */
    private static final int MICROS_PER_SESSION = 100;

    /** An overloaded leader needs the time for commands. Clients use the higher limit only while their frames queue. */
    private static final int OVERLOAD_MICROS_PER_SESSION = 400;

    /** The higher limit ends the overload, so it must outlast it. */
    private static final int OVERLOAD_PERIOD_COUNT = 10;

    private static final int MAX_INTERVAL_MICROS = 200_000;

    private long period = NO_PERIOD;
    private long overloadEndPeriod = NO_PERIOD;
    private int currentCount;
    private int previousCount;

    /** Counts a session whose previous submission was in {@code lastPeriod}, and returns the period of this one. */
    long recordSubmission(long lastPeriod, long nowNs) {
        long nowPeriod = Math.floorDiv(nowNs, PERIOD_NS);
        if (nowPeriod != period) {
            previousCount = nowPeriod == period + 1 ? currentCount : 0;
            currentCount = 0;
            period = nowPeriod;
        }
        currentCount += lastPeriod == period ? 0 : 1;
        return period;
    }

    /** Reports that commands wait for the preparation window, in the period of the latest submission. */
    void recordOverload() {
        overloadEndPeriod = period + OVERLOAD_PERIOD_COUNT;
    }

    /** Returns the longest interval that a client should leave between two frames; 0 with few sessions. */
    int getMaxIntervalMicros() {
        int count = Math.max(currentCount, previousCount);
        int microsPerSession = period < overloadEndPeriod ? OVERLOAD_MICROS_PER_SESSION : MICROS_PER_SESSION;
        return Math.min(MAX_INTERVAL_MICROS, (count - count % SESSIONS_PER_STEP) * microsPerSession);
    }
}
