package io.ruthven.loadgen.scenario;

import io.ruthven.client.ClientSettings;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.traffic.Gateway;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Uneven traffic. Each scenario reports the latency of the ordinary gateways against a baseline. */
public final class TrafficScenarios {
    private static final int HOT_GATEWAY_PERCENT = 80;
    private static final int CONCURRENT_CUT_COUNT = 16;
    private static final Duration CUT_BURST_INTERVAL = Duration.ofSeconds(3);

    private TrafficScenarios() {}

    /** One gateway sends 80% of the configured rate, with its own keys and IDs; the others share the rest. */
    public static BenchmarkResults runHotGateway(MainJob job, KeyPattern keyPattern, IdFormat idFormat) {
        GatewayGroup hot = job.getGenerator().addGateways(1, keyPattern, idFormat);
        primeGateway(job, hot);
        long totalRate = job.getSettings().fillsPerSecond();
        long hotRate = totalRate * HOT_GATEWAY_PERCENT / 100;
        return Baseline.measureAfterWarmUp(job).compareWith("a hot gateway", planned -> {
            job.getGateways().startOpenLoop(totalRate - hotRate);
            return sendDuring(job, hot, hotRate, planned);
        });
    }

    /** Runs the generator's code for the gateway's keys and IDs early, so that no measured period recompiles it. */
    private static void primeGateway(MainJob job, GatewayGroup group) {
        group.startClosedLoop(job.getSettings().bookSize().rowCount() / 100, MainJob.FULL_SPEED_IN_FLIGHT);
        job.getGenerator().drainGateways(group);
    }

    /** One gateway adds a quarter to the number of rows within a second, during which a cut is always in progress. */
    public static BenchmarkResults runNewRowBurst(MainJob job) {
        Book book = job.getGenerator().getBook();
        GatewayGroup burst = job.getGenerator()
                .addGateways(1, KeyPattern.NEW_ROWS, job.getSettings().idFormat());
        primeGateway(job, burst);
        return Baseline.measureAfterWarmUp(job).compareWith("a burst of new rows", planned -> {
            Interval second = Interval.of(planned.startNs(), Duration.ofSeconds(1));
            Thread cuts = job.getSupervisor().startTask("cuts", () -> {
                while (second.contains(System.nanoTime())) {
                    job.getRiskClient().takeCut();
                }
            });
            BenchmarkResults figures = sendDuring(
                    job, burst, book.getRowCapacity() - book.getSize().rowCount(), second);
            job.getSupervisor().joinTask(cuts);
            return figures;
        });
    }

    private static BenchmarkResults sendDuring(MainJob job, GatewayGroup group, long rate, Interval interval) {
        group.startOpenLoop(Math.max(1, rate));
        job.getSupervisor().sleepUntil(interval.endNs());
        group.endSchedule();
        job.getGenerator().drainGateways(group);
        return new BenchmarkResults()
                .put("hot_fills_per_second", group.timeline().getResponsesPerSecond(interval))
                .put("hot_ack_ms", BenchmarkResults.ofLatency(group.timeline().getLatency(interval)));
    }

    /** A second gateway resends, at full speed, every fill that the first has sent so far. */
    public static BenchmarkResults runDayReplay(MainJob job) {
        Gateway original = job.getGateways().gateways().get(0);
        GatewayGroup replay = job.getGenerator().addGateways(List.of(original.getSource()));
        return Baseline.measureAfterWarmUp(job).compareWith("the replay of a day", planned -> {
            long fillCount = original.getRing().getVerifiedCount();
            replay.startClosedLoop(fillCount, ClientSettings.DEFAULT.maxPendingCommands());
            job.getGenerator().drainGateways(replay);
            return new BenchmarkResults()
                    .put("replayed_fills", fillCount)
                    .put(
                            "replayed_per_second",
                            Math.round(fillCount
                                    / Interval.since(planned.startNs()).getSeconds()));
        });
    }

    /** Requests 16 cuts at once every 3 seconds. */
    public static BenchmarkResults runManyCuts(MainJob job) {
        Supervisor supervisor = job.getSupervisor();
        return Baseline.measureAfterWarmUp(job).compareWith("concurrent cuts", planned -> {
            for (long dueNs = planned.startNs(); planned.contains(dueNs); dueNs += CUT_BURST_INTERVAL.toNanos()) {
                supervisor.sleepUntil(dueNs);
                List<Thread> requests = IntStream.range(0, CONCURRENT_CUT_COUNT)
                        .mapToObj(index -> supervisor.startTask("cut-" + index, job.getRiskClient()::takeCut))
                        .toList();
                requests.forEach(supervisor::joinTask);
            }
            supervisor.sleepUntil(planned.endNs());
            return new BenchmarkResults().put("concurrent_cuts", CONCURRENT_CUT_COUNT);
        });
    }
}
