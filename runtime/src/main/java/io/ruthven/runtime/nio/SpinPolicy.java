package io.ruthven.runtime.nio;

/**
 * Decides whether a loop polls or blocks between events. It polls only during a sustained series of events, so the
 * heartbeats of an idle replica cost no more than their handling.
 */
final class SpinPolicy {
    private static final int MIN_SERIES_LENGTH = 16;
    private static final int MAX_SERIES_LENGTH = 256;

    private final long spinNs;
    private long lastEventNs;
    private long seriesLength;

    /** A gap of {@code spinNs} between two events ends a series. */
    SpinPolicy(long spinNs, long nowNs) {
        this.spinNs = spinNs;
        this.lastEventNs = nowNs;
    }

    void recordEvent(long nowNs) {
        // Halving, unlike a reset, resumes polling at once after a single slow sync under load.
        seriesLength = nowNs - lastEventNs < spinNs ? Math.min(seriesLength + 1, MAX_SERIES_LENGTH) : seriesLength / 2;
        lastEventNs = nowNs;
    }

    boolean shouldSpin(long nowNs) {
        return seriesLength >= MIN_SERIES_LENGTH && nowNs - lastEventNs < spinNs;
    }
}
