package io.ruthven.server.process;

import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** Starts the threads that keep page faults in the heap away from a process's latency. */
public final class HeapTuning {
    /** G1 has its young generation at the end of the heap. */
    private static final long YOUNG_GENERATION_BYTES = 512 << 20;
    /** Shenandoah copies live objects to the end of the heap. */
    private static final long EVACUATION_BYTES = 64 << 20;

    private HeapTuning() {}

    /** Starts the threads for the remaining life of a process that has no replica. */
    public static void startThreads(long pretouchBytes) {
        var unused = startThreads(
                new NioPlatform(
                        null,
                        error -> LoggerFactory.getLogger(HeapTuning.class).warn("Heap tuning has stopped", error)),
                pretouchBytes);
    }

    /**
     * Runs until {@code platform} closes. Returns a thread-safe estimate of the bytes that a collection would leave.
     *
     * @param pretouchBytes the heap to make resident at once; 0 touches nothing in advance
     */
    public static LongSupplier startThreads(Platform platform, long pretouchBytes) {
        Optional<MemoryPoolMXBean> oldGeneration = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().matches(".*(Old|Tenured) Gen"))
                .findAny();
        LongSupplier occupiedBytes = oldGeneration
                .<LongSupplier>map(pool -> () -> pool.getUsage().getUsed())
                .orElse(HeapMonitor::getUsedBytes);
        if (pretouchBytes > 0) {
            long limitBytes = Runtime.getRuntime().maxMemory() / 8;
            HeapHeadroom.startPopulating(
                    platform.startEventLoop("pretouch", 0),
                    occupiedBytes,
                    Math.min(limitBytes, pretouchBytes),
                    Math.min(limitBytes, oldGeneration.isPresent() ? YOUNG_GENERATION_BYTES : EVACUATION_BYTES));
        }
        return oldGeneration.isPresent()
                ? occupiedBytes
                : CollectionTrigger.start(platform.startEventLoop("gc-trigger", 0))::estimateRetainedBytes;
    }
}
