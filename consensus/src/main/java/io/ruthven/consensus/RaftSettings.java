package io.ruthven.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Timeouts and bounds. No safety property depends on them.
 *
 * @param heartbeatIntervalNs the time between two leadership checks, each of which is a message to every follower
 * @param electionTimeoutNs how long a follower runs without a message from the leader before it campaigns
 * @param quorumTimeoutNs how long a leader, a read index request or a leadership transfer waits for a quorum
 * @param diskTimeoutNs how long a leader continues while none of its own log writes completes
 * @param maxAppendBytes the payload bytes in one message, unless a single entry is larger
 * @param maxInFlightBytes the payload bytes sent to one follower and not yet durable there
 */
public record RaftSettings(
        long heartbeatIntervalNs,
        long electionTimeoutNs,
        long quorumTimeoutNs,
        long diskTimeoutNs,
        int maxAppendBytes,
        int maxInFlightBytes) {

    /** The reasons for these values are in journal/design/failure-detection.md. */
    public static final RaftSettings DEFAULT = new RaftSettings(
            MILLISECONDS.toNanos(20),
            MILLISECONDS.toNanos(140),
            MILLISECONDS.toNanos(1000),
            MILLISECONDS.toNanos(3000),
            512 << 10,
            8 << 20);

    public RaftSettings {
        if (heartbeatIntervalNs <= 0 || electionTimeoutNs < 3 * heartbeatIntervalNs) {
            throw new IllegalArgumentException("electionTimeoutNs " + electionTimeoutNs
                    + " must be at least 3 times a positive heartbeatIntervalNs " + heartbeatIntervalNs);
        }
    }

    /** Returns the longest time that an idle host may leave between two calls of {@link RaftNode#tick}. */
    public long getTickIntervalNs() {
        return heartbeatIntervalNs / 2;
    }

    /** Returns the silence of its quorum after which a leader tells the followers: two heartbeats and a tick. */
    long getUnansweredTimeoutNs() {
        return 2 * heartbeatIntervalNs + getTickIntervalNs();
    }

    public RaftSettings withByteLimits(int newMaxAppendBytes, int newMaxInFlightBytes) {
        return new RaftSettings(
                heartbeatIntervalNs,
                electionTimeoutNs,
                quorumTimeoutNs,
                diskTimeoutNs,
                newMaxAppendBytes,
                newMaxInFlightBytes);
    }
}
