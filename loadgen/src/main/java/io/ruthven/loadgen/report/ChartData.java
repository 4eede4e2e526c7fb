package io.ruthven.loadgen.report;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import java.util.List;

/** The time series of a run, with its cuts and other events. */
public record ChartData(Interval span, List<Timeline.Point> points, List<Interval> cuts, List<Event> events) {
    /** A labelled instant, such as a fault. */
    public record Event(long timeNs, String label) {}

    /** Returns one row per point. */
    public List<BenchmarkResults> toRows() {
        return points.stream()
                .map(point -> new BenchmarkResults()
                        .put("second", (point.startNs() - span.startNs()) / 1e9)
                        .put("fills_per_second", point.responsesPerSecond())
                        .putAll(BenchmarkResults.ofLatency(point.latency()))
                        .put("longest_gap", point.longestGapMs())
                        .put("cut", findLongestCutMs(point)))
                .toList();
    }

    /** Returns 0 if no cut was requested in the bucket of {@code point}. */
    private double findLongestCutMs(Timeline.Point point) {
        Interval bucket = new Interval(point.startNs(), point.startNs() + Timeline.BUCKET_NS);
        return cuts.stream()
                .filter(cut -> bucket.contains(cut.startNs()))
                .mapToDouble(cut -> cut.getDurationNs() / 1e6)
                .max()
                .orElse(0);
    }
}
