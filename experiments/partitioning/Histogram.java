package partitioning;

import java.util.Arrays;

/** Latencies in logarithmic buckets that are 1% wide, from 1 microsecond. */
final class Histogram {
    private static final double BUCKETS_PER_LOG = 100;

    private long[] counts = new long[2000];

    synchronized void recordLatency(long latencyNs, long weight) {
        int index = (int) (Math.log(Math.max(1000, latencyNs) / 1000.0) * BUCKETS_PER_LOG);
        counts[Math.min(index, counts.length - 1)] += weight;
    }

    /** Returns the counts and resets them. */
    synchronized long[] takeCounts() {
        long[] result = counts;
        counts = new long[result.length];
        return result;
    }

    static double getPercentileMs(long[] counts, double percentile) {
        long rank = (long) Math.ceil(Arrays.stream(counts).sum() * percentile / 100);
        int index = 0;
        for (long total = counts[0]; total < rank; total += counts[index]) {
            index++;
        }
        return Math.exp((index + 0.5) / BUCKETS_PER_LOG) / 1000;
    }
}
