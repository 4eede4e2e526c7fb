package io.ruthven.loadgen.measure;

import org.HdrHistogram.AbstractHistogram;

/** Percentiles in milliseconds, each rounded up by less than 1%. */
public record Latency(long count, double p50, double p99, double p999, double max) {
    public static Latency fromMicros(AbstractHistogram histogram) {
        return new Latency(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getValueAtPercentile(99.9) / 1e3,
                histogram.getMaxValue() / 1e3);
    }
}
