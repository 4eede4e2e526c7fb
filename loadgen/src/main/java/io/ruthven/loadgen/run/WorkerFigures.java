package io.ruthven.loadgen.run;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.report.BenchmarkResults;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/** The figures of cuts that workers have divided. Each cut is listed, so that several processes' results can be combined. */
final class WorkerFigures {
    private WorkerFigures() {}

    /** Returns no figure if {@code samples} had no workers. */
    static BenchmarkResults describeWorkers(List<RiskClient.Sample> samples, Period period) {
        BenchmarkResults figures = new BenchmarkResults();
        if (samples.isEmpty() || samples.get(0).workers().cutEndsNs().isEmpty()) {
            return figures;
        }
        if (!samples.get(0).workers().snapshotEndsNs().isEmpty()) {
            List<Interval> snapshots = samples.stream()
                    .map(sample -> new Interval(
                            sample.interval().startNs(),
                            Collections.max(sample.workers().snapshotEndsNs())))
                    .toList();
            figures.put("snapshot_ms", BenchmarkResults.ofDurations(snapshots))
                    .put(
                            "downloaded_snapshots",
                            samples.stream()
                                    .mapToLong(sample -> sample.workers().downloadedSnapshotCount())
                                    .sum());
        }
        return figures.put("shard_cores", period.shardCores())
                .put("cuts", samples.stream().map(WorkerFigures::describeCut).toList());
    }

    private static BenchmarkResults describeCut(RiskClient.Sample sample) {
        long startNs = sample.interval().startNs();
        return new BenchmarkResults()
                .put("position", sample.position())
                .put("checksum", sample.checksum())
                .put(
                        "requested_at",
                        Instant.now().minusNanos(System.nanoTime() - startNs).toString())
                .put("worker_ms", listDurationsMs(startNs, sample.workers().cutEndsNs()))
                .put(
                        "worker_snapshot_ms",
                        listDurationsMs(startNs, sample.workers().snapshotEndsNs()));
    }

    private static List<Double> listDurationsMs(long startNs, List<Long> endsNs) {
        return endsNs.stream()
                .map(endNs -> Math.round((endNs - startNs) / 1e3) / 1e3)
                .toList();
    }
}
