package io.ruthven.server.process;

import io.ruthven.protocol.Slabs;
import io.ruthven.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Gives a collector without generations the effects of a fixed young generation. Left alone, it would allocate through
 * the whole heap before its first cycle: every page would become resident, and the heap's usage would say nothing about
 * the state's size. See journal/design/concurrent-collector.md.
 */
final class CollectionTrigger {
    static final long MIN_GARBAGE_BYTES = 512 << 20;
    private static final long INTERVAL_NS = 100_000_000;

    private final LongSupplier usedBytes;
    private final LongSupplier slabBytes;
    private final Runnable collector;
    private final long maxHeapBytes;
    private volatile Sample lastCollection;

    private record Sample(long usedBytes, long slabBytes) {}

    /** {@code slabBytes} counts every slab ever allocated. {@code collector} blocks for one cycle. */
    CollectionTrigger(long maxHeapBytes, LongSupplier usedBytes, LongSupplier slabBytes, Runnable collector) {
        this.usedBytes = usedBytes;
        this.slabBytes = slabBytes;
        this.collector = collector;
        this.maxHeapBytes = maxHeapBytes;
        this.lastCollection = new Sample(usedBytes.getAsLong(), slabBytes.getAsLong());
    }

    /** Runs on {@code loop}, which it blocks during each cycle. */
    static CollectionTrigger start(EventLoop loop) {
        CollectionTrigger trigger = new CollectionTrigger(
                Runtime.getRuntime().maxMemory(), HeapMonitor::getUsedBytes, Slabs::getAllocatedBytes, System::gc);
        loop.execute(() -> trigger.collectPeriodically(loop));
        return trigger;
    }

    /** Estimates the bytes that a collection would leave: those that the last one left, and newer slabs. Thread-safe. */
    long estimateRetainedBytes() {
        Sample last = lastCollection;
        return Math.min(usedBytes.getAsLong(), last.usedBytes + slabBytes.getAsLong() - last.slabBytes);
    }

    /** A cycle's cost grows with the retained bytes, so the garbage that starts one does too. */
    void collectIfDue() {
        long garbageLimitBytes = Math.min(maxHeapBytes / 8, Math.max(MIN_GARBAGE_BYTES, lastCollection.usedBytes / 3));
        long growthBytes = usedBytes.getAsLong() - lastCollection.usedBytes;
        if (growthBytes >= garbageLimitBytes) {
            collector.run();
        }
        // The usage also falls after a cycle that something else has started.
        if (growthBytes >= garbageLimitBytes || growthBytes < 0) {
            lastCollection = new Sample(usedBytes.getAsLong(), slabBytes.getAsLong());
        }
    }

    private void collectPeriodically(EventLoop loop) {
        collectIfDue();
        loop.schedule(INTERVAL_NS, () -> collectPeriodically(loop));
    }
}
