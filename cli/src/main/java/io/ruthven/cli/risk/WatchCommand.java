package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.RetiredInstrumentFinder;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.scenario.MissingDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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

    @Option(
            names = "--slices",
            paramLabel = "A-B",
            split = ",",
            description = "Be the worker for these slices. Workers with one --interval share their cuts, and the last"
                    + " one to finish writes the combined report if they share the output directory.")
    private List<SliceRange> sliceRanges = new ArrayList<>();

    @Mixin
    private RiskOptions riskOptions;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException, InterruptedException {
        if (interval.compareTo(MIN_INTERVAL) < 0 || runCount < 1 || keptRunCount < 1) {
            throw new UsageException("--interval must be at least 1ms, and --count and --keep at least 1");
        }
        return sliceRanges.isEmpty() ? watchWholeBook(client) : watchSlices(client);
    }

    private ExitStatus watchWholeBook(RuthvenClient client) throws IOException, InterruptedException {
        try (PeriodicCuts periodicCuts = new PeriodicCuts(
                client, marksVersion, runCount > 1 && interval.compareTo(MAX_STREAMING_INTERVAL) <= 0, null)) {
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

    /** Runs start when the wall clock reaches a multiple of the interval. The first joins the run that is under way. */
    private ExitStatus watchSlices(RuthvenClient client) throws IOException, InterruptedException {
        checkSlices(client.getSliceMap().join().value().getSliceCount());
        CurrentModel model = new CurrentModel(
                riskOptions.toMarketDataFiles(), riskOptions.toSettings(), new RetiredInstrumentFinder(client));
        ReportDirectory directory = new ReportDirectory(outputDirectory, keptRunCount);
        List<SliceWatcher> watchers = sliceRanges.stream()
                .map(slices -> new SliceWatcher(
                        client,
                        slices,
                        new PeriodicCuts(client, marksVersion, runCount > 1, slices),
                        model,
                        directory,
                        interval))
                .toList();
        try {
            boolean succeeded = true;
            long intervalMs = interval.toMillis();
            long startMs = 0;
            for (long runIndex = 0; runIndex < runCount; runIndex++) {
                long nowMs = System.currentTimeMillis();
                startMs = Math.max(startMs + intervalMs, nowMs / intervalMs * intervalMs);
                TimeUnit.MILLISECONDS.sleep(startMs - nowMs);
                Instant startTime = Instant.ofEpochMilli(startMs);
                List<CompletableFuture<SliceWatcher.SliceRun>> runs = watchers.stream()
                        .map(watcher -> CompletableFuture.supplyAsync(
                                () -> watcher.runReport(startTime), EarlyEvaluation.IO_EXECUTOR))
                        .toList();
                for (CompletableFuture<SliceWatcher.SliceRun> pending : runs) {
                    SliceWatcher.SliceRun run = pending.join();
                    printResult(run.toJson(), out -> out.println(run.formatSummary()));
                    succeeded &= run.hasSucceeded();
                }
            }
            return ExitStatus.fromSuccess(succeeded);
        } finally {
            watchers.forEach(SliceWatcher::close);
        }
    }

    private void checkSlices(int sliceCount) {
        BitSet listed = new BitSet();
        for (SliceRange slices : sliceRanges) {
            if (slices.last() >= sliceCount) {
                throw new UsageException(
                        "--slices " + slices + " exceeds the cluster's slices " + SliceRange.ofAll(sliceCount));
            }
            if (slices.containsSlice(listed.nextSetBit(slices.first()))) {
                throw new UsageException("--slices names slice " + listed.nextSetBit(slices.first()) + " twice");
            }
            listed.set(slices.first(), slices.last() + 1);
        }
    }

    /** Delays the first report, whose positions are in return as recent as those of later reports. */
    private void warmUpOnNewCut(PeriodicCuts cuts, RiskWatcher watcher) throws IOException {
        try (PendingCut pending = cuts.requestCut("risk-warm-up-" + UUID.randomUUID(), false)) {
            pending.cut().orTimeout(WARM_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
            watcher.warmUp(pending);
        } catch (CompletionException | MissingDataException e) {
            printMessage("Skipped the warm-up: " + ErrorReporter.describeFailure(e));
        }
    }
}
