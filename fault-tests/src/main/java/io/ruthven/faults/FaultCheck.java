package io.ruthven.faults;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.Durations;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.HistoryChecker;
import io.ruthven.faults.check.Script;
import io.ruthven.faults.check.Violations;
import io.ruthven.faults.inject.Fault;
import io.ruthven.faults.inject.FaultyCluster;
import io.ruthven.faults.workload.Workload;
import io.ruthven.protocol.slice.Slices;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/check-faults}. */
@Command(
        name = "check-faults",
        showDefaultValues = true,
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Record what clients observe during faults, and check it. Exits 1 on a violation.")
@SuppressWarnings("FieldCanBeFinal") // picocli assigns the options.
public final class FaultCheck implements Callable<Integer> {
    static final Duration DEFAULT_MAX_FAILOVER_GAP = Duration.ofSeconds(10);
    static final Duration DEFAULT_MAX_GAP = Duration.ofMinutes(1);

    /** By default a short run would write no slice file. */
    private static final String SHARDED_CHECKPOINT_COMMANDS = "100000";

    private static final int GATEWAY_COUNT = 30;
    private static final int ACCOUNT_COUNT = 40_000;
    private static final int INSTRUMENT_COUNT = 12_000;
    private static final int MAX_FAULT_DURATION_MS = 2500;

    @Option(names = "--faults", description = "The number of faults.")
    private int faultCount = 100;

    @Option(names = "--faults-per-cluster", description = "Start a new cluster after this many, to bound disk use.")
    private int faultsPerCluster = 10;

    @Option(
            names = "--kinds",
            split = ",",
            description =
                    "The faults to inject, in shuffled rounds. The default is all that apply of ${COMPLETION-CANDIDATES}, except KILL_IN_PREFERRED_SITE.")
    private @Nullable List<Fault> kinds;

    @Option(names = "--replicas", description = "3 or 5.")
    private int replicaCount = 3;

    @Option(names = "--learners", description = "The number of learners.")
    private int learnerCount = 2;

    @Option(names = "--shards", description = "The number of shard servers.")
    private int shardCount = 0;

    @Option(names = "--slices", description = "With --shards, the number of slices.")
    private int sliceCount = ShardTopology.DEFAULT_SLICE_COUNT;

    @Option(
            names = "--draw-topologies",
            description =
                    "With --shards, give each cluster 3 or 5 voters, and at most that many shard servers and --slices.")
    private boolean drawsTopologies;

    @Option(names = "--base-port", description = "The first of 300 ports to use, or 0 for free ports.")
    private int basePort = LocalClusterSettings.FREE_PORTS;

    @Option(
            names = "--max-failover-gap",
            description =
                    "The longest allowed time between two acknowledgements to a gateway while a majority is intact.")
    private Duration maxFailoverGap = DEFAULT_MAX_FAILOVER_GAP;

    @Option(
            names = "--max-gap",
            description =
                    "The same for all other faults. With --config, it applies for this long after each line of input.")
    private Duration maxGap = DEFAULT_MAX_GAP;

    @Option(
            names = "--max-recovery",
            description =
                    "The longest allowed time from a fault's end until every server is active, every gateway, stream and live book has advanced, and a cut is delivered.")
    private Duration maxRecovery = Duration.ofMinutes(2);

    @Option(names = "--rate", description = "Operations per second; 97%% are single fills.")
    private int rate = 250_000;

    @Option(names = "--cut-interval", description = "The time between cuts.")
    private Duration cutInterval = Duration.ofSeconds(2);

    @Option(
            names = "--administration-interval",
            description = "The time between ends of day, between backups and between past cuts.")
    private Duration administrationInterval = Duration.ofSeconds(15);

    @Option(names = "--seed", description = "Selects the operations and faults.")
    private long seed = Instant.now().getEpochSecond();

    @Option(
            names = "--config",
            description = {
                "Inject nothing, and load this new test cluster while something else injects faults.",
                "A line of standard input names a replica ID that has no majority for the next 5 s, and probes it."
            })
    private @Nullable Path configFile;

    @Option(names = "--duration", description = "With --config, the duration of the load.")
    private Duration duration = Duration.ofMinutes(1);

    private interface Recording {
        History recordHistory(Path directory) throws IOException, InterruptedException;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultCheck())
                .registerConverter(Duration.class, Durations::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (shardCount == 0 && listFaults().stream().anyMatch(Fault::needsShards)) {
            throw new CommandLine.ParameterException(new CommandLine(this), "--kinds " + kinds + " requires --shards");
        }
        if (shardCount == 0 && drawsTopologies) {
            throw new CommandLine.ParameterException(new CommandLine(this), "--draw-topologies requires --shards");
        }
        if (configFile != null) {
            return runCheck(directory -> recordRemoteCluster(directory, Objects.requireNonNull(configFile))) ? 0 : 1;
        }
        for (int firstIndex = 0; firstIndex < faultCount; firstIndex += faultsPerCluster) {
            int firstFaultIndex = firstIndex;
            if (!runCheck(directory -> recordLocalCluster(directory, firstFaultIndex))) {
                return 1;
            }
        }
        return 0;
    }

    private History recordRemoteCluster(Path directory, Path remoteConfigFile)
            throws IOException, InterruptedException {
        BufferedReader minorityIds = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        ClusterConfig config = ClusterConfig.load(remoteConfigFile);
        try (Workload workload = new Workload(config, createScript(seed))) {
            workload.startLoad(rate, cutInterval);
            workload.startAdministration(remoteConfigFile, directory, administrationInterval);
            printEvent("load started with seed " + seed);
            long majorityFromSecond = 0;
            for (long second = 0; second < duration.toSeconds(); second++) {
                Thread.sleep(1000);
                Duration gapLimit = second < majorityFromSecond ? maxGap : maxFailoverGap;
                printEvent(describeGap(workload.recordOutage("second " + second, gapLimit)) + "; lags "
                        + workload.getConsumerLags() + " " + workload.getEventCounts());
                if (minorityIds.ready()) {
                    workload.probeMinority(Integer.parseInt(minorityIds.readLine()));
                    majorityFromSecond = second + 1 + maxGap.toSeconds();
                }
            }
            return finishHistory(workload);
        }
    }

    private History recordLocalCluster(Path directory, int firstIndex) throws IOException, InterruptedException {
        Script script = createScript(seed + firstIndex);
        Random random = new Random(script.seed());
        LocalClusterSettings settings = selectTopology(new SplittableRandom(script.seed()));
        printEvent("%d voters, %d learners, %d shard servers"
                        .formatted(settings.replicaCount(), learnerCount, settings.shardCount())
                + (shardCount == 0 ? "" : ", " + settings.sliceCount() + " slices"));
        try (FaultyCluster cluster = new FaultyCluster(directory, settings);
                Workload workload = new Workload(cluster.startReplicas(), script)) {
            workload.startLoad(rate, cutInterval);
            workload.startAdministration(cluster.getConfigFile(), directory, administrationInterval);
            printEvent("load started with seed " + script.seed());
            workload.waitForProgress();
            List<Fault> round = new ArrayList<>();
            for (int index = firstIndex; index < Math.min(faultCount, firstIndex + faultsPerCluster); index++) {
                if (round.isEmpty()) {
                    round.addAll(listFaults());
                    Collections.shuffle(round, random);
                }
                Fault fault = round.remove(0);
                int leaderOffset = random.nextBoolean() ? 0 : random.nextInt(1, settings.replicaCount());
                int durationMs = random.nextInt(MAX_FAULT_DURATION_MS);
                printEvent("fault %d: %s at %s for %d ms; %d applied"
                        .formatted(
                                index + 1,
                                fault,
                                leaderOffset == 0 ? "the leader" : "a follower",
                                durationMs,
                                workload.getEventCounts().get("applied")));
                long endNs = cluster.injectFault(
                        fault,
                        leaderOffset,
                        Duration.ofMillis(durationMs),
                        workload::probeMinority,
                        workload::waitForProgress);
                long activeMs = Duration.ofNanos(System.nanoTime() - endNs).toMillis();
                workload.waitForProgress();
                Duration recovery = workload.recordRecovery(fault.name(), endNs, maxRecovery);
                Duration gap = workload.recordOutage(fault.name(), fault.keepsMajority() ? maxFailoverGap : maxGap);
                printEvent("%s; after the fault's end, all servers active in %d ms, full progress in %d ms"
                        .formatted(describeGap(gap), activeMs, recovery.toMillis()));
            }
            return finishHistory(workload);
        }
    }

    private LocalClusterSettings selectTopology(SplittableRandom random) {
        LocalClusterSettings stated = new LocalClusterSettings(
                replicaCount,
                learnerCount,
                shardCount,
                sliceCount,
                basePort,
                false,
                shardCount == 0 ? Map.of() : Map.of("checkpoint_commands", SHARDED_CHECKPOINT_COMMANDS),
                Map.of(),
                List.of());
        if (!drawsTopologies) {
            return stated;
        }
        int drawnShardCount = random.nextInt(Slices.COPY_COUNT, shardCount + 1);
        List<Integer> sliceCounts = IntStream.iterate(sliceCount, count -> count > 0, count -> count / 2)
                .filter(count -> count * Slices.COPY_COUNT >= drawnShardCount)
                .boxed()
                .toList();
        return stated.withReplicaCount(random.nextBoolean() ? 3 : 5)
                .withShardCount(drawnShardCount)
                .withSliceCount(sliceCounts.get(random.nextInt(sliceCounts.size())));
    }

    private List<Fault> listFaults() {
        return kinds != null
                ? kinds
                : Stream.of(Fault.values())
                        .filter(fault -> shardCount > 0 || !fault.needsShards())
                        .filter(fault -> fault != Fault.KILL_IN_PREFERRED_SITE)
                        .toList();
    }

    private static Script createScript(long scriptSeed) {
        return new Script(scriptSeed, GATEWAY_COUNT, ACCOUNT_COUNT, INSTRUMENT_COUNT);
    }

    private static History finishHistory(Workload workload) {
        printEvent("load stopped");
        History history = workload.finishHistory();
        printEvent("checking " + history.operationCount() + " operations: " + workload.getEventCounts());
        return history;
    }

    private static boolean runCheck(Recording recording) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("ruthven-faults");
        printEvent("files in " + directory + ", which is kept if the check fails");
        Violations violations = HistoryChecker.checkHistory(recording.recordHistory(directory));
        printEvent(violations.toString());
        if (!violations.getKinds().isEmpty()) {
            return false;
        }
        TemporaryDirectory.deleteRecursively(directory);
        return true;
    }

    private static String describeGap(Duration gap) {
        return "longest acknowledgement gap " + gap.toMillis() + " ms";
    }

    private static void printEvent(String text) {
        System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + text);
    }
}
