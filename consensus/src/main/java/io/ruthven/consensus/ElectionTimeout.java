package io.ruthven.consensus;

/**
 * The silence after which a follower suspects its leader. It is the configured election timeout, but rises to the
 * quorum timeout while stalls are likely: after a start-up with a stall, and while this voter or its leader stalls
 * repeatedly. The constants are derived in journal/failure-detection.md.
 */
final class ElectionTimeout {
    /** If this voter stalled while it loaded its classes, a leader that started at the same time will too. */
    static final long START_UP_NS = 5_000_000_000L;

    private static final double STALL_DECAY_NS = 60e9;

    /** Stepping down late costs little: it matters only to a leader that can send but not receive. */
    private static final int QUORUM_EXTENSION_FACTOR = 4;

    private final RaftSettings settings;
    private final long minTimeoutNs;
    private final long maxTimeoutNs;
    private long startUpEndNs;
    private boolean hasStalled;

    /** The exponentially decaying sum of recent stalls, as of {@link #lastStallNs}. */
    private long stallSumNs;

    private long lastStallNs;

    ElectionTimeout(RaftSettings settings) {
        this.settings = settings;
        minTimeoutNs = settings.electionTimeoutNs();
        maxTimeoutNs = Math.max(minTimeoutNs, settings.quorumTimeoutNs());
    }

    long getTimeoutNs(long nowNs) {
        return hasStalled && nowNs < startUpEndNs ? maxTimeoutNs : computeStallTimeoutNs(nowNs);
    }

    /** Returns whether a leader that no quorum has answered for {@code silenceNs} should step down. */
    boolean isQuorumLost(long silenceNs, long nowNs) {
        long excessNs = silenceNs - settings.quorumTimeoutNs();
        return excessNs > 0 && excessNs > QUORUM_EXTENSION_FACTOR * (computeStallTimeoutNs(nowNs) - minTimeoutNs);
    }

    /** Reports that a leader or a candidate exists. The first report begins the start-up period. */
    void recordContact(long nowNs) {
        if (startUpEndNs == 0) {
            startUpEndNs = nowNs + START_UP_NS;
        }
    }

    /**
     * Records the time between two ticks, or between two messages of one leader. Returns true if it is the stall that
     * raises the timeout above the configured one. One stall alone never does, however long it is.
     */
    boolean recordInterval(long intervalNs, long nowNs) {
        long stallNs = intervalNs - 2 * settings.heartbeatIntervalNs();
        hasStalled |= stallNs > 0;
        if (stallNs <= 0 || startUpEndNs == 0) {
            return false;
        }
        boolean wasMinimal = computeStallTimeoutNs(nowNs) == minTimeoutNs;
        stallSumNs = computeStallSumNs(nowNs) + Math.min(stallNs, minTimeoutNs);
        lastStallNs = nowNs;
        return wasMinimal && computeStallTimeoutNs(nowNs) > minTimeoutNs;
    }

    private long computeStallTimeoutNs(long nowNs) {
        return Math.max(minTimeoutNs, Math.min(maxTimeoutNs, computeStallSumNs(nowNs) - minTimeoutNs));
    }

    private long computeStallSumNs(long nowNs) {
        return (long) (stallSumNs * StrictMath.exp((lastStallNs - nowNs) / STALL_DECAY_NS));
    }
}
