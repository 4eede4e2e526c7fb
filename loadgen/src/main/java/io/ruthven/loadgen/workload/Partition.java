package io.ruthven.loadgen.workload;

/** One of {@code count} generator processes that drive one cluster, each with its own accounts and sources. */
public record Partition(int index, int count) {
    public static final Partition SINGLE = new Partition(0, 1);

    /** Returns the index among all partitions' gateways of this partition's gateway {@code localIndex}. */
    public int getGatewayIndex(int localIndex) {
        return localIndex * count + index;
    }
}
