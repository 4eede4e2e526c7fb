package io.ruthven.client;

/**
 * Decides how long commands accumulate before they are sent as one frame. A frame costs the leader as much as dozens of
 * fills, and the network two packets. See journal/design/many-gateways.md.
 */
final class FramePacer {
    /** A frame of this size is worth its cost on any leader, and rarely exceeds one of its batches of 128 commands. */
    static final int FULL_FRAME_COMMAND_COUNT = 112;

    /** Frames are paced once this many commands are unanswered, or those in flight span {@link #MIN_PACED_SPAN_NS}. */
    private static final int MIN_PACED_COMMANDS = 8;

    private static final long MIN_PACED_SPAN_NS = 2_000_000;

    /** The interval between paced frames is the span divided by this, up to {@link #MAX_PACING_INTERVAL_NS}. */
    private static final int MIN_FRAMES_PER_SPAN = 3;

    static final long MAX_PACING_INTERVAL_NS = 2_000_000;

    /** A short span has only two frames: in a burst, the leader saves more time than the commands wait. */
    private static final long MAX_HALF_SPAN_INTERVAL_NS = 1_500_000;

    /** Overrides these limits, so that the frames sent to a silent leader grow with the logarithm of the silence. */
    private static final int MAX_FRAMES_PER_SPAN = 16;

    /** On a replica with many submitting sessions, the interval is this multiple of the queueing delay. */
    private static final int QUEUEING_DELAY_FACTOR = 2;

    /** The estimate of that delay follows a rise at once, and loses this fraction with each faster response. */
    private static final int DECAY_DIVISOR = 8;

    private long minLatencyNs = Long.MAX_VALUE;
    private long queueingDelayNs;
    private long lastSendNs;

    FramePacer(long nowNs) {
        lastSendNs = nowNs;
    }

    /** Returns the minimum interval after the newest of the frames in flight, which were sent within {@code spanNs}. */
    static long computePipelineIntervalNs(long spanNs, int pendingCommandCount) {
        if (spanNs < MIN_PACED_SPAN_NS && pendingCommandCount < MIN_PACED_COMMANDS) {
            return 0;
        }
        long intervalNs = Math.max(
                Math.min(spanNs / 2, MAX_HALF_SPAN_INTERVAL_NS),
                Math.min(spanNs / MIN_FRAMES_PER_SPAN, MAX_PACING_INTERVAL_NS));
        return Math.max(intervalNs, spanNs / MAX_FRAMES_PER_SPAN);
    }

    /** Forgets the latency of the previous route. The queueing delay stays, because all clients move together. */
    void resetRoute() {
        minLatencyNs = Long.MAX_VALUE;
    }

    void recordSend(long nowNs) {
        lastSendNs = nowNs;
    }

    /** Records the time from a frame to its results. Whatever exceeds the minimum was spent in a queue. */
    void recordLatency(long latencyNs) {
        minLatencyNs = Math.min(minLatencyNs, latencyNs);
        queueingDelayNs = Math.max(latencyNs - minLatencyNs, queueingDelayNs - queueingDelayNs / DECAY_DIVISOR);
    }

    /**
     * Returns how long a frame that is not full must still wait; not positive if it may be sent.
     *
     * @param maxIntervalNs the limit that the replica has announced
     * @param oldestAgeNs for how long the oldest frame in flight has been unanswered, or 0
     */
    long computeContentionDelayNs(long nowNs, long maxIntervalNs, long oldestAgeNs) {
        long delayNs = Math.max(queueingDelayNs, oldestAgeNs - minLatencyNs);
        return Math.min(maxIntervalNs, QUEUEING_DELAY_FACTOR * delayNs) - (nowNs - lastSendNs);
    }
}
