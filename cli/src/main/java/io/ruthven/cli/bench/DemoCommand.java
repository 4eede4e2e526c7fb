package io.ruthven.cli.bench;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.cluster.Consumers;
import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.scenario.Fault;
import io.ruthven.loadgen.scenario.LatencyScenarios;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the main job with a leader failure on a temporary cluster, at a size that fits the machine. */
@Command(name = "demo", description = "Run a temporary cluster under load, kill its leader and verify every answer.")
public final class DemoCommand extends BenchmarkCommand {
    private static final int FULL_SIZE_MIN_CORES = 16;
    private static final long FULL_SIZE_MIN_HEAP_BYTES = 4L << 30;

    @Option(names = "--shards", paramLabel = "K", description = "Use K shard servers, and also kill one of them.")
    private int shardCount;

    @Option(names = "--monitor", description = "Then keep trading with live marks, and serve the monitor's page.")
    private boolean showsMonitor;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    protected BenchmarkResults runBenchmark() throws IOException {
        try (TemporaryDirectory directory =
                new TemporaryDirectory(TemporaryDirectory.getDefaultParent(), "ruthven-demo-")) {
            printMessage("Starting 3 replica processes"
                    + (shardCount == 0 ? "" : " and " + shardCount + " shard servers") + " in " + directory.getPath());
            LocalCluster cluster = TemporaryClusterOptions.ofShards(shardCount).startCluster(directory);
            RuthvenClient client = RuthvenClient.connect(cluster.getConfigFile());
            BenchmarkResults figures;
            Book book;
            try (RuthvenTarget target = new RuthvenTarget(client, new LocalClusterReplicas(cluster), Consumers.SINGLE);
                    MainJob job = new MainJob(target, chooseSettings(), this::printMessage)) {
                job.loadBook();
                figures = RiskWatchScenario.runRiskWatch(
                        job,
                        cluster.getConfigFile(),
                        TemporaryDirectory.getDefaultParent(),
                        () -> measureFailures(job, cluster));
                reportOptions.writeReports("ruthven demo", job.getChartData(), figures);
                book = job.getGenerator().getBook();
            }
            if (showsMonitor) {
                printResults(figures);
                MonitorDemo.runUntilInterrupted(cluster, book, directory, this::printMessage);
            }
            return figures;
        }
    }

    /** Kills a shard server, if there is one, after a quarter of the period, and the leader after half of it. */
    private static Period measureFailures(MainJob job, LocalCluster cluster) {
        long shardFailureNs = System.nanoTime() + job.getSettings().duration().toNanos() / 4;
        Thread killer = job.getSupervisor().startTask("shard-failure", () -> {
            if (!cluster.getShardIds().isEmpty()) {
                job.getSupervisor().sleepUntil(shardFailureNs);
                job.markEvent("shard server killed");
                cluster.getReplica(cluster.getShardIds().get(0)).kill();
            }
        });
        Period period = LatencyScenarios.measureFailover(job, Fault.KILL);
        job.getSupervisor().joinTask(killer);
        return period;
    }

    /** Returns the main job on a large machine, and a tenth of its rows and rate on any other. */
    private static JobSettings chooseSettings() {
        Runtime runtime = Runtime.getRuntime();
        int divisor =
                runtime.availableProcessors() >= FULL_SIZE_MIN_CORES && runtime.maxMemory() >= FULL_SIZE_MIN_HEAP_BYTES
                        ? 1
                        : 10;
        int gatewayCount = 30;
        return new JobSettings(
                ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
                new Book.Size(2_000_000 / divisor, 40_000 / divisor, 12_000 / divisor),
                Partition.SINGLE,
                gatewayCount,
                /* fillsPerSecond= */ 250_000 / divisor,
                Traffic.STEADY,
                IdFormat.UUID,
                /* warmUp= */ Duration.ofSeconds(8),
                /* duration= */ Duration.ofSeconds(18),
                /* cutInterval= */ Duration.ofSeconds(3),
                /* sendInterval= */ Duration.ZERO,
                JobSettings.choosePollingLoopCount(gatewayCount, /* isHighRate= */ false),
                ClientSettings.DEFAULT.timeout());
    }
}
