package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The highest sustainable rate, and behaviour beyond it. */
public final class ThroughputScenarios {
    private static final double MAX_P99_MS = 10;
    private static final double MIN_ACKNOWLEDGED_SHARE = 0.98;

    /** The search ends when the lowest failed rate is within this factor of the highest sustained one. */
    private static final double SEARCH_PRECISION = 1.13;

    private static final Duration SETTLING_TIME = Duration.ofSeconds(1);
    private static final Duration PROBE_DURATION = Duration.ofSeconds(5);

    private ThroughputScenarios() {}

    /** Doubles the configured rate until p99 reaches 10 ms, and then bisects. */
    public static BenchmarkResults searchHighestRate(MainJob job) {
        job.warmUp();
        long stepSeconds = job.getSettings().duration().plus(SETTLING_TIME).toSeconds();
        List<BenchmarkResults> steps = new ArrayList<>();
        long sustainedRate = 0;
        long failedRate = Integer.MAX_VALUE;
        long rate = job.getSettings().fillsPerSecond();
        Period best = null;
        boolean hasDiskSpace;
        boolean isPrecise;
        do {
            long offeredRate = rate;
            Period period = measureRate(job, rate, planned -> waitUntilEndOrBacklog(job, offeredRate, planned));
            double p99 = job.getAckLatency(period).p99();
            boolean isComplete = period.interval().getDurationNs()
                    > job.getSettings().duration().toNanos() - Timeline.BUCKET_NS;
            boolean isSustained =
                    isComplete && p99 < MAX_P99_MS && getThroughput(job, period) >= MIN_ACKNOWLEDGED_SHARE * rate;
            steps.add(new BenchmarkResults()
                    .put("rate", rate)
                    .put("fills_per_second", getThroughput(job, period))
                    .put("p99", p99)
                    .put("sustained", isSustained));
            best = isSustained || best == null ? period : best;
            sustainedRate = isSustained ? rate : sustainedRate;
            failedRate = isSustained ? failedRate : rate;
            rate = Math.min(2 * sustainedRate, (sustainedRate + failedRate) / 2);
            isPrecise = sustainedRate == 0 || failedRate <= SEARCH_PRECISION * sustainedRate;
            hasDiskSpace = rate * stepSeconds <= job.getFillCapacity();
        } while (!isPrecise && hasDiskSpace);
        return job.finishRun(best)
                .put("highest_rate", sustainedRate)
                .put("stopped_by_disk_space", !isPrecise)
                .put("steps", steps);
    }

    /** Offers twice the closed-loop maximum, and then the configured rate, to which the reported latencies belong. */
    public static BenchmarkResults runOverload(MainJob job) {
        job.warmUp();
        Consumer<Interval> probe = planned ->
                job.getSupervisor().sleepUntil(Math.min(planned.endNs(), planned.startNs() + PROBE_DURATION.toNanos()));
        job.getGateways().startClosedLoop(Long.MAX_VALUE / 2, MainJob.FULL_SPEED_IN_FLIGHT);
        long maxRate = getThroughput(job, measureAndStop(job, "the maximum throughput", probe));
        job.requireDiskSpace(
                maxRate * job.getSettings().duration().plus(SETTLING_TIME).toSeconds());

        BenchmarkResults limits = new BenchmarkResults();
        Period overload = measureRate(job, 2 * maxRate, planned -> limits.putAll(monitorOverload(job, planned)));
        Period recovery = measureRate(job, job.getSettings().fillsPerSecond(), probe);
        return job.finishRun(recovery)
                .put("max_fills_per_second", maxRate)
                .put("throughput_ratio", (double) getThroughput(job, overload) / maxRate)
                .put("overload_elections", overload.electionCount())
                .putAll(limits);
    }

    /** Ends a step once it lacks more acknowledgements than its whole duration allows, which saves disk space. */
    private static void waitUntilEndOrBacklog(MainJob job, long rate, Interval planned) {
        long startCount = job.getGateways().getAcknowledgedCount();
        double maxBacklog = (1 - MIN_ACKNOWLEDGED_SHARE) * rate * planned.getSeconds();
        double backlog = 0;
        while (System.nanoTime() < planned.endNs() && backlog <= maxBacklog) {
            job.getSupervisor().sleepUntil(Math.min(planned.endNs(), Timeline.getNextBucketNs()));
            double scheduledCount = rate * Interval.since(planned.startNs()).getSeconds();
            backlog = scheduledCount - (job.getGateways().getAcknowledgedCount() - startCount);
        }
    }

    private static BenchmarkResults monitorOverload(MainJob job, Interval planned) {
        long[] countsBefore = getAcknowledgedCounts(job);
        long residentBefore = getResidentMegabytes(job);
        long maxResident = residentBefore;
        for (long timeNs = planned.startNs(); timeNs <= planned.endNs(); timeNs += Timeline.BUCKET_NS) {
            job.getSupervisor().sleepUntil(timeNs);
            maxResident = Math.max(maxResident, getResidentMegabytes(job));
        }
        long[] countsAfter = getAcknowledgedCounts(job);
        LongSummaryStatistics counts = IntStream.range(0, countsAfter.length)
                .mapToLong(index -> countsAfter[index] - countsBefore[index])
                .summaryStatistics();
        return new BenchmarkResults()
                .put("slowest_to_fastest_gateway", (double) counts.getMin() / counts.getMax())
                .put(
                        "resident_mb",
                        new BenchmarkResults().put("start", residentBefore).put("max", maxResident));
    }

    private static Period measureRate(MainJob job, long rate, Consumer<Interval> action) {
        job.getGateways().startOpenLoop(rate);
        return measureAndStop(job, "%,d fills/s".formatted(rate), action);
    }

    private static Period measureAndStop(MainJob job, String name, Consumer<Interval> action) {
        job.getSupervisor().sleepUntil(System.nanoTime() + SETTLING_TIME.toNanos());
        Period period = job.measurePeriod(name, action);
        // Only a fill that is overdue by more than a bucket is dropped from the period's latency.
        job.getSupervisor().sleepUntil(period.interval().endNs() + Timeline.BUCKET_NS);
        job.getGateways().discardBacklog();
        job.getGenerator().drainGateways(job.getGateways());
        return period;
    }

    private static long getThroughput(MainJob job, Period period) {
        return job.getGateways().timeline().getResponsesPerSecond(period.interval());
    }

    private static long[] getAcknowledgedCounts(MainJob job) {
        return job.getGateways().gateways().stream()
                .mapToLong(gateway -> gateway.getRing().getAcknowledgedCount())
                .toArray();
    }

    private static long getResidentMegabytes(MainJob job) {
        return Resources.getMaxResidentBytes(
                        job.getTarget().getReplicaProcesses().values())
                / 1_000_000;
    }
}
