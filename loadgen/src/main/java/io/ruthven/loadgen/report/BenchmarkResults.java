package io.ruthven.loadgen.report;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Named results in insertion order. A value is a number, a boolean, a string, nested figures or a list of these. */
public final class BenchmarkResults {
    private final Map<String, Object> values = new LinkedHashMap<>();

    public static BenchmarkResults ofLatency(Latency latency) {
        return new BenchmarkResults()
                .put("p50", latency.p50())
                .put("p99", latency.p99())
                .put("p999", latency.p999())
                .put("max", latency.max());
    }

    /** Returns the count, median and maximum of a few durations, in milliseconds. */
    public static BenchmarkResults ofDurations(List<Interval> intervals) {
        return ofSamples(intervals.stream().mapToDouble(interval -> interval.getDurationNs() / 1e6));
    }

    public static BenchmarkResults ofSamples(DoubleStream samples) {
        double[] sorted = samples.sorted().toArray();
        return new BenchmarkResults()
                .put("count", sorted.length)
                .put("p50", sorted.length == 0 ? 0 : sorted[sorted.length / 2])
                .put("max", sorted.length == 0 ? 0 : sorted[sorted.length - 1]);
    }

    /** Sets a figure. A double is rounded to three decimals. */
    public BenchmarkResults put(String name, Object value) {
        values.put(name, value instanceof Double number ? (Object) (Math.round(number * 1e3) / 1e3) : value);
        return this;
    }

    public BenchmarkResults putAll(BenchmarkResults other) {
        values.putAll(other.values);
        return this;
    }

    public Map<String, Object> getValues() {
        return Collections.unmodifiableMap(values);
    }

    /** Returns one aligned line for each figure, and for each element of a list. */
    public String formatText() {
        int width = values.keySet().stream().mapToInt(String::length).max().orElse(0) + 2;
        StringBuilder text = new StringBuilder();
        values.forEach((name, value) -> text.append(name)
                .append(" ".repeat(width - name.length()))
                .append(formatValue(value).replace("\n", "\n" + " ".repeat(width)))
                .append('\n'));
        return text.toString();
    }

    private static String formatValue(Object value) {
        if (value instanceof BenchmarkResults nested) {
            return nested.values.values().stream().anyMatch(BenchmarkResults.class::isInstance)
                    ? nested.formatText().stripTrailing()
                    : nested.values.entrySet().stream()
                            .map(entry -> entry.getKey() + "=" + formatValue(entry.getValue()))
                            .collect(Collectors.joining("  "));
        }
        if (value instanceof List<?> elements) {
            String separator = elements.stream().allMatch(Number.class::isInstance) ? "," : "\n";
            return elements.stream().map(BenchmarkResults::formatValue).collect(Collectors.joining(separator));
        }
        return value instanceof Number
                ? new BigDecimal(value.toString()).stripTrailingZeros().toPlainString()
                : value.toString();
    }
}
