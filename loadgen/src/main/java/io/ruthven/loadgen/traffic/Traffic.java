package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.workload.Partition;
import io.ruthven.loadgen.workload.RandomBits;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** How the rate varies with time and between gateways. Time is that of the clock, so all gateways have their bursts together. */
public enum Traffic {
    STEADY,

    /** Four bursts a second, each of 1 to 10 ms at ten times the mean rate. Half of the fills also arrive as copies. */
    BURSTY,
    /** Steady, but ten gateways send 40% of the fills, unless that is less than an equal share. */
    SKEWED;

    private static final int BUSY_GATEWAY_COUNT = 10;
    private static final double BUSY_GATEWAY_SHARE = 0.04;

    private static final long PERIOD_NS = 250_000_000;
    private static final long MIN_BURST_NS = 1_000_000;
    private static final long MAX_BURST_NS = 10_000_000;
    private static final double BURST_FACTOR = 10;
    private static final double BURST_SHARE = (MIN_BURST_NS + MAX_BURST_NS) / 2.0 / PERIOD_NS;
    private static final double BASE_FACTOR = (1 - BURST_FACTOR * BURST_SHARE) / (1 - BURST_SHARE);

    /** A time span until {@code endNs} whose rate is {@code factor} times the mean. */
    record Phase(long endNs, double factor) {}

    /** Returns the fraction of the rate of all partitions that one sends, if each has {@code gatewayCount} gateways. */
    public double getPartitionShare(Partition partition, int gatewayCount) {
        return streamRateShares(partition, gatewayCount).sum();
    }

    /** Returns the fraction of its partition's rate that each gateway sends. */
    public List<Double> listRateShares(Partition partition, int gatewayCount) {
        double partitionShare = getPartitionShare(partition, gatewayCount);
        return streamRateShares(partition, gatewayCount)
                .mapToObj(share -> share / partitionShare)
                .toList();
    }

    private DoubleStream streamRateShares(Partition partition, int gatewayCount) {
        return IntStream.range(0, gatewayCount)
                .mapToDouble(index -> getRateShare(partition.getGatewayIndex(index), partition.count() * gatewayCount));
    }

    /** Returns the fraction of the total rate that the gateway with {@code index} sends. */
    double getRateShare(int index, int gatewayCount) {
        if (this != SKEWED || gatewayCount * BUSY_GATEWAY_SHARE <= 1) {
            return 1.0 / gatewayCount;
        }
        return index < BUSY_GATEWAY_COUNT
                ? BUSY_GATEWAY_SHARE
                : (1 - BUSY_GATEWAY_COUNT * BUSY_GATEWAY_SHARE) / (gatewayCount - BUSY_GATEWAY_COUNT);
    }

    Phase findPhase(long timeNs) {
        if (this != BURSTY) {
            return new Phase(Long.MAX_VALUE / 2, 1);
        }
        long period = Math.floorDiv(timeNs, PERIOD_NS);
        long startNs =
                period * PERIOD_NS + RandomBits.scaleToBound(RandomBits.getLong(1, period), PERIOD_NS - MAX_BURST_NS);
        long endNs = startNs
                + MIN_BURST_NS
                + RandomBits.scaleToBound(RandomBits.getLong(2, period), MAX_BURST_NS - MIN_BURST_NS);
        if (timeNs < startNs) {
            return new Phase(startNs, BASE_FACTOR);
        }
        return timeNs < endNs ? new Phase(endNs, BURST_FACTOR) : new Phase((period + 1) * PERIOD_NS, BASE_FACTOR);
    }
}
