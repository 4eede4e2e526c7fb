package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.RetiredInstrumentFinder;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The periodic risk job; the caller schedules it. Each run writes {@code report-TIME.json}, which holds either the
 * report or the error, and points the link {@code latest} at it, so an older result never stands in for a failed run.
 */
public final class RiskWatcher {

    private static final int WARM_UP_ROUND_COUNT = 4;

    /** A file that was rewritten in place counts as complete once it has been unchanged for this long. */
    private static final long MIN_UNCHANGED_MS = 1000;

    /** Keeps blocking calls out of the common pool, which computes the report. */
    private static final Executor IO_EXECUTOR = task -> new Thread(task, "risk-io").start();

    private final RuthvenClient client;
    private final ClusterBaseline baselines;
    private final MarketDataFiles marketDataFiles;
    private final RiskSettings settings;
    private final ReportDirectory directory;
    private final Duration interval;
    private final RetiredInstruments retiredInstruments;

    private List<Map<String, Object>> marketDataVersions;
    private MarketData marketData;
    private @Nullable RiskReport previousReport;

    /** Reads the market data, and throws if it is unreadable. Later runs read it again whenever a file has changed. */
    public RiskWatcher(
            RuthvenClient client,
            CutClient cuts,
            MarketDataFiles marketDataFiles,
            RiskSettings settings,
            ReportDirectory directory,
            Duration interval)
            throws IOException {
        this.client = client;
        baselines = new ClusterBaseline(client, cuts);
        this.marketDataFiles = marketDataFiles;
        this.settings = settings;
        this.directory = directory;
        this.interval = interval;
        retiredInstruments = new RetiredInstrumentFinder(client);
        marketDataVersions = readFileVersions(marketDataFiles);
        marketData = new MarketData(marketDataFiles);
    }

