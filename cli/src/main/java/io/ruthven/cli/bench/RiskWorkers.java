package io.ruthven.cli.bench;

import io.ruthven.cli.risk.AccountsCsv;
import io.ruthven.client.file.OutputFile;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.csv.CsvOptions;
import io.ruthven.loadgen.cluster.SliceJob;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.PriceHistory;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.risk.partial.DeskBaselines;
import io.ruthven.risk.partial.PartialCodec;
import io.ruthven.risk.partial.PartialReport;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.SliceReport;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;

/**
 * Has each worker compute the risk of its slices on a generated price history, send its vectors to the reducer and write
 * its accounts' figures. The workers of a process share one calculator. Each run's profit is checked against the model.
 */
final class RiskWorkers implements SliceJob, AutoCloseable {
    /** Whether a run may reuse what the previous one derived from the marks, which are constant. */
    enum Marks {
        SAME,
        NEW
    }

    private static final Executor WORKER_EXECUTOR = task -> new Thread(task, "risk-worker").start();

    /** The times are monotonic. */
    private record WorkerRun(long position, BigDecimal profit, long computedNs, long writtenNs) {}

    private record Run(long startNs, List<WorkerRun> workers) {}

    private final TemporaryDirectory directory;
    private final RiskCalculator calculator;
    private final RiskReducer reducer;
    private final Marks marks;
    private final List<CompletableFuture<Run>> runs = new CopyOnWriteArrayList<>();

    /** Takes ownership of {@code reducer}. Processes with equal seeds and instruments generate equal prices. */
    RiskWorkers(Book book, long seed, Marks marks, RiskReducer reducer, Path parentDirectory) throws IOException {
        this.marks = marks;
        this.reducer = reducer;
        directory = new TemporaryDirectory(parentDirectory, "ruthven-risk-");
        Path prices = directory.getPath().resolve("prices.csv");
        Path model = directory.getPath().resolve("model.csv");
        try (Writer pricesOutput = Files.newBufferedWriter(prices);
                Writer modelOutput = Files.newBufferedWriter(model)) {
            // The first day of the year, so that processes that start around midnight agree.
            PriceHistory.writeSharedSeries(
                    book, seed, LocalDate.now(ZoneOffset.UTC).withDayOfYear(1), pricesOutput, modelOutput);
        }
        calculator = new RiskCalculator(
                new MarketData(
                        new MarketDataFiles(prices, model, null, MarketDataFiles.DEFAULT_WINDOW, CsvOptions.DEFAULT)),
                RiskSettings.DEFAULT,
                RetiredInstruments.NONE);
    }

    @Override
    public CompletableFuture<Consumer<ReferenceModel>> startRun(List<CompletableFuture<CutContents>> workerSlices) {
        long startNs = System.nanoTime();
        if (marks == Marks.NEW) {
            calculator.discardMarks();
        }
        List<CompletableFuture<WorkerRun>> workers = workerSlices.stream()
                .map(slices -> slices.thenApplyAsync(this::runWorker, WORKER_EXECUTOR))
                .toList();
        CompletableFuture<Run> run = CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> new Run(
                        startNs, workers.stream().map(CompletableFuture::join).toList()));
        runs.add(run);
        return run.thenApply(finished -> model -> checkProfit(finished, model));
    }

    /** Describes all runs but the first, which decodes the reference data and is not part of the load. */
    BenchmarkResults describeRuns() {
        List<BenchmarkResults> descriptions = new ArrayList<>();
        DoubleStream.Builder combinedMs = DoubleStream.builder();
        DoubleStream.Builder writtenMs = DoubleStream.builder();
        for (CompletableFuture<Run> pending : runs.subList(1, runs.size())) {
            Run run = pending.join();
            long position = run.workers.get(0).position;
            List<Double> workerWrittenMs = listDurationsMs(run, WorkerRun::writtenNs);
            writtenMs.add(workerWrittenMs.stream().reduce(0.0, Math::max));
            BenchmarkResults description = new BenchmarkResults()
                    .put("position", position)
                    .put("computed_ms", listDurationsMs(run, WorkerRun::computedNs))
                    .put("accounts_written_ms", workerWrittenMs);
            RiskReducer.Result result = reducer.findResult(position);
            if (result != null) {
                RiskFigures firm =
                        Objects.requireNonNull(result.report().report().firm());
                combinedMs.add(measureMs(run, result.endNs()));
                description.put("combined_ms", measureMs(run, result.endNs())).put("var", firm.valueAtRisk());
            }
            descriptions.add(description);
        }
        BenchmarkResults figures = new BenchmarkResults();
        double[] combined = combinedMs.build().toArray();
        if (combined.length > 0) {
            figures.put("risk_combined_ms", BenchmarkResults.ofSamples(DoubleStream.of(combined)));
        }
        return figures.put("risk_accounts_written_ms", BenchmarkResults.ofSamples(writtenMs.build()))
                .put("risk_runs", descriptions);
    }

    @Override
    public void close() throws IOException {
        try (directory) {
            reducer.close();
        }
    }

    private WorkerRun runWorker(CutContents rows) {
        SliceReport slices = calculator.computeSlices(
                rows,
                rows instanceof Cut cut ? cut.getChecksum() : "",
                List.of(),
                SplitHistory.EMPTY.withLaterSplitsListed(),
                false);
        long computedNs = System.nanoTime();
        if (!slices.report().isComplete()) {
            throw new VerificationException("the risk of slices " + rows.getSlices() + " is incomplete: "
                    + MissingInput.summarizeInputs(slices.report().missingInputs()));
        }
        try {
            reducer.submitPartial(PartialCodec.encodePartial(new PartialReport(
                    slices.report(),
                    slices.totals(),
                    new DeskBaselines(Map.of(), "the benchmark has no end of day"),
                    rows instanceof BookSnapshot snapshot ? snapshot.getReceipt() : null)));
            OutputFile.writeFile(
                    directory.getPath().resolve("accounts-" + rows.getSlices() + ".csv"),
                    output -> AccountsCsv.writeAccounts(slices.report(), output));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        BigDecimal profit = slices.totals().desks().stream()
                .flatMap(desk -> desk.sliceTotals().stream())
                .map(totals -> Objects.requireNonNull(totals.amounts()).profit())
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        return new WorkerRun(rows.getPosition(), profit, computedNs, System.nanoTime());
    }

    private static void checkProfit(Run run, ReferenceModel model) {
        BigDecimal profit = run.workers.stream().map(WorkerRun::profit).reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal expected = model.computeProfit();
        if (profit.compareTo(expected) != 0) {
            throw new VerificationException("expected the workers' profit " + expected + ", found " + profit);
        }
    }

    private static List<Double> listDurationsMs(Run run, ToLongFunction<WorkerRun> endNs) {
        return run.workers.stream()
                .map(worker -> measureMs(run, endNs.applyAsLong(worker)))
                .toList();
    }

    private static double measureMs(Run run, long endNs) {
        return Math.round((endNs - run.startNs) / 1e3) / 1e3;
    }
}
