package io.ruthven.runtime.nio;

/** A leaky bucket that tells whether a loop has been receiving more than 20 MB/s. A burst of 1 MB does not count. */
final class InputMeter {
    private static final long NS_PER_BYTE = 50;
    private static final long HEAVY_LEVEL_NS = 50_000_000;
    private static final long MAX_LEVEL_NS = 200_000_000;

    /** The time at which the bucket is empty. */
    private long emptyNs;

    InputMeter(long nowNs) {
        emptyNs = nowNs;
    }

    void recordBytes(int byteCount, long nowNs) {
        emptyNs = nowNs + Math.min(Math.max(0, emptyNs - nowNs) + byteCount * NS_PER_BYTE, MAX_LEVEL_NS);
    }

    boolean isHeavy(long nowNs) {
        return emptyNs - nowNs > HEAVY_LEVEL_NS;
    }
}
