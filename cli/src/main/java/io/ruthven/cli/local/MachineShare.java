package io.ruthven.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides one machine among the processes of a sharded local cluster, each of which would assume that it runs alone. */
record MachineShare(long memoryBytes, int coreCount, int replicaCount, int shardCount) {
    /** The rest is for the clients, the page cache and native memory. */
    private static final int HEAP_PERCENT = 65;

    private static final int REPLICA_WEIGHT = 3;
    private static final int SHARD_WEIGHT = 4;
    private static final long MIN_HEAP_MEBIBYTES = 512;

    /** The limit of bin/jvm/server.options. */
    private static final long MAX_HEAP_MEBIBYTES = 24 << 10;

    static MachineShare ofThisMachine(int replicaCount, int shardCount) {
        return new MachineShare(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                Runtime.getRuntime().availableProcessors(),
                replicaCount,
                shardCount);
    }

    long getHeapMebibytes(boolean isShard) {
        long weightSum = (long) REPLICA_WEIGHT * replicaCount + (long) SHARD_WEIGHT * shardCount;
        long share = (memoryBytes >> 20) * HEAP_PERCENT / 100 * (isShard ? SHARD_WEIGHT : REPLICA_WEIGHT) / weightSum;
        return Math.max(MIN_HEAP_MEBIBYTES, Math.min(share, MAX_HEAP_MEBIBYTES));
    }

    /** Rendering runs at low priority, so the shard servers together may use every core. */
    int getShardCoreCount() {
        return Math.max(1, coreCount / shardCount);
    }
}
