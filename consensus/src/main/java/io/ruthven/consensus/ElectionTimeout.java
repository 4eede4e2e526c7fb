package io.ruthven.consensus;

/**
 * The silence after which a follower suspects its leader. It is the configured election timeout, but rises to the
 * quorum timeout while stalls are likely: after a start-up with a stall, and while both this voter and its leader
 * observe repeated stalls or compete for their CPUs. The constants are derived in journal/design/failure-detection.md.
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
    private final StallSum allStalls = new StallSum();

    /** Excludes the silences of other leaders, which do not predict this voter's. */
    private final StallSum ownStalls = new StallSum();

    private long startUpEndNs;
    private boolean hasStalled;
    private boolean isCpuContended;

    ElectionTimeout(RaftSettings settings) {
        this.settings = settings;
        minTimeoutNs = settings.electionTimeoutNs();
        maxTimeoutNs = Math.max(minTimeoutNs, settings.quorumTimeoutNs());
    }

    /**
     * {@code leaderLimitNs} is the leader's {@link #getSilenceLimitNs}. Stalls that the leader has not observed affect
     * only a minority, which cannot win a pre-vote, so they must not delay a failover.
     */
    long getTimeoutNs(long leaderLimitNs, long nowNs) {
        return hasStalled && nowNs < startUpEndNs
                ? maxTimeoutNs
                : Math.min(allStalls.computeTimeoutNs(nowNs), Math.max(minTimeoutNs, leaderLimitNs));
    }

    void setCpuContended(boolean isContended) {
        isCpuContended = isContended;
    }

    long getSilenceLimitNs(long nowNs) {
        return ownStalls.computeTimeoutNs(nowNs);
    }

    /** Returns whether a leader that no quorum has answered for {@code silenceNs} should step down. */
    boolean isQuorumLost(long silenceNs, long nowNs) {
        long excessNs = silenceNs - settings.quorumTimeoutNs();
        return excessNs > 0 && excessNs > QUORUM_EXTENSION_FACTOR * (allStalls.computeTimeoutNs(nowNs) - minTimeoutNs);
    }

    /** Reports that a leader or a candidate exists. The first report begins the start-up period. */
    void recordContact(long nowNs) {
        if (startUpEndNs == 0) {
            startUpEndNs = nowNs + START_UP_NS;
        }
    }

    /** Returns true if {@code intervalNs} is the stall that raises {@link #getSilenceLimitNs} above the minimum. */
    boolean recordOwnInterval(long intervalNs, long nowNs) {
        allStalls.addInterval(intervalNs, nowNs);
        return ownStalls.addInterval(intervalNs, nowNs);
    }

    /** Records the time between two messages of one leader. */
    void recordLeaderInterval(long intervalNs, long nowNs) {
        allStalls.addInterval(intervalNs, nowNs);
    }

    /** An exponentially decaying sum of stalls. After start-up, one stall alone never raises its timeout. */
    private final class StallSum {
        private long sumNs;
        private long lastStallNs;

        /** A busy machine also stalls when the first load arrives, so its start-up lasts until its stalls pause. */
        private long prolongedStartUpEndNs;

        /** Returns true if {@code intervalNs} raises the timeout above the minimum. */
        boolean addInterval(long intervalNs, long nowNs) {
            long stallNs = intervalNs - 2 * settings.heartbeatIntervalNs();
            hasStalled |= stallNs > 0;
            if (stallNs <= 0 || startUpEndNs == 0) {
                return false;
            }
            boolean wasMinimal = computeTimeoutNs(nowNs) == minTimeoutNs;
            sumNs = computeSumNs(nowNs) + Math.min(stallNs, minTimeoutNs);
            lastStallNs = nowNs;
            if (nowNs < Math.max(startUpEndNs, prolongedStartUpEndNs)) {
                prolongedStartUpEndNs = nowNs + START_UP_NS;
            }
            return wasMinimal && computeTimeoutNs(nowNs) > minTimeoutNs;
        }

        long computeTimeoutNs(long nowNs) {
            if (isCpuContended || nowNs < prolongedStartUpEndNs) {
                return maxTimeoutNs;
            }
            return Math.max(minTimeoutNs, Math.min(maxTimeoutNs, computeSumNs(nowNs) - minTimeoutNs));
        }

        private long computeSumNs(long nowNs) {
            return (long) (sumNs * StrictMath.exp((lastStallNs - nowNs) / STALL_DECAY_NS));
        }
    }
}
