package io.ruthven.server.process;

import io.ruthven.runtime.EventLoop;
import java.util.function.Consumer;

/** Measures how much of the heap stays in use after a collection. {@link HeapGrowthMonitor} covers the time between samples. */
record HeapMonitor(EventLoop loop, Consumer<Boolean> onMemoryLow) {
    private static final long INTERVAL_NS = 500_000_000;

    /** The rest must hold the cuts and the checkpoint of an end of day. */
    private static final double MAX_USED_FRACTION = 0.8;

    /** Admitted fills still apply after the limit is reached. This holds a split or copied page for each of 65,536. */
    private static final long MAX_IN_FLIGHT_BYTES = 448 << 20;

    /** An allocation of this share of the heap fits in that rest, so an end of day can rebuild a small cut at the limit. */
    private static final double RESERVED_FRACTION = 0.05;

    void samplePeriodically() {
        onMemoryLow.accept(!fitsAfterCollection(0));
        loop.schedule(INTERVAL_NS, this::samplePeriodically);
    }

    /** Returns the heap usage above which fills are refused. */
    static long computeLimitBytes(long maxHeapBytes) {
        return (long) (MAX_USED_FRACTION * maxHeapBytes) - Math.min(maxHeapBytes / 10, MAX_IN_FLIGHT_BYTES);
    }

    /** Returns whether {@code byteCount} more bytes can be allocated without stopping fills. May block for a collection. */
    static boolean hasFreeBytes(long byteCount) {
        return byteCount <= RESERVED_FRACTION * Runtime.getRuntime().maxMemory() || fitsAfterCollection(byteCount);
    }

    /** A replica that refuses fills allocates too little to cause a collection that would show released memory. */
    private static boolean fitsAfterCollection(long byteCount) {
        if (!fitsBelowLimit(byteCount)) {
            System.gc();
        }
        return fitsBelowLimit(byteCount);
    }

    private static boolean fitsBelowLimit(long byteCount) {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() + byteCount <= computeLimitBytes(runtime.maxMemory());
    }
}
