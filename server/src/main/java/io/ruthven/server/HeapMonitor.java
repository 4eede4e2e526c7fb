package io.ruthven.server;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Reports whether the heap that remained after the latest collection is near the limit. */
final class HeapMonitor {
    private static final long INTERVAL_NS = 500_000_000;

    /** The rest must hold the cuts and the checkpoint of an end of day. */
    private static final double MAX_RETAINED_FRACTION = 0.8;

    private final EventLoop loop;
    private final Consumer<Boolean> onSample;
    private final List<GarbageCollectorMXBean> collectors =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);
    private final List<String> heapPoolNames = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .toList();

    private HeapMonitor(EventLoop loop, Consumer<Boolean> onSample) {
        this.loop = loop;
        this.onSample = onSample;
    }

    static void start(Platform platform, Consumer<Boolean> onSample) {
        EventLoop loop = platform.startEventLoop("heap-monitor", 0);
        loop.execute(() -> new HeapMonitor(loop, onSample).samplePeriodically());
    }

    private void samplePeriodically() {
        long retainedBytes = collectors.stream()
                .map(GarbageCollectorMXBean::getLastGcInfo)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(GcInfo::getEndTime))
                .map(this::sumRetainedBytes)
                .orElse(0L);
        onSample.accept(
                retainedBytes > MAX_RETAINED_FRACTION * Runtime.getRuntime().maxMemory());
        loop.schedule(INTERVAL_NS, this::samplePeriodically);
    }

    private long sumRetainedBytes(GcInfo collection) {
        return collection.getMemoryUsageAfterGc().entrySet().stream()
                .filter(pool -> heapPoolNames.contains(pool.getKey()))
                .mapToLong(pool -> pool.getValue().getUsed())
                .sum();
    }
}
