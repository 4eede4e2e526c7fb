package io.ruthven.cli.bench;

import static java.util.Objects.requireNonNullElse;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.scenario.Fault;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.Partition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the load; a picocli mixin that the peer's benchmark shares. */
public final class JobOptions {
    @Option(
            names = "--profile",
            paramLabel = "firm|clearing",
            description =
                    "The defaults of the other options. Clearing has 500 million rows, 1 million fills/s from 1,000"
                            + " gateways and 100 workers, which the partitions divide (default: firm).")
    private Profile profile = Profile.FIRM;

    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "A factor for the profile's rows, accounts and instruments (default: 1).")
    private double scale = 1;

    @Option(names = "--scenario", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES} (default: main).")
    private Scenario scenario = Scenario.MAIN;

    @Option(names = "--rate", paramLabel = "N", description = "Fills per second over all gateways (default: 250000).")
    private @Nullable Long rate;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "The length of each measured period (default: 60s for the main job).")
    private @Nullable Duration duration;

    @Option(
            names = "--warm-up",
            paramLabel = "DURATION",
            description = "The unmeasured load before it (default: the duration, at most 10s).")
    private @Nullable Duration warmUp;

    @Option(names = "--rows", paramLabel = "N", description = "Rows with an opening balance (default: 2000000).")
    private @Nullable Integer rowCount;

    @Option(names = "--accounts", paramLabel = "N", description = "Accounts (default: one per 50 rows).")
    private @Nullable Integer accountCount;

    @Option(names = "--instruments", paramLabel = "N", description = "Instruments (default: 12000).")
    private @Nullable Integer instrumentCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways, each with its own client (default: 30).")
    private @Nullable Integer gatewayCount;

    @Option(
            names = "--cut-interval",
            paramLabel = "DURATION",
            description = "The time between cuts; 0 takes only one, after the end (default: 3s).")
    private @Nullable Duration cutInterval;

    @Option(
            names = "--ids",
            paramLabel = "FORMAT",
            description =
                    "Fill IDs: uuid, counter, long, colliding, mixed or multi-source (default: uuid; mixed if bursty).")
    private @Nullable IdFormat idFormat;

    @Option(
            names = "--traffic",
            paramLabel = "steady|bursty|skewed",
            description = "Bursty adds bursts of ten times the rate, and copies of half the fills. Skewed lets ten"
                    + " gateways send 40%% (default: steady).")
    private @Nullable Traffic traffic;

    @Option(names = "--seed", paramLabel = "S", description = "Selects the book and the fills (default: random).")
    private @Nullable Long seed;

    @Option(names = "--fault", paramLabel = "kill|pause", description = "Kill or pause the local leader halfway.")
    private @Nullable Fault fault;

    @Option(
            names = "--fills",
            paramLabel = "N",
            description = "Fills sent at full speed to build up history (default: depends on the scenario).")
    private @Nullable Long fillCount;

    @Option(
            names = "--fills-time-limit",
            paramLabel = "DURATION",
            description = "In the scenario full-day, stop sending those fills after this time.")
    private Duration fillsTimeLimit = Duration.ofDays(1);

    @Option(
            names = "--send-interval",
            paramLabel = "DURATION",
            description = "The minimum time between two batches of a gateway; the wait counts as latency.")
    private @Nullable Duration sendInterval;

    @Option(
            names = "--polling-loops",
            paramLabel = "N",
            description = "Polling threads for the gateways; 0 uses one blocking thread (default: by core count).")
    private @Nullable Integer pollingLoopCount;

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "The parent of the temporary cluster's directory (default: TMPDIR).")
    private Path parentDirectory = TemporaryDirectory.getDefaultParent();

    public JobSettings createSettings(Duration defaultSendInterval, Duration timeout) {
        return createSettings(Partition.SINGLE, 1, defaultSendInterval, timeout);
    }

    /** {@code rowShare} is the fraction of a divided profile's rows that {@code partition} has. */
    JobSettings createSettings(Partition partition, double rowShare, Duration defaultSendInterval, Duration timeout) {
        if (!(scale > 0 && scale <= 1)) {
            throw new UsageException("--scale is " + scale + "; expected above 0 and at most 1");
        }
        if (fault != null && scenario != Scenario.MAIN) {
            throw new UsageException("--fault applies to the main job only, not to --scenario " + scenario);
        }
        if (getFillCount() < 0) {
            throw new UsageException("--fills is " + getFillCount() + "; expected 0 or more");
        }
        Duration measured = requireNonNullElse(duration, scenario.getDefaultDuration());
        int ownRowCount = requireNonNullElse(
                rowCount, (int) Math.round(profile.rowCount * scale * (profile.isDivided() ? rowShare : 1)));
        int ownGatewayCount =
                requireNonNullElse(gatewayCount, profile.gatewayCount / (profile.isDivided() ? partition.count() : 1));
        double rateShare = profile.isDivided() ? getTraffic().getPartitionShare(partition, ownGatewayCount) : 1;
        long ownRate = requireNonNullElse(rate, Math.round(profile.rate * rateShare));
        try {
            return new JobSettings(
                    requireNonNullElse(seed, ThreadLocalRandom.current().nextLong(Integer.MAX_VALUE)),
                    new Book.Size(
                            ownRowCount,
                            requireNonNullElse(accountCount, Math.max(1, ownRowCount / profile.rowsPerAccount)),
                            requireNonNullElse(instrumentCount, (int) Math.round(profile.instrumentCount * scale)),
                            profile.shape),
                    partition,
                    ownGatewayCount,
                    ownRate,
                    getTraffic(),
                    requireNonNullElse(idFormat, getTraffic() == Traffic.BURSTY ? IdFormat.MIXED : profile.idFormat),
                    requireNonNullElse(warmUp, Duration.ofMillis(Math.min(10_000, measured.toMillis()))),
                    measured,
                    requireNonNullElse(cutInterval, profile.cutInterval),
                    requireNonNullElse(sendInterval, defaultSendInterval),
                    requireNonNullElse(
                            pollingLoopCount, JobSettings.choosePollingLoopCount(ownGatewayCount, isHighRate(ownRate))),
                    timeout);
        } catch (IllegalArgumentException e) {
            throw new UsageException(e);
        }
    }

    public boolean isHighRate() {
        return isHighRate(requireNonNullElse(rate, profile.rate));
    }

    private boolean isHighRate(long fillsPerSecond) {
        return fillsPerSecond >= 1_000_000
                || getTraffic() == Traffic.BURSTY
                || scenario == Scenario.MAX_RATE
                || scenario == Scenario.OVERLOAD;
    }

    private Traffic getTraffic() {
        return requireNonNullElse(traffic, profile.traffic);
    }

    Profile getProfile() {
        return profile;
    }

    public Scenario getScenario() {
        return scenario;
    }

    public Optional<Fault> getFault() {
        return Optional.ofNullable(fault);
    }

    public Path getParentDirectory() {
        return parentDirectory;
    }

    boolean hasSeed() {
        return seed != null;
    }

    Duration getFillsTimeLimit() {
        return fillsTimeLimit;
    }

    long getFillCount() {
        return requireNonNullElse(fillCount, scenario.getDefaultFillCount());
    }
}
