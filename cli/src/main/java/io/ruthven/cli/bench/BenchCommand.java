package io.ruthven.cli.bench;

import static java.util.Objects.requireNonNullElse;

import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.loadgen.action.LargeSplitScenario;
import io.ruthven.loadgen.cluster.Consumers;
import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.scenario.LatencyScenarios;
import io.ruthven.loadgen.scenario.ReaderScenarios;
import io.ruthven.loadgen.scenario.RecoveryScenarios;
import io.ruthven.loadgen.scenario.RetentionScenarios;
import io.ruthven.loadgen.scenario.ThroughputScenarios;
import io.ruthven.loadgen.scenario.TrafficScenarios;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.workload.AmendmentMix;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import io.ruthven.loadgen.workload.Partition;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one scenario against the configured cluster, or against a temporary one. */
@Command(name = "bench", description = "Measure a cluster under synthetic load and verify every answer.")
public final class BenchCommand extends BenchmarkCommand {
    @Mixin
    private JobOptions jobOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private TemporaryClusterOptions clusterOptions;

    @Option(names = "--keep", description = "Keep the temporary cluster's logs and data.")
    private boolean keepsFiles;

    /** Saves the download of each cut, but costs the stream's bandwidth and CPU. See journal/design/live-book.md. */
    @Option(
            names = "--live-book",
            description = "Keep a live book in each worker; take its snapshot and render each cut from it.")
    private boolean usesLiveBook;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "The number of bench processes that share the cluster, each with its own accounts.")
    private int partitionCount = 1;

    @Option(names = "--partition", paramLabel = "K", description = "The number of this process, from 1 to N.")
    private int partitionNumber = 1;

    @Option(
            names = "--workers",
            paramLabel = "W",
            description = "Consumers in this process that divide the slices of a sharded cluster (default: 1).")
    private @Nullable Integer workerCount;

    @Option(
            names = "--amendments",
            paramLabel = "PERCENT",
            description = "The share of cancels and corrections in --rate, up to 33 (default: 0).")
    private @Nullable Integer amendmentPercent;

    @Option(
            names = "--amended-fills",
            paramLabel = "recent|any",
            description = "Whether they amend recent fills or any earlier ones (default: recent).")
    private AmendmentMix.OriginalAge originalAge = AmendmentMix.OriginalAge.RECENT;

    @Option(
            names = "--holders",
            paramLabel = "N",
            description = "The accounts of the scenario large-split (default: 1000000).")
    private int holderCount = 1_000_000;

    @Mixin
    private RiskJobOptions riskOptions;

    @Mixin
    private ClientOptions clientOptions;

    @Override
    protected BenchmarkResults runBenchmark() throws IOException {
        checkOptions();
        Partition partition = new Partition(partitionNumber - 1, partitionCount);
        JobSettings settings =
                jobOptions.createSettings(partition, getRowShare(partition), Duration.ZERO, clientOptions.getTimeout());
        checkAmendments(settings);
        pretouchHeap(settings);
        if (clientOptions.hasConfigFile()) {
            Path configFile = clientOptions.getConfigFile();
            return runAgainstCluster(settings, configFile, findLocalCluster(configFile));
        }
        try (TemporaryDirectory directory = new TemporaryDirectory(jobOptions.getParentDirectory(), "ruthven-bench-")) {
            if (keepsFiles) {
                directory.retainFiles();
            }
            printMessage("Starting a cluster in " + directory.getPath());
            LocalCluster cluster = clusterOptions.startCluster(directory);
            return runAgainstCluster(settings, cluster.getConfigFile(), cluster);
        }
    }

    private void checkOptions() {
        if (holderCount < 1) {
            throw new UsageException("--holders is " + holderCount + "; expected 1 or more");
        }
        if (partitionCount > 1 && jobOptions.getScenario() == Scenario.LARGE_SPLIT) {
            throw new UsageException("--scenario large-split excludes --partitions");
        }
        if (partitionNumber < 1 || partitionNumber > partitionCount) {
            throw new UsageException("--partition is %d; expected 1 to --partitions, which is %d"
                    .formatted(partitionNumber, partitionCount));
        }
        if (partitionCount > 1 && !(clientOptions.hasConfigFile() && jobOptions.hasSeed())) {
            throw new UsageException("--partitions requires --config, and the same --seed and --rows in every process");
        }
        if (clientOptions.hasConfigFile() && clusterOptions.hasOverrides()) {
            throw new UsageException(
                    "--replicas, --shards, --slices, --tls, --set and --jvm-option describe a temporary cluster; they exclude --config");
        }
    }

    /** On a sharded cluster a partition has the accounts of its own slices, so its share follows their number. */
    private double getRowShare(Partition partition) throws IOException {
        if (partitionCount == 1 || clientOptions.loadConfig().getShards().isEmpty()) {
            return 1.0 / partitionCount;
        }
        int sliceCount = clientOptions.loadConfig().getSliceCount();
        if (partitionCount > sliceCount) {
            throw new UsageException(
                    "--partitions is %d; expected at most the %d slices".formatted(partitionCount, sliceCount));
        }
        return (double) SliceRange.ofWorker(partition.index(), partitionCount, sliceCount)
                        .getCount()
                / sliceCount;
    }

    private int getAmendmentPercent() {
        return requireNonNullElse(amendmentPercent, jobOptions.getProfile().amendmentPercent);
    }

    private void checkAmendments(JobSettings settings) {
        int percent = getAmendmentPercent();
        if (percent < 0 || percent > AmendmentMix.MAX_PERCENT) {
            throw new UsageException(
                    "--amendments is %d; expected 0 to %d".formatted(percent, AmendmentMix.MAX_PERCENT));
        }
        if (percent > 0 && (settings.traffic() == Traffic.BURSTY || settings.idFormat() == IdFormat.MIXED)) {
            throw new UsageException("--amendments excludes --traffic bursty and --ids mixed");
        }
    }

    /** Returns the cluster of {@code configFile} if {@code local start} started it. */
    private static @Nullable LocalCluster findLocalCluster(Path configFile) throws IOException {
        Path directory = configFile.resolveSibling(".");
        return LocalCluster.existsIn(directory) && Files.exists(directory.resolve("replica-1.pid"))
                ? LocalCluster.open(directory)
                : null;
    }

    private BenchmarkResults runAgainstCluster(JobSettings settings, Path configFile, @Nullable LocalCluster cluster)
            throws IOException {
        Scenario scenario = jobOptions.getScenario();
        if (cluster == null
                && (scenario.needsLocalReplicas() || jobOptions.getFault().isPresent())) {
            String option = scenario == Scenario.MAIN ? "--fault" : "--scenario " + scenario;
            throw new UsageException(option + " requires a cluster that 'ruthven local start' started on this machine");
        }

        Consumers consumers = createConsumers(
                settings, clientOptions.hasConfigFile() ? clientOptions.loadConfig() : ClusterConfig.load(configFile));

        BenchmarkResults machine = ReportOptions.measureMachine(
                cluster == null ? jobOptions.getParentDirectory() : configFile.resolveSibling("."));
        RuthvenClient client = clientOptions.hasConfigFile()
                ? clientOptions.openClient()
                : RuthvenClient.connect(
                        ClusterConfig.load(configFile), ClientSettings.DEFAULT.withTimeout(settings.timeout()));
        if (scenario == Scenario.LARGE_SPLIT) {
            try (client) {
                return new LargeSplitScenario(client, settings, holderCount, this::printMessage)
                        .runActions()
                        .put("machine", machine);
            }
        }
        LocalClusterReplicas replicas = cluster == null ? null : new LocalClusterReplicas(cluster);
        try (RuthvenTarget target = new RuthvenTarget(client, replicas, consumers);
                MainJob job = new MainJob(
                        target, settings, new AmendmentMix(getAmendmentPercent(), originalAge), this::printMessage);
                RiskWorkers risk = riskOptions.createWorkers(job, jobOptions.getParentDirectory())) {
            loadData(job, target);
            if (usesLiveBook) {
                target.startLiveBooks();
            }
            if (risk != null) {
                target.startSliceJob(risk);
            }
            BenchmarkResults figures = runScenario(job, target, configFile).put("machine", machine);
            if (risk != null) {
                figures.putAll(risk.describeRuns());
            }
            reportOptions.writeReports("ruthven bench: " + scenario, job.getChartData(), figures);
            return figures;
        }
    }

    private Consumers createConsumers(JobSettings settings, ClusterConfig config) {
        boolean isSharded = !config.getShards().isEmpty();
        int maxWorkerCount = isSharded ? config.getSliceCount() / partitionCount : 1;
        int ownWorkerCount = requireNonNullElse(
                workerCount,
                Math.max(1, Math.min(maxWorkerCount, jobOptions.getProfile().workerCount / partitionCount)));
        if (ownWorkerCount < 1 || ownWorkerCount > maxWorkerCount) {
            throw new UsageException(
                    "--workers is %d; expected 1 to %d, because each needs a slice of a sharded cluster"
                            .formatted(ownWorkerCount, maxWorkerCount));
        }
        if (isSharded && partitionCount > 1 && settings.cutInterval().toMillis() == 0) {
            throw new UsageException(
                    "the partitions of a sharded cluster share their cuts; give each the same --cut-interval above 0");
        }
        if (isSharded && !jobOptions.getScenario().supportsShards()) {
            throw new UsageException(
                    "--scenario " + jobOptions.getScenario() + " is not supported on a sharded cluster");
        }
        if (!isSharded && usesLiveBook && partitionCount > 1) {
            throw new UsageException("--live-book with --partitions requires a sharded cluster");
        }
        riskOptions.checkOptions(isSharded, partitionCount);
        return new Consumers(settings.partition(), ownWorkerCount, settings.cutInterval());
    }

    private void loadData(MainJob job, RuthvenTarget target) {
        target.getLoader().requireEmptyCluster(job.getGenerator().getBook(), job.getSettings());
        job.loadBook();
        job.skipToPosition(
                target.getLoader().awaitAllPartitions(job.getSettings().bookSize()));
        if (jobOptions.getFillCount() > 0 && !jobOptions.getScenario().isRetentionScenario()) {
            printMessage("Sending %,d fills at full speed".formatted(jobOptions.getFillCount()));
            job.sendAtFullSpeed(job.getGateways(), jobOptions.getFillCount());
        }
    }

    private BenchmarkResults runScenario(MainJob job, RuthvenTarget target, Path configFile) throws IOException {
        IdFormat idFormat = job.getSettings().idFormat();
        return switch (jobOptions.getScenario()) {
            case MAIN ->
                jobOptions.getProfile() == Profile.CLEARING
                                && jobOptions.getFault().isEmpty()
                        ? LatencyScenarios.runMainJobWithBurst(job)
                        : LatencyScenarios.runMainJob(job, jobOptions.getFault());
            case MAX_RATE -> ThroughputScenarios.searchHighestRate(job);
            case OVERLOAD -> ThroughputScenarios.runOverload(job);
            case ONE_AT_A_TIME -> LatencyScenarios.runOneAtATime(job);
            case AFTER_IDLE -> LatencyScenarios.runAfterIdle(job);
            case READS -> ReaderScenarios.runPositionReads(job, target);
            case SUBSCRIBER -> ReaderScenarios.runSubscriber(job, target);
            case RISK_WATCH ->
                RiskWatchScenario.runRiskWatch(
                        job, configFile, jobOptions.getParentDirectory(), () -> job.measurePeriod("risk watch"));
            case MONITOR -> MonitorScenario.runMonitor(job, configFile, jobOptions.getParentDirectory());
            case TRADING_DAYS -> TradingDaysScenario.runTradingDays(job, target, configFile, jobOptions);
            case FULL_DAY ->
                RetentionScenarios.runFullDay(job, target, jobOptions.getFillCount(), jobOptions.getFillsTimeLimit());
            case DAY_REPLAY -> TrafficScenarios.runDayReplay(job);
            case HOT_GATEWAY -> TrafficScenarios.runHotGateway(job, KeyPattern.ZIPF, idFormat);
            case HOT_ACCOUNT -> TrafficScenarios.runHotGateway(job, KeyPattern.HOT_ACCOUNT, idFormat);
            case HOT_ROW -> TrafficScenarios.runHotGateway(job, KeyPattern.HOT_ROW, idFormat);
            case COLLIDING_IDS -> TrafficScenarios.runHotGateway(job, KeyPattern.ZIPF, IdFormat.COLLIDING);
            case NEW_ROWS -> TrafficScenarios.runNewRowBurst(job);
            case MANY_CUTS -> TrafficScenarios.runManyCuts(job);
            case STALLED_READER -> ReaderScenarios.runStalledReaders(job, target);
            case LARGE_SPLIT -> throw new IllegalStateException("--scenario large-split does not use the main job");
            case RESTART -> RecoveryScenarios.runRestart(job, target);
            case REBUILD -> RecoveryScenarios.runRebuild(job, target);
            case ROLLING_RESTART -> RecoveryScenarios.runRollingRestart(job, target);
        };
    }
}
