package io.ruthven.loadgen.cluster;

import io.ruthven.loadgen.workload.Partition;
import io.ruthven.protocol.slice.SliceRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the processes of one run divide the slices. Each process has the accounts of its own slices, so it can check
 * them without knowing the other processes' fills.
 *
 * @param workerCount the workers of each process
 * @param sharedCutInterval several processes request each cut together, when their wall clocks reach a multiple of this
 */
public record Consumers(Partition partition, int workerCount, Duration sharedCutInterval) {
    public static final Consumers SINGLE = new Consumers(Partition.SINGLE, 1, Duration.ZERO);

    List<SliceRange> listWorkerSlices(int sliceCount) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> SliceRange.ofWorker(
                        partition.index() * workerCount + index, partition.count() * workerCount, sliceCount))
                .toList();
    }

    SliceRange getPartitionSlices(int sliceCount) {
        return SliceRange.ofWorker(partition.index(), partition.count(), sliceCount);
    }
}
