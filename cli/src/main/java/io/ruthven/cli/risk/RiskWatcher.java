package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.RetiredInstrumentFinder;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The periodic risk job; the caller schedules it. Each run writes {@code report-TIME.json}, which holds either the
 * report or the error, and points the link {@code latest} at it, so an older result never stands in for a failed run.
 */
public final class RiskWatcher {

    private static final int WARM_UP_ROUND_COUNT = 4;

    private final ClusterBaseline baselines;
    private final CurrentModel model;
    private final EarlyEvaluation evaluation;
    private final ReportDirectory directory;
    private final Duration interval;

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
        baselines = new ClusterBaseline(client, cuts);
        model = new CurrentModel(marketDataFiles, settings, new RetiredInstrumentFinder(client));
        evaluation = new EarlyEvaluation(client);
        this.directory = directory;
        this.interval = interval;
    }

    /** Computes and discards reports on {@code pending}, so that the JVM has compiled the code of the first run. */
    void warmUp(PendingCut pending) throws IOException {
        CompletableFuture<SplitHistory> splits = evaluation.fetchSplits(pending);
        for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
            RiskReport report = computeReport(model.getCalculator(), pending, splits);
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
            RiskCalculator calculator = model.getCalculator();
            RiskRun run;
            try (PendingCut pending = cutSupplier.requestCut()) {
                run = saveCutAndReport(calculator, pending, startTime, startNs);
            }
            directory.publishRun(run);
            return run;
        } catch (IOException | RuntimeException e) {
            return directory.recordFailure(startTime, startNs, ErrorReporter.describeFailure(e));
        }
    }

    private RiskRun saveCutAndReport(RiskCalculator calculator, PendingCut pending, Instant startTime, long startNs)
            throws IOException {
        CompletableFuture<SplitHistory> splits = evaluation.fetchSplits(pending);
        CompletableFuture<?> cutSaved =
                splits.thenAcceptAsync(history -> saveCut(pending.cut().join(), history), EarlyEvaluation.IO_EXECUTOR);
        try {
            RiskReport report = computeReport(calculator, pending, splits);
            return writeReport(pending.cut().join(), report, cutSaved, startTime, startNs);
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
                .put("status", RiskRun.Status.classifyRun(report, measureElapsed(startNs), interval))
                .put("start_time", startTime);
        Path reportFile = directory.getReportFile(startTime);
        OutputFile.writeFile(reportFile, output -> {
            (error == null ? json : json.put("error", error)).writeJson(output);
            cutSaved.join();
        });
        previousReport = report;
        Duration elapsed = measureElapsed(startNs);
        return new RiskRun(
                RiskRun.Status.classifyRun(report, elapsed, interval),
                startTime,
                elapsed,
                reportFile,
                report,
                baseline.computeFirmProfit(report),
                previous == null ? null : previous.firm(),
                error);
    }

    private RiskReport computeReport(
            RiskCalculator calculator, PendingCut pending, CompletableFuture<SplitHistory> splits) {
        RiskReport report = evaluation.evaluateCut(
                pending, splits, (rows, sources, history) -> calculator.computeReport(rows, "", sources, history));
        Cut cut = pending.cut().join();
        return report.withCut(cut.getChecksum(), cut.decodeSources());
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

    private static Duration measureElapsed(long startNs) {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }
}
