package io.ruthven.server.process;

import io.ruthven.runtime.EventLoop;
import java.util.function.Consumer;

/** Reports whether the heap stays near its limit after a collection. */
record HeapMonitor(EventLoop loop, Consumer<Boolean> onMemoryLow) {
    private static final long INTERVAL_NS = 500_000_000;

    /** The rest must hold the cuts and the checkpoint of an end of day. */
    private static final double MAX_USED_FRACTION = 0.8;

    void samplePeriodically() {
        onMemoryLow.accept(isNearLimit() && isNearLimitAfterCollection());
        loop.schedule(INTERVAL_NS, this::samplePeriodically);
    }

    /** A replica that refuses fills allocates too little to cause a collection that would show released memory. */
    private static boolean isNearLimitAfterCollection() {
        System.gc();
        return isNearLimit();
    }

    private static boolean isNearLimit() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() > MAX_USED_FRACTION * runtime.maxMemory();
    }
}
