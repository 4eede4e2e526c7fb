package io.ruthven.server.process;

import io.ruthven.protocol.Slabs;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.Replica;
import io.ruthven.server.sequencer.apply.HeapBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops fills as soon as the retained memory exceeds the limit, because page splits and copies can use up the reserve for
 * an end of day during one collection. Resumes them once the whole heap is below it. It never waits for a collection.
 */
final class HeapMonitor {
    /** The figures of a heap, in bytes, and its collector. */
    record Heap(LongSupplier usedBytes, LongSupplier retainedBytes, Supplier<Future<?>> collector) {}

    private static final long COLLECTION_INTERVAL_NS = 500_000_000;
    private static final long MIN_INTERVAL_NS = 5_000_000;
    /** A new page for each of 600,000 fills per second. */
    private static final long MAX_GROWTH_BYTES_PER_NS = 4;

    /** The rest must hold the cuts and the checkpoint of an end of day. */
    private static final double MAX_USED_FRACTION = 0.8;

    /** Admitted fills still apply after the limit is reached. The {@link HeapBudget} keeps their pages within this. */
    private static final long MAX_IN_FLIGHT_BYTES = 448 << 20;

    /** An allocation of this share of the heap fits in that rest, so an end of day can rebuild a small cut at the limit. */
    private static final double RESERVED_FRACTION = 0.05;

    /** A cut of this share of the heap fits in that rest. A larger one lowers the limit by the excess. */
    private static final double RESERVED_CUT_FRACTION = 0.12;

    private final Heap heap;
    private final LongSupplier limit;
    private final Consumer<Boolean> onMemoryLow;
    private @Nullable Future<?> collection;
    private long collectionDelayNs;
    private boolean isLow;
    private volatile long slabLimitBytes;

    HeapMonitor(Heap heap, LongSupplier limit, Consumer<Boolean> onMemoryLow) {
        this.heap = heap;
        this.limit = limit;
        this.onMemoryLow = onMemoryLow;
    }

    static void startMonitor(Platform platform, long pretouchBytes, Replica replica) {
        EventLoop loop = platform.startEventLoop("heap-monitor", 0);
        loop.execute(() -> {
            long maxHeapBytes = Runtime.getRuntime().maxMemory();
            Heap heap = new Heap(
                    HeapMonitor::getUsedBytes,
                    HeapTuning.startThreads(platform, pretouchBytes),
                    () -> CompletableFuture.runAsync(System::gc));
            HeapMonitor monitor = new HeapMonitor(
                    heap, () -> computeLimitBytes(maxHeapBytes, replica.getNextCutBytes()), replica::setMemoryLow);
            monitor.samplePeriodically(loop);
            replica.setHeapBudget(new HeapBudget(monitor::getHeadroomBytes, computeAllowanceBytes(maxHeapBytes)));
        });
    }

    /** Returns the distance to the limit at the last sample, less the slabs allocated since. Thread-safe. */
    long getHeadroomBytes() {
        return slabLimitBytes - Slabs.getAllocatedBytes();
    }

    private void samplePeriodically(EventLoop loop) {
        loop.schedule(takeSample(), () -> samplePeriodically(loop));
    }

    /** Returns the nanoseconds until the next sample: the shortest time in which the heap can reach the limit. */
    long takeSample() {
        boolean hasCollected = collection != null && collection.isDone();
        if (hasCollected) {
            collection = null;
            collectionDelayNs = COLLECTION_INTERVAL_NS;
        }
        long limitBytes = limit.getAsLong();
        long slabBytes = Slabs.getAllocatedBytes();
        long freeBytes = limitBytes - heap.retainedBytes.getAsLong();
        slabLimitBytes = slabBytes + freeBytes;
        boolean isAboveLimit = heap.usedBytes.getAsLong() > limitBytes;
        if (isLow != (freeBytes < 0 || (isAboveLimit && (isLow || hasCollected)))) {
            isLow = !isLow;
            onMemoryLow.accept(isLow);
        }
        // A replica that refuses fills allocates too little to cause a collection that would show released memory.
        if (isAboveLimit && collection == null && collectionDelayNs == 0) {
            collection = heap.collector.get();
        }
        long intervalNs = collection != null
                ? MIN_INTERVAL_NS
                : Math.max(MIN_INTERVAL_NS, Math.min(COLLECTION_INTERVAL_NS, freeBytes / MAX_GROWTH_BYTES_PER_NS));
        collectionDelayNs = Math.max(0, collectionDelayNs - intervalNs);
        return intervalNs;
    }

    /** Returns the heap usage above which fills are refused, so that a cut of {@code cutBytes} still fits. */
    static long computeLimitBytes(long maxHeapBytes, long cutBytes) {
        return (long) (MAX_USED_FRACTION * maxHeapBytes)
                - computeAllowanceBytes(maxHeapBytes)
                - Math.max(0, cutBytes - (long) (RESERVED_CUT_FRACTION * maxHeapBytes));
    }

    private static long computeAllowanceBytes(long maxHeapBytes) {
        return Math.min(maxHeapBytes / 10, MAX_IN_FLIGHT_BYTES);
    }

    /** Returns whether {@code byteCount} more bytes can be allocated without stopping fills. May block for a collection. */
    static boolean hasFreeBytes(long byteCount) {
        return byteCount <= RESERVED_FRACTION * Runtime.getRuntime().maxMemory() || fitsAfterCollection(byteCount);
    }

    private static boolean fitsAfterCollection(long byteCount) {
        if (!fitsBelowLimit(byteCount)) {
            System.gc();
        }
        return fitsBelowLimit(byteCount);
    }

    private static boolean fitsBelowLimit(long byteCount) {
        return getUsedBytes() + byteCount
                <= computeLimitBytes(Runtime.getRuntime().maxMemory(), 0);
    }

    static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
