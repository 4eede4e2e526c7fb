package io.ruthven.server.sequencer.peer;

import java.util.OptionalLong;

/**
 * The distance to a peer: the shortest of its recent round trips. It outlasts a connection, and follows a longer route
 * within two windows.
 */
final class DistanceEstimator {
    /** Statuses arrive ten times a second. */
    static final int WINDOW_SAMPLE_COUNT = 300;

    private long previousMinMs = Long.MAX_VALUE;
    private long currentMinMs = Long.MAX_VALUE;
    private int sampleCount;

    void addSample(long roundTripMs) {
        currentMinMs = Math.min(currentMinMs, roundTripMs);
        if (++sampleCount == WINDOW_SAMPLE_COUNT) {
            previousMinMs = currentMinMs;
            currentMinMs = Long.MAX_VALUE;
            sampleCount = 0;
        }
    }

    /** Is empty until the first window is complete, because the first round trips of a process are slow. */
    OptionalLong findDistanceMs() {
        return previousMinMs == Long.MAX_VALUE
                ? OptionalLong.empty()
                : OptionalLong.of(Math.min(previousMinMs, currentMinMs));
    }
}
