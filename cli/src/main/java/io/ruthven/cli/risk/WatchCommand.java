package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.scenario.MissingDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven risk watch}. It prints one line, or one JSON object, per run. */
@Command(
        name = "watch",
        description = {"Take a cut and write a report every interval.", ReportJson.MODEL_NOTE})
final class WatchCommand extends ClientCommand {
    private static final Duration MIN_INTERVAL = Duration.ofMillis(1);
    private static final int WARM_UP_TIMEOUT_SECONDS = 5;
    private static final long MIN_IDLE_NS_FOR_COLLECTION = 250_000_000;

    /** At peak, the changes of a longer interval have more bytes than a download of the cut. */
    private static final Duration MAX_STREAMING_INTERVAL = Duration.ofSeconds(5);

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "Receives the cuts and reports.")
    private Path outputDirectory;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            description = "Between the starts of two runs (default: 60s).")
    private Duration interval = Duration.ofMinutes(1);

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "Exit after N runs, with status 1 if any failed or was incomplete.")
    private long runCount = Long.MAX_VALUE;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description =
                    "Delete all but the newest N reports and N cuts from the output directory (default: keep all).")
    private long keptRunCount = ReportDirectory.KEEP_ALL;

    @Option(names = "--marks-version", paramLabel = "NAME", description = "Default: the latest at each cut.")
    private String marksVersion = "";

    @Mixin
    private RiskOptions riskOptions;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException, InterruptedException {
        if (interval.compareTo(MIN_INTERVAL) < 0 || runCount < 1 || keptRunCount < 1) {
            throw new UsageException("--interval must be at least 1ms, and --count and --keep at least 1");
        }

        try (PeriodicCuts periodicCuts = new PeriodicCuts(
                client, marksVersion, runCount > 1 && interval.compareTo(MAX_STREAMING_INTERVAL) <= 0)) {
            RiskWatcher watcher = new RiskWatcher(
                    client,
                    client.getCutClient(),
                    riskOptions.toMarketDataFiles(),
                    riskOptions.toSettings(),
                    new ReportDirectory(outputDirectory, keptRunCount),
                    interval);
            if (runCount > 1) {
                warmUpOnNewCut(periodicCuts, watcher);
            }

            boolean succeeded = true;
            long nextStartNs = System.nanoTime();
            for (long runIndex = 0; runIndex < runCount; runIndex++) {
                if (runCount > 1 && (runIndex == 0 || nextStartNs - System.nanoTime() > MIN_IDLE_NS_FOR_COLLECTION)) {
                    // A collection during a report would copy that report's arrays.
                    System.gc();
                }
                // A late run delays the schedule; the runs that it displaced are not made up for.
                long delayNs = nextStartNs - System.nanoTime();
                TimeUnit.NANOSECONDS.sleep(delayNs);
                nextStartNs += interval.toNanos() - Math.min(0, delayNs);
                RiskRun run = watcher.runReport(periodicCuts);
                printResult(run.toJson(), out -> out.println(run.formatSummary()));
                succeeded &= run.error() == null;
            }
            return ExitStatus.fromSuccess(succeeded);
        }
    }

    /** Delays the first report, whose positions are in return as recent as those of later reports. */
    private void warmUpOnNewCut(PeriodicCuts cuts, RiskWatcher watcher) {
        try (Cut cut = cuts.requestCut("risk-warm-up-")
                .orTimeout(WARM_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            watcher.warmUp(cut);
        } catch (CompletionException | MissingDataException e) {
            printMessage("Skipped the warm-up: " + ErrorReporter.describeFailure(e));
        }
    }
}
