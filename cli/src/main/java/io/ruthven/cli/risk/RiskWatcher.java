package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.MissingDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The periodic risk job; the caller schedules it. Each run writes {@code report-TIME.json}, which holds either the
 * report or the error, and points the link {@code latest} at it, so an older result never stands in for a failed run.
 */
public final class RiskWatcher {
    private static final String LATEST_LINK_NAME = "latest";
    private static final int WARM_UP_ROUND_COUNT = 2;
    private static final DateTimeFormatter FILE_TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final CutClient cuts;
    private final MarketDataFiles marketDataFiles;
    private final RiskSettings settings;
    private final Path outputDirectory;
    private final Duration interval;
    private List<Map<String, Object>> marketDataVersions;
    private MarketData marketData;
    private @Nullable EndOfDayProfits endOfDayProfits;
    private @Nullable RiskReport previousReport;

    /** Reads the market data, and throws if it is unreadable. Later runs read it again whenever a file has changed. */
    public RiskWatcher(
            CutClient cuts,
            MarketDataFiles marketDataFiles,
            RiskSettings settings,
            Path outputDirectory,
            Duration interval)
            throws IOException {
        this.cuts = cuts;
        this.marketDataFiles = marketDataFiles;
        this.settings = settings;
        this.outputDirectory = outputDirectory;
        this.interval = interval;
        marketDataVersions = readFileVersions(marketDataFiles);
        marketData = new MarketData(marketDataFiles);
    }

    /** Computes and discards reports on {@code cut}, so that the JVM has compiled the code of the first run. */
    void warmUp(Cut cut) {
        for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
            RiskReport report = RiskCalculator.computeReport(cut, marketData, settings);
            new ReportJson(report, EndOfDayBaseline.NONE, round == 0 ? null : report)
                    .toJson()
                    .writeJson(OutputStream.nullOutputStream());
        }
    }

    /**
     * Takes a cut and reports on it. Throws only if the output directory cannot even record the failure.
     *
     * @param marksVersion empty for the latest version
     */
    public RiskRun runReport(String marksVersion) throws IOException {
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        long startNs = System.nanoTime();
        RiskRun run;
        try {
            refreshMarketData();
            try (Cut cut =
                    cuts.createCut("risk-" + UUID.randomUUID(), marksVersion).join()) {
                run = writeReport(cut, startTime, startNs);
            }
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(outputDirectory.resolve(LATEST_LINK_NAME));
            run = new RiskRun(
                    RiskRun.Status.FAILED,
                    startTime,
                    measureElapsed(startNs),
                    getReportFile(startTime),
                    null,
                    null,
                    ErrorReporter.describeFailure(e));
            run.toJson().writeFile(run.reportFile());
        }
        Path link = Files.createSymbolicLink(
                outputDirectory.resolve("." + UUID.randomUUID()),
                run.reportFile().getFileName());
        Files.move(link, outputDirectory.resolve(LATEST_LINK_NAME), StandardCopyOption.ATOMIC_MOVE);
        return run;
    }

    private RiskRun writeReport(Cut cut, Instant startTime, long startNs) throws IOException {
        RiskReport report = saveCutAndComputeReport(cut);
        RiskReport previous =
                previousReport != null && previousReport.currency().equals(report.currency()) ? previousReport : null;
        ReportJson json = new ReportJson(report, fetchBaseline(report), previous);
        Path reportFile = getReportFile(startTime);
        new JsonObject()
                .put("status", classifyElapsed(measureElapsed(startNs)))
                .put("start_time", startTime)
                .putAll(json.toJson())
                .writeFile(reportFile);
        previousReport = report;
        Duration elapsed = measureElapsed(startNs);
        return new RiskRun(
                classifyElapsed(elapsed),
                startTime,
                elapsed,
                reportFile,
                report,
                previous == null ? null : previous.firm(),
                null);
    }

    private RiskReport saveCutAndComputeReport(Cut cut) throws IOException {
        CompletableFuture<RiskReport> report =
                CompletableFuture.supplyAsync(() -> RiskCalculator.computeReport(cut, marketData, settings));
        try {
            OutputFile.writeFile(outputDirectory.resolve("cut-" + cut.getPosition() + ".cut"), cut::writeTo);
        } finally {
            // The computation must end before the caller releases the cut's buffers.
            report.exceptionally(error -> null).join();
        }
        return report.join();
    }

    /** An end-of-day cut can never gain the marks that it lacks, so that must not fail a whole day's reports. */
    private EndOfDayBaseline fetchBaseline(RiskReport report) {
        long position = report.cutHeader().previousEndOfDayPosition();
        if (position == 0) {
            return EndOfDayBaseline.NONE;
        }
        if (endOfDayProfits == null
                || endOfDayProfits.position() != position
                || !endOfDayProfits.currency().equals(report.currency())) {
            try (Cut cut = cuts.getCut(position).join()) {
                endOfDayProfits = EndOfDayProfits.valueCut(cut, report.currency());
            } catch (MissingDataException | CompletionException e) {
                return EndOfDayBaseline.ofUnavailable(ErrorReporter.describeFailure(e));
            }
        }
        return EndOfDayBaseline.of(endOfDayProfits);
    }

    private void refreshMarketData() throws IOException {
        List<Map<String, Object>> versions = readFileVersions(marketDataFiles);
        if (!versions.equals(marketDataVersions)) {
            marketData = new MarketData(marketDataFiles);
            marketDataVersions = versions;
        }
    }

    private Path getReportFile(Instant startTime) {
        return outputDirectory.resolve("report-" + FILE_TIME.format(startTime) + ".json");
    }

    private RiskRun.Status classifyElapsed(Duration elapsed) {
        return elapsed.compareTo(interval) > 0 ? RiskRun.Status.LATE : RiskRun.Status.OK;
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
