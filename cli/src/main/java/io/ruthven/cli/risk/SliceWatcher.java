package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.partial.CombinedReport;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.SliceReport;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The periodic risk job for one range of slices. Each run writes its accounts and its vectors. If the output directory then
 * has the vectors of all slices, because the workers share it, the run also writes the combined report. Not thread-safe.
 */
final class SliceWatcher implements AutoCloseable {
    /** @param combinedRun null unless this worker has written the report of all slices, or of a failure */
    record SliceRun(
            SliceRange slices, RiskRun ownRun, @Nullable RiskRun combinedRun) {
        boolean hasSucceeded() {
            return ownRun.error() == null && (combinedRun == null || combinedRun.error() == null);
        }

        JsonObject toJson() {
            RiskReport report = ownRun.report();
            return new JsonObject()
                    .put("status", ownRun.status())
                    .put("start_time", ownRun.startTime())
                    .put("elapsed_ms", ownRun.elapsed().toMillis())
                    .put("slices", slices)
                    .put("position", report == null ? null : report.cutHeader().position())
                    .put("vectors_file", report == null ? null : ownRun.reportFile())
                    .put("error", ownRun.error())
                    .put("combined", combinedRun == null ? null : combinedRun.toJson());
        }

        String formatSummary() {
            return ownRun.startTime() + " " + ownRun.status() + " after "
                    + ownRun.elapsed().toMillis()
                    + " ms: slices " + slices + ": " + (ownRun.error() != null ? ownRun.error() : ownRun.reportFile())
                    + (combinedRun == null ? "" : System.lineSeparator() + combinedRun.formatSummary());
        }
    }

    private final SliceRange slices;
    private final PeriodicCuts cuts;
    private final CurrentModel model;
    private final ReportDirectory directory;
    private final Duration interval;
    private final EarlyEvaluation evaluation;
    private final ClusterBaseline baselines;

    /** That of the first cut, or 0. */
    private int sliceCount;

    /** Takes ownership of {@code cuts}, which are of {@code slices}. */
    SliceWatcher(
            RuthvenClient client,
            SliceRange slices,
            PeriodicCuts cuts,
            CurrentModel model,
            ReportDirectory directory,
            Duration interval) {
        this.slices = slices;
        this.cuts = cuts;
        this.model = model;
        this.directory = directory;
        this.interval = interval;
        evaluation = new EarlyEvaluation(client);
        baselines = new ClusterBaseline(client, client.getCutClient());
    }

    /** All workers that pass one {@code startTime} report on one cut. */
    SliceRun runReport(Instant startTime) {
        long startNs = System.nanoTime();
        RiskRun ownRun;
        try (PendingCut pending = cuts.requestSharedCut(startTime)) {
            ownRun = writeSlices(pending, startTime, startNs);
        } catch (IOException | RuntimeException e) {
            String error = "slices " + slices + ": " + ErrorReporter.describeFailure(e);
            return new SliceRun(slices, directory.recordFailure(startTime, startNs, error), null);
        }
        try {
            directory.deleteOldSlices(slices);
            return new SliceRun(
                    slices,
                    ownRun,
                    directory.claimCombination(startTime, sliceCount) ? combineSlices(startTime, startNs) : null);
        } catch (IOException | RuntimeException e) {
            return new SliceRun(
                    slices, ownRun, directory.recordFailure(startTime, startNs, ErrorReporter.describeFailure(e)));
        }
    }

    @Override
    public void close() {
        cuts.close();
    }

    private RiskRun writeSlices(PendingCut pending, Instant startTime, long startNs) throws IOException {
        RiskCalculator calculator = model.getCalculator();
        CompletableFuture<SplitHistory> splits = evaluation.fetchSplits(pending);
        SliceReport early = evaluation.evaluateCut(
                pending,
                splits,
                (rows, sources, history) -> calculator.computeSlices(rows, "", sources, history, false));
        Cut cut = pending.cut().join();
        if (sliceCount != 0 && sliceCount != cut.getSliceCount()) {
            throw new IOException("the cluster has migrated to the slices " + SliceRange.ofAll(cut.getSliceCount())
                    + "; restart the workers with --slices that cover them");
        }
        sliceCount = cut.getSliceCount();
        RiskReport report = early.report().withCut(cut.getChecksum(), cut.decodeSources());
        EndOfDayBaseline baseline = baselines.fetchBaseline(cut, report.currency(), report.splits());
        // The vectors come last, so that a combined report implies the files of all accounts.
        OutputFile.writeFile(
                directory.getAccountsFile(startTime, slices),
                output -> AccountsCsv.writeAccounts(report, baseline, output));
        Path vectorsFile = directory.getVectorsFile(startTime, slices);
        VectorFiles.writeFile(vectorsFile, new SliceReport(report, early.totals(), early.accountsByDesk()), baseline);
        return describeRun(report, baseline, vectorsFile, startTime, startNs);
    }

    private RiskRun combineSlices(Instant startTime, long startNs) throws IOException {
        CombinedReport combined = VectorFiles.combineFiles(directory.listVectorsFiles(startTime));
        RiskRun run = describeRun(
                combined.report(),
                EndOfDayBaseline.ofCombined(combined),
                directory.getReportFile(startTime),
                startTime,
                startNs);
        JsonObject json = ReportJson.describeCombined(combined)
                .put("status", run.status())
                .put("start_time", startTime);
        (run.error() == null ? json : json.put("error", run.error())).writeFile(run.reportFile());
        directory.publishRun(run);
        return run;
    }

    private RiskRun describeRun(
            RiskReport report, EndOfDayBaseline baseline, Path file, Instant startTime, long startNs) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
        return new RiskRun(
                RiskRun.Status.classifyRun(report, elapsed, interval),
                startTime,
                elapsed,
                file,
                report,
                report.firm() == null ? null : baseline.computeFirmProfit(report),
                null,
                report.isComplete() ? null : MissingInput.summarizeInputs(report.missingInputs()));
    }
}
