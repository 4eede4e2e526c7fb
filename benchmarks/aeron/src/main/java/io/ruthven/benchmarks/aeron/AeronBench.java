package io.ruthven.benchmarks.aeron;

import io.ruthven.benchmarks.aeron.AeronProcesses.Tuning;
import io.ruthven.cli.bench.BenchmarkCommand;
import io.ruthven.cli.bench.JobOptions;
import io.ruthven.cli.bench.ReportOptions;
import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.Durations;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.ClientSettings;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.scenario.LatencyScenarios;
import io.ruthven.loadgen.scenario.ThroughputScenarios;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The equivalent of {@code ruthven bench} for a temporary Aeron cluster. */
@Command(name = "benchmarks/aeron/run bench", mixinStandardHelpOptions = true)
public final class AeronBench extends BenchmarkCommand {
    /** Aeron Cluster sequences and logs each ingress message on its own, so its gateways must batch. */
    private static final Duration SEND_INTERVAL = Duration.ofNanos(100_000);

    /** For high rates, and for the short log terms and timeouts of the failover settings. */
    private static final Duration LONG_SEND_INTERVAL = Duration.ofNanos(400_000);

    @Mixin
    private final JobOptions jobOptions = new JobOptions();

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "The three members of a new, running cluster (default: start one on this machine).")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--generator-host",
            paramLabel = "HOST",
            description = "With --hosts, the name by which the members reach this machine.")
    private String generatorHost = Endpoints.LOOPBACK_HOST;

    @Option(names = "--pin-recorder", description = AeronReplica.PIN_RECORDER_DESCRIPTION)
    private boolean pinsRecorder;

    @Option(names = "--snapshots", description = "Take Aeron's own snapshot wherever Ruthven takes a checkpoint.")
    private boolean takesSnapshots;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AeronBench())
                .registerConverter(Duration.class, Durations::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    protected BenchmarkResults runBenchmark() throws IOException {
        Function<MainJob, BenchmarkResults> scenario = chooseScenario();
        if (!hosts.isEmpty() && (jobOptions.getFault().isPresent() || takesSnapshots)) {
            throw new UsageException("--fault and --snapshots need local members, not --hosts");
        }
        Endpoints endpoints = hosts.isEmpty() ? Endpoints.LOOPBACK : new Endpoints(hosts);
        boolean needsLargeBatches =
                jobOptions.isHighRate() || jobOptions.getFault().isPresent();
        JobSettings settings = jobOptions.createSettings(
                needsLargeBatches ? LONG_SEND_INTERVAL : SEND_INTERVAL, ClientSettings.DEFAULT.timeout());
        pretouchHeap(settings);
        try (TemporaryDirectory sharedMemory = AeronProcesses.createSharedMemoryDirectory();
                TemporaryDirectory data = AeronProcesses.createDirectory(jobOptions.getParentDirectory())) {
            BenchmarkResults machine = ReportOptions.measureMachine(data.getPath());
            AeronProcesses processes = new AeronProcesses(data, sharedMemory, pinsRecorder);
            if (hosts.isEmpty()) {
                printMessage("Starting an Aeron cluster in " + data.getPath());
                for (int memberId = 0; memberId < Endpoints.MEMBER_COUNT; memberId++) {
                    processes.startMember(memberId, endpoints, chooseTuning());
                }
            }
            try (AeronTarget target =
                            new AeronTarget(processes, endpoints, generatorHost, settings.timeout(), takesSnapshots);
                    MainJob job = new MainJob(target, settings, this::printMessage)) {
                job.loadBook();
                BenchmarkResults results = scenario.apply(job).put("machine", machine);
                return takesSnapshots ? results.put("snapshot_ms", target.getLastSnapshotMs()) : results;
            }
        }
    }

    private Function<MainJob, BenchmarkResults> chooseScenario() {
        return switch (jobOptions.getScenario()) {
            case MAIN -> job -> LatencyScenarios.runMainJob(job, jobOptions.getFault());
            case MAX_RATE -> ThroughputScenarios::searchHighestRate;
            case ONE_AT_A_TIME -> LatencyScenarios::runOneAtATime;
            case AFTER_IDLE -> LatencyScenarios::runAfterIdle;
            default -> throw new UsageException("the peer does not support --scenario " + jobOptions.getScenario());
        };
    }

    private Tuning chooseTuning() {
        if (jobOptions.getFault().isPresent()) {
            return Tuning.FAILOVER;
        }
        return jobOptions.isHighRate() ? Tuning.THROUGHPUT : Tuning.LATENCY;
    }
}
