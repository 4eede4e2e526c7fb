package io.ruthven.server.process;

import io.ruthven.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Stops fills as soon as the old generation, which holds the slabs, exceeds {@code limitBytes}. Page splits and copies
 * can otherwise use up the reserve for an end of day between two samples of {@link HeapMonitor}, or during its
 * collection. Only that monitor resumes fills.
 */
record HeapGrowthMonitor(LongSupplier oldGenerationBytes, long limitBytes, Consumer<Boolean> onMemoryLow) {
    private static final long MIN_INTERVAL_NS = 5_000_000;

    /** A new page for each of 600,000 fills per second. */
    private static final long MAX_GROWTH_BYTES_PER_NS = 4;

    /** {@code loop} must never block for a collection. Does nothing if the collector has no old generation. */
    static void startMonitor(EventLoop loop, Consumer<Boolean> onMemoryLow) {
        long limitBytes = HeapMonitor.computeLimitBytes(Runtime.getRuntime().maxMemory());
        loop.execute(() -> ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().endsWith("Old Gen"))
                .map(pool -> new HeapGrowthMonitor(() -> pool.getUsage().getUsed(), limitBytes, onMemoryLow))
                .forEach(monitor -> monitor.samplePeriodically(loop)));
    }

    private void samplePeriodically(EventLoop loop) {
        loop.schedule(takeSample(), () -> samplePeriodically(loop));
    }

    /** Returns the nanoseconds until the next sample: the shortest time in which the heap can reach the limit. */
    long takeSample() {
        long freeBytes = limitBytes - oldGenerationBytes.getAsLong();
        if (freeBytes < 0) {
            onMemoryLow.accept(true);
        }
        return Math.max(MIN_INTERVAL_NS, freeBytes / MAX_GROWTH_BYTES_PER_NS);
    }
}
