package io.ruthven.cli.bench;

import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.verify.Observation;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.verify.Verifier;
import io.ruthven.loadgen.workload.PriceHistory;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import tools.jackson.databind.JsonNode;

/** Runs {@code risk watch} on a generated price history beside the main job, and checks each report's profit. */
final class RiskWatchScenario {
    private static final int INTERVAL_SECONDS = 3;

    private RiskWatchScenario() {}

    /** Warms up, runs {@code measurement} while the reports are written, and finishes the run. */
    static BenchmarkResults runRiskWatch(
            MainJob job, Path configFile, Path parentDirectory, Supplier<Period> measurement) throws IOException {
        try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "ruthven-risk-")) {
            Path prices = directory.getPath().resolve("prices.csv");
            try (Writer writer = Files.newBufferedWriter(prices)) {
                PriceHistory.writeCsv(
                        job.getGenerator().getBook(), job.getSettings().seed(), writer);
            }
            job.warmUp();
            long reportCount = Math.max(1, job.getSettings().duration().toSeconds() / INTERVAL_SECONDS);
            Verifier.Hold hold = job.getGenerator().getVerifier().acquireHold();
            ClientProcess watch = new ClientProcess(
                    configFile,
                    "risk",
                    "watch",
                    "--prices=" + prices,
                    "--output-directory=" + directory.getPath(),
                    "--interval=" + INTERVAL_SECONDS + "s",
                    "--count=" + reportCount);
            directory.addStopAction(watch::killProcess);
            DoubleStream.Builder elapsedMs = DoubleStream.builder();
            Thread reader = job.getSupervisor().startTask("risk-watch", () -> {
                try (hold) {
                    watch.readResults(report -> {
                        hold.advanceTo(checkReport(job, report));
                        elapsedMs.add(report.get("elapsed_ms").asDouble());
                    });
                }
            });
            Period period = measurement.get();
            job.getSupervisor().joinTask(reader);
            return job.finishRun(period).put("risk_report_ms", BenchmarkResults.ofSamples(elapsedMs.build()));
        }
    }

    /** Passes a report to the verifier and returns its log position. */
    private static long checkReport(MainJob job, JsonNode report) {
        if (report.has("error")) {
            throw new VerificationException(
                    "risk watch failed: " + report.get("error").asString());
        }
        long position = report.get("position").asLong();
        JsonNode firm = report.get("firm");
        BigDecimal profit = new BigDecimal(firm.get("profit").asString());
        job.reportProgress("  risk report at position %,d: profit %,.2f, value at risk %,.0f"
                .formatted(position, profit, firm.get("var").asDouble()));
        job.getGenerator().getVerifier().addObservation(new Observation("risk report", position, model -> {
            BigDecimal expected = model.computeProfit();
            if (profit.compareTo(expected) != 0) {
                throw new VerificationException("expected profit " + expected + ", found " + profit);
            }
        }));
        return position;
    }
}
