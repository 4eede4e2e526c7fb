package io.ruthven.server;

import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.function.Consumer;

/**
 * Starts a concurrent collection after a fixed amount of allocation, and reports whether the rest is near the limit.
 *
 * <p>Left alone, the collector lets garbage fill the whole heap first. Every allocation then touches a new page, and
 * the process occupies many times its live data.
 */
final class HeapMonitor {
    private static final long INTERVAL_NS = 100_000_000;
    private static final long MIN_GARBAGE_BYTES = 320 << 20;
    private static final double GARBAGE_FRACTION = 0.05;

    /** The rest must hold the cuts and the checkpoint of an end of day. */
    private static final double MAX_RETAINED_FRACTION = 0.8;

    /** A replica that refuses fills allocates too little to notice otherwise that memory was released. */
    private static final int SAMPLES_PER_COLLECTION_WHEN_LOW = 10;

    private final EventLoop loop;
    private final Consumer<Boolean> onMemoryLow;
    private long retainedBytes;
    private long sampleCount;

    private HeapMonitor(EventLoop loop, Consumer<Boolean> onMemoryLow) {
        this.loop = loop;
        this.onMemoryLow = onMemoryLow;
    }

    static void start(Platform platform, Consumer<Boolean> onMemoryLow) {
        EventLoop loop = platform.startEventLoop("heap-monitor", 0);
        loop.execute(new HeapMonitor(loop, onMemoryLow)::samplePeriodically);
    }

    private void samplePeriodically() {
        long usedBytes = measureUsedBytes();
        retainedBytes = Math.min(retainedBytes, usedBytes);
        if (usedBytes - retainedBytes > Math.max(MIN_GARBAGE_BYTES, (long) (GARBAGE_FRACTION * retainedBytes))
                || (isNearLimit(usedBytes) && ++sampleCount % SAMPLES_PER_COLLECTION_WHEN_LOW == 0)) {
            System.gc();
            retainedBytes = measureUsedBytes();
        }
        onMemoryLow.accept(isNearLimit(retainedBytes));
        loop.schedule(INTERVAL_NS, this::samplePeriodically);
    }

    private static boolean isNearLimit(long byteCount) {
        return byteCount > MAX_RETAINED_FRACTION * Runtime.getRuntime().maxMemory();
    }

    private static long measureUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
