package io.ruthven.loadgen.measure;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * The latency and throughput of one kind of request in buckets of 100 ms. Every reported figure is a union of buckets.
 * A latency belongs to the bucket in which its request was scheduled; a response counts when it arrived. Not
 * thread-safe.
 */
public final class Timeline {
    public static final long BUCKET_NS = 100_000_000;

    private static final long MAX_LATENCY_MICROS = 1_000_000_000;
    private static final int SIGNIFICANT_DIGITS = 2;

    /** The figures of one bucket. */
    public record Point(long startNs, Latency latency, long responsesPerSecond, double longestGapMs) {}

    private static final class Bucket {
        final Interval interval;
        final IntCountsHistogram latencyMicros = new IntCountsHistogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
        long responseCount;
        long longestGapNs;

        Bucket(long index) {
            interval = new Interval(index * BUCKET_NS, (index + 1) * BUCKET_NS);
        }
    }

    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private Bucket requestBucket = findBucket(System.nanoTime());
    private Bucket responseBucket = requestBucket;

    /** Returns the start of the first bucket that begins after the present. */
    public static long getNextBucketNs() {
        return (Math.floorDiv(System.nanoTime(), BUCKET_NS) + 1) * BUCKET_NS;
    }

    /** {@code gapNs} is the time for which the sender had a request outstanding and received no response. */
    public void recordResponse(long scheduledNs, long responseNs, long gapNs) {
        if (!requestBucket.interval.contains(scheduledNs)) {
            requestBucket = findBucket(scheduledNs);
        }
        if (!responseBucket.interval.contains(responseNs)) {
            responseBucket = findBucket(responseNs);
        }
        requestBucket.latencyMicros.recordValue(Math.min(MAX_LATENCY_MICROS, (responseNs - scheduledNs + 999) / 1000));
        responseBucket.responseCount++;
        requestBucket.longestGapNs = Math.max(requestBucket.longestGapNs, gapNs);
    }

    private Bucket findBucket(long timeNs) {
        return buckets.computeIfAbsent(Math.floorDiv(timeNs, BUCKET_NS), Bucket::new);
    }

    public Latency getLatency(Interval interval) {
        return getLatency(List.of(interval));
    }

    /** Returns the latency of the requests scheduled in any bucket that overlaps one of {@code intervals}. */
    public Latency getLatency(List<Interval> intervals) {
        Histogram total = new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
        intervals.stream().flatMap(this::streamBuckets).distinct().forEach(bucket -> total.add(bucket.latencyMicros));
        return Latency.fromMicros(total);
    }

    public long getResponsesPerSecond(Interval interval) {
        long count = streamBuckets(interval)
                .mapToLong(bucket -> bucket.responseCount)
                .sum();
        return Math.round(count / interval.getSeconds());
    }

    public double getLongestGapMs(Interval interval) {
        return streamBuckets(interval)
                        .mapToLong(bucket -> bucket.longestGapNs)
                        .max()
                        .orElse(0)
                / 1e6;
    }

    /** Returns a point for every bucket of {@code interval}, including those without traffic. */
    public List<Point> getPoints(Interval interval) {
        return Stream.iterate(interval.startNs(), interval::contains, timeNs -> timeNs + BUCKET_NS)
                .map(this::findBucket)
                .map(bucket -> new Point(
                        bucket.interval.startNs(),
                        Latency.fromMicros(bucket.latencyMicros),
                        Math.round(bucket.responseCount / bucket.interval.getSeconds()),
                        bucket.longestGapNs / 1e6))
                .toList();
    }

    private Stream<Bucket> streamBuckets(Interval interval) {
        return buckets.values().stream().filter(bucket -> bucket.interval.overlaps(interval));
    }
}
