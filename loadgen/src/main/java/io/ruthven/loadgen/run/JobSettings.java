package io.ruthven.loadgen.run;

import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.Partition;
import java.time.Duration;

/**
 * The parameters of the main job in one generator process.
 *
 * @param cutInterval zero for the control run, which takes no cut while it measures
 * @param sendInterval the minimum time between two batches of one gateway
 * @param pollingLoopCount the number of polling event loops for the gateways; zero selects one blocking loop
 * @param timeout the longest wait without progress
 */
public record JobSettings(
        long seed,
        Book.Size bookSize,
        Partition partition,
        int gatewayCount,
        long fillsPerSecond,
        Traffic traffic,
        IdFormat idFormat,
        Duration warmUp,
        Duration duration,
        Duration cutInterval,
        Duration sendInterval,
        int pollingLoopCount,
        Duration timeout) {
    public static final int MAX_PARTITION_COUNT = 32;

    private static final int MIN_SOURCES_PER_PARTITION = 2000;

    /** The sources of the opening balances and of a scenario's own gateways. */
    private static final int RESERVED_SOURCE_COUNT = 1000;

    private static final int MAX_SOURCE_ID = 65_000;

    private static final int MAX_GATEWAY_COUNT = 4000;

    public JobSettings {
        checkRange("gateways", gatewayCount, 1, MAX_GATEWAY_COUNT);
        checkRange(
                "partition",
                partition.index() + 1L,
                1,
                Math.min(MAX_PARTITION_COUNT, MAX_SOURCE_ID / countSources(gatewayCount, idFormat)));
        checkRange("rate", fillsPerSecond, 1, 100_000_000);
        checkRange(
                "duration in ms", duration.toMillis(), 100, Duration.ofDays(1).toMillis());
        checkRange("polling loops", pollingLoopCount, 0, 64);
    }

    /** Returns a number of polling loops that leaves most cores to the replicas. From 100 gateways on, nearly each fill takes a write and a read of its own, which would saturate three loops. */
    public static int choosePollingLoopCount(int gatewayCount, boolean isHighRate) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return gatewayCount >= 100 ? Math.min(8, coreCount / 4) : Math.min(isHighRate ? 5 : 3, coreCount / 6);
    }

    /** Returns the lowest source of this partition. */
    public int getFirstSourceId() {
        return partition.index() * getSourcesPerPartition() + 1;
    }

    public int getSourcesPerPartition() {
        return countSources(gatewayCount, idFormat);
    }

    private static int countSources(int gatewayCount, IdFormat idFormat) {
        return Math.max(MIN_SOURCES_PER_PARTITION, gatewayCount * idFormat.getSourceCount() + RESERVED_SOURCE_COUNT);
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s is %d; expected %d to %d".formatted(name, value, min, max));
        }
    }
}