    /** Computes and discards reports on {@code cut}, so that the JVM has compiled the code of the first run. */
    void warmUp(Cut cut) {
        for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
            RiskReport report =
                    RiskCalculator.computeReport(cut, SplitHistory.EMPTY, marketData, settings, retiredInstruments);
            new ReportJson(report, EndOfDayBaseline.NONE, round == 0 ? null : report)
                    .toJson()
                    .writeJson(OutputStream.nullOutputStream());
        }
    }

    /** Takes a cut and reports on it. If the output directory cannot record the run, only the result describes it. */
    public RiskRun runReport(CutSupplier cutSupplier) {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        long startNs = System.nanoTime();
        try {
            refreshMarketData();
            RiskRun run;
            try (Cut cut = cutSupplier.takeCut()) {
                run = saveCutAndReport(cut, startTime, startNs);
            }
            directory.publishRun(run);
            return run;
        } catch (IOException | RuntimeException e) {
            return recordFailure(startTime, startNs, ErrorReporter.describeFailure(e));
        }
    }

    private RiskRun recordFailure(Instant startTime, long startNs, String error) {
        RiskRun run = describeFailure(startTime, startNs, error);
        try {
            directory.unlinkLatest();
            // First, because the disk may be full.
            directory.deleteOldRuns(run);
            run.toJson().writeFile(run.reportFile());
            directory.publishRun(run);
            return run;
        } catch (IOException | RuntimeException e) {
            return describeFailure(
                    startTime, startNs, error + "; cannot record the failure: " + ErrorReporter.describeFailure(e));
        }
    }

    private RiskRun describeFailure(Instant startTime, long startNs, String error) {
        return new RiskRun(
                RiskRun.Status.FAILED,
                startTime,
                measureElapsed(startNs),
                directory.getReportFile(startTime),
                null,
                null,
                null,
                error);
    }

    private RiskRun saveCutAndReport(Cut cut, Instant startTime, long startNs) throws IOException {
        CompletableFuture<SplitHistory> splits = CompletableFuture.supplyAsync(
                () -> SplitSidecar.fetchSplits(client, Awaiter.BLOCKING, cut).withLaterSplitsListed(), IO_EXECUTOR);
        CompletableFuture<?> cutSaved = splits.thenAcceptAsync(history -> saveCut(cut, history), IO_EXECUTOR);
        try {
            return writeReport(cut, computeReport(cut, splits), cutSaved, startTime, startNs);
        } finally {
            // The write must end before the caller releases the cut's buffers.
            cutSaved.exceptionally(error -> null).join();
        }
    }

    /** The report appears only after {@code cutSaved} has completed. */
    private RiskRun writeReport(
            Cut cut, RiskReport report, CompletableFuture<?> cutSaved, Instant startTime, long startNs)
            throws IOException {
        RiskReport previous =
                previousReport != null && previousReport.currency().equals(report.currency()) ? previousReport : null;
        EndOfDayBaseline baseline = baselines.fetchBaseline(cut, report.currency(), report.splits());
        String error = report.isComplete() ? null : MissingInput.summarizeInputs(report.missingInputs());
        JsonObject json = new ReportJson(report, baseline, previous)
                .toJson()
                .put("status", classifyRun(report, measureElapsed(startNs)))
                .put("start_time", startTime);
        Path reportFile = directory.getReportFile(startTime);
        OutputFile.writeFile(reportFile, output -> {
            (error == null ? json : json.put("error", error)).writeJson(output);
            cutSaved.join();
        });
        previousReport = report;
        Duration elapsed = measureElapsed(startNs);
        RiskFigures firm = report.firm();
        return new RiskRun(
                classifyRun(report, elapsed),
                startTime,
                elapsed,
                reportFile,
                report,
                firm == null ? null : baseline.computeProfitSince(firm, report.listAccounts()),
                previous == null ? null : previous.firm(),
                error);
    }

    /** Splits are rare, so the computation starts with those of the last report instead of waiting for the replicas. */
    private RiskReport computeReport(Cut cut, CompletableFuture<SplitHistory> splits) {
        if (previousReport != null) {
            RiskReport report = RiskCalculator.computeReport(
                    cut, previousReport.splits(), marketData, settings, retiredInstruments);
            if (report.splits().equals(splits.join())) {
                return report;
            }
        }
        return RiskCalculator.computeReport(cut, splits.join(), marketData, settings, retiredInstruments);
    }

    private void saveCut(Cut cut, SplitHistory splits) {
        Path cutFile = directory.getCutFile(cut.getPosition());
        try {
            SplitSidecar.saveSplits(splits, cut, cutFile);
            OutputFile.writeFile(cutFile, cut::writeTo);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void refreshMarketData() throws IOException {
        List<Map<String, Object>> versions = readFileVersions(marketDataFiles);
        if (versions.equals(marketDataVersions)) {
            return;
        }
        if (isAnyFileRewritten(marketDataVersions, versions)) {
            new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, MIN_UNCHANGED_MS, TimeUnit.MILLISECONDS)
                    .join();
        }
        MarketData changedData = new MarketData(marketDataFiles);
        if (isAnyFileRewritten(versions, readFileVersions(marketDataFiles))) {
            throw new MissingDataException(
                    "a market data file is still being written; replace it by renaming a complete file");
        }
        marketData = changedData;
        marketDataVersions = versions;
    }

    /** Returns whether a file has changed without being replaced. */
    private static boolean isAnyFileRewritten(List<Map<String, Object>> earlier, List<Map<String, Object>> later) {
        return IntStream.range(0, earlier.size())
                .anyMatch(index -> !earlier.get(index).equals(later.get(index))
                        && Objects.equals(
                                earlier.get(index).get("fileKey"),
                                later.get(index).get("fileKey")));
    }

    private RiskRun.Status classifyRun(RiskReport report, Duration elapsed) {
        RiskRun.Status status = RiskRun.Status.classifyReport(report);
        return status == RiskRun.Status.OK && elapsed.compareTo(interval) > 0 ? RiskRun.Status.LATE : status;
    }

    private static Duration measureElapsed(long startNs) {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }

    private static List<Map<String, Object>> readFileVersions(MarketDataFiles files) throws IOException {
        List<Map<String, Object>> versions = new ArrayList<>();
        for (Path file : files.listFiles().values()) {
            versions.add(Files.readAttributes(file, "fileKey,size,lastModifiedTime"));
        }
        return versions;
    }
}
