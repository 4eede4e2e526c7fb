package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.scenario.MissingDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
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
    private static final int WARM_UP_TIMEOUT_SECONDS = 2;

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
        try (CutClient cuts = new CutClient(client)) {
            RiskWatcher watcher = new RiskWatcher(
                    client,
                    cuts,
                    riskOptions.toMarketDataFiles(),
                    riskOptions.toSettings(),
                    new ReportDirectory(outputDirectory, keptRunCount),
                    interval);
            if (runCount > 1) {
                warmUpOnNewCut(cuts, watcher);
            }
            CutSupplier cutSupplier = () ->
                    cuts.createCut("risk-" + UUID.randomUUID(), marksVersion).join();
            boolean succeeded = true;
            long nextStartNs = System.nanoTime();
            for (long runIndex = 0; runIndex < runCount; runIndex++) {
                // A late run delays the schedule; the runs that it displaced are not made up for.
                long delayNs = nextStartNs - System.nanoTime();
                TimeUnit.NANOSECONDS.sleep(delayNs);
                nextStartNs += interval.toNanos() - Math.min(0, delayNs);
                RiskRun run = watcher.runReport(cutSupplier);
                printResult(run.toJson(), out -> out.println(run.formatSummary()));
                succeeded &= run.error() == null;
            }
            return ExitStatus.fromSuccess(succeeded);
        }
    }

    /** Delays the first report, whose positions are in return as recent as those of later reports. */
    private void warmUpOnNewCut(CutClient cuts, RiskWatcher watcher) {
        try (Cut cut = cuts.createCut("risk-warm-up-" + UUID.randomUUID(), marksVersion)
                .copy()
                .orTimeout(WARM_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join()) {
            watcher.warmUp(cut);
        } catch (CompletionException | MissingDataException e) {
            printMessage("Skipped the warm-up: " + ErrorReporter.describeFailure(e));
        }
    }
}
