package io.ruthven.loadgen.scenario;

import static java.util.Objects.requireNonNull;

import io.ruthven.loadgen.measure.CpuMeter;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.run.Target;
import io.ruthven.loadgen.traffic.GatewayGroup;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The main job, with and without a leader failure, and latency at the lowest load. */
public final class LatencyScenarios {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration BURST_DURATION = Duration.ofSeconds(2);
    private static final double BURST_FACTOR = 3;
    private static final Duration IDLE_DURATION = Duration.ofSeconds(15);

    private LatencyScenarios() {}

    public static BenchmarkResults runMainJob(MainJob job, Optional<Fault> fault) {
        job.warmUp();
        if (fault.isPresent()) {
            return runFailover(job, fault.get());
        }
        BenchmarkResults figures = job.finishRun(job.measurePeriod("the main job"));
        job.getSupervisor().sleepUntil(System.nanoTime() + SECOND.toNanos());
        return figures.put("idle_cores", measureIdleCores(job, SECOND));
    }

    /** Runs the main job and then, without cuts, a closing auction: three times the rate for 2 s. */
    public static BenchmarkResults runMainJobWithBurst(MainJob job) {
        job.warmUp();
        Period period = job.measurePeriod("the main job");
        Interval burst = Interval.of(Timeline.getNextBucketNs() + SECOND.toNanos(), BURST_DURATION);
        Interval recovered = Interval.of(burst.endNs() + SECOND.toNanos(), SECOND);
        job.markEvent("burst");
        job.getGateways().scheduleBurst(burst, BURST_FACTOR);
        job.getSupervisor().sleepUntil(recovered.endNs());
        BenchmarkResults figures = job.finishRun(period);
        Timeline timeline = job.getGateways().timeline();
        return figures.put("burst_fills_per_second", timeline.getResponsesPerSecond(burst))
                .put("burst_ack_ms", BenchmarkResults.ofLatency(timeline.getLatency(burst)))
                .put("after_burst_ack_ms", BenchmarkResults.ofLatency(timeline.getLatency(recovered)));
    }

    /** Applies {@code fault} to the leader halfway through the measured period. The job must be warmed up. */
    public static Period measureFailover(MainJob job, Fault fault) {
        Target target = job.getTarget();
        return job.measurePeriod("the main job with a leader failure", planned -> {
            job.getSupervisor().sleepUntil(planned.interpolateNs(0.5) - Timeline.BUCKET_NS);
            ProcessHandle leader = requireNonNull(
                    target.getReplicaProcesses().get(target.getLeader().replicaId()),
                    "the leader is not a local process");
            job.getSupervisor().sleepUntil(planned.interpolateNs(0.5));
            job.markEvent(fault == Fault.KILL ? "leader killed" : "leader paused");
            fault.injectInto(leader);
            try {
                job.getSupervisor().sleepUntil(planned.endNs());
            } finally {
                fault.removeFrom(leader);
            }
        });
    }

    private static BenchmarkResults runFailover(MainJob job, Fault fault) {
        Period period = measureFailover(job, fault);
        BenchmarkResults figures = job.finishRun(period);
        Timeline timeline = job.getGateways().timeline();
        long faultNs = period.interval().interpolateNs(0.5);
        long recoveredNs = faultNs + (long) (timeline.getLongestGapMs(period.interval()) * 1e6);
        Latency before = timeline.getLatency(new Interval(period.interval().startNs(), faultNs));
        Latency after = timeline.getLatency(Interval.of(recoveredNs + SECOND.toNanos(), SECOND));
        return figures.put("before_fault_ack_ms", BenchmarkResults.ofLatency(before))
                .put("after_fault_ack_ms", BenchmarkResults.ofLatency(after));
    }

    /** One gateway sends its next fill only when the previous one is acknowledged. */
    public static BenchmarkResults runOneAtATime(MainJob job) {
        job.warmUp();
        job.stopGateways();
        GatewayGroup all = job.getGateways();
        new GatewayGroup(all.gateways().subList(0, 1), List.of(1.0), all.timeline())
                .startClosedLoop(Integer.MAX_VALUE, 1);
        return job.finishRun(job.measurePeriod("one fill at a time"));
    }

    public static BenchmarkResults runAfterIdle(MainJob job) {
        Baseline baseline = Baseline.measureAfterWarmUp(job);
        job.stopGateways();
        double idleCores = measureIdleCores(job, IDLE_DURATION);
        return baseline.compareWith("the first second after idle", planned -> {
            job.getGateways().startOpenLoop(job.getSettings().fillsPerSecond());
            job.getSupervisor().sleepUntil(planned.startNs() + SECOND.toNanos());
            return new BenchmarkResults().put("idle_cores", idleCores);
        });
    }

    private static double measureIdleCores(MainJob job, Duration duration) {
        CpuMeter meter = new CpuMeter(job.getTarget().getReplicaProcesses().values());
        job.getSupervisor().sleepUntil(System.nanoTime() + duration.toNanos());
        return meter.getMaxCores();
    }
}
