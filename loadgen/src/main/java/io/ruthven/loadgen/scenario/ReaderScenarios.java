package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.cluster.PositionReader;
import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.cluster.StalledReader;
import io.ruthven.loadgen.cluster.TimedSubscriber;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.run.RiskClient;
import io.ruthven.runtime.EventLoop;
import java.time.Duration;
import java.util.List;

/** Clients that read beside the main job. */
public final class ReaderScenarios {
    /** At 250,000 fills/s these give 100,000 reads of one row and 2,000 reads of a whole account per second. */
    private static final double ROW_READS_PER_FILL = 0.4;

    private static final double ACCOUNT_READS_PER_FILL = 0.008;
    private static final Duration STALL_INTERVAL = Duration.ofSeconds(3);

    private ReaderScenarios() {}

    public static BenchmarkResults runPositionReads(MainJob job, RuthvenTarget target) {
        long rate = job.getSettings().fillsPerSecond();
        PositionReader rows = new PositionReader(job, target, PositionReader.Scope.ROW, ROW_READS_PER_FILL * rate);
        PositionReader accounts =
                new PositionReader(job, target, PositionReader.Scope.ACCOUNT, ACCOUNT_READS_PER_FILL * rate);
        job.warmUp();
        Period period = job.measurePeriod("reads beside the main job");
        for (PositionReader reader : List.of(rows, accounts)) {
            reader.endSchedule();
            job.getSupervisor().waitUntil("read responses", reader::isDrained, reader::getResponseCount);
        }
        Interval interval = period.interval();
        return job.finishRun(period)
                .put("row_reads_per_second", rows.getTimeline().getResponsesPerSecond(interval))
                .put(
                        "row_read_ms",
                        BenchmarkResults.ofLatency(rows.getTimeline().getLatency(interval)))
                .put("account_reads_per_second", accounts.getTimeline().getResponsesPerSecond(interval))
                .put(
                        "account_read_ms",
                        BenchmarkResults.ofLatency(accounts.getTimeline().getLatency(interval)))
                .put("mean_rows_per_account_read", accounts.getMeanRowsPerRead())
                .put("reads_verified", rows.getResponseCount() + accounts.getResponseCount());
    }

    public static BenchmarkResults runSubscriber(MainJob job, RuthvenTarget target) {
        TimedSubscriber subscriber = new TimedSubscriber(job, target);
        job.warmUp();
        Period period = job.measurePeriod("a subscriber beside the main job");
        BenchmarkResults figures = job.finishRun(period);
        List<RiskClient.Sample> cuts = job.getRiskClient().getSamples();
        Timeline changes = subscriber.finishAt(cuts.get(cuts.size() - 1).position());
        return figures.put("change_ms", BenchmarkResults.ofLatency(changes.getLatency(period.interval())));
    }

    /** Every 3 seconds, one more reader per replica requests a new cut and never reads it. */
    public static BenchmarkResults runStalledReaders(MainJob job, RuthvenTarget target) {
        EventLoop loop = job.getGenerator().startEventLoop("stalled-readers");
        StalledReader reader = new StalledReader(job.getGenerator().getPlatform(), loop, target);
        return Baseline.measureAfterWarmUp(job).compareWith("stalled cut readers", planned -> {
            for (long dueNs = planned.startNs(); planned.contains(dueNs); dueNs += STALL_INTERVAL.toNanos()) {
                job.getSupervisor().sleepUntil(dueNs);
                reader.requestCut(job.getRiskClient().takeCut());
            }
            job.getSupervisor().sleepUntil(planned.endNs());
            return new BenchmarkResults().put("stalled_connections", reader.getConnectionCount());
        });
    }
}
