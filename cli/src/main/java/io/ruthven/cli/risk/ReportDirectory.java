package io.ruthven.cli.risk;

import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output directory of {@code risk watch}.
 *
 * @param keptRunCount how many of the newest reports, and of the newest cuts, are kept
 */
public record ReportDirectory(Path path, long keptRunCount) {
    public static final long KEEP_ALL = Long.MAX_VALUE;

    private static final String LATEST_LINK_NAME = "latest";
    private static final DateTimeFormatter FILE_TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
    private static final Pattern REPORT_NAME = Pattern.compile("report-\\d{8}T\\d{6}\\.\\d{3}Z\\.json");
    private static final Pattern CUT_NAME = Pattern.compile("cut-\\d+\\.cut");

    Path getReportFile(Instant startTime) {
        return path.resolve("report-" + FILE_TIME.format(startTime) + ".json");
    }

    Path getCutFile(long position) {
        return path.resolve("cut-" + position + ".cut");
    }

    void unlinkLatest() throws IOException {
        Files.deleteIfExists(path.resolve(LATEST_LINK_NAME));
    }

    /** Points {@code latest} at the report of {@code run}, and deletes the old files. */
    void publishRun(RiskRun run) throws IOException {
        linkLatest(run.reportFile());
        deleteOldRuns(run);
    }

    private void linkLatest(Path reportFile) throws IOException {
        Path link = Files.createSymbolicLink(path.resolve("." + UUID.randomUUID()), reportFile.getFileName());
        Files.move(link, path.resolve(LATEST_LINK_NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Also deletes the files of earlier processes, but none with another name. */
    void deleteOldRuns(RiskRun newestRun) throws IOException {
        if (keptRunCount == KEEP_ALL) {
            return;
        }
        for (Path report : listOldFiles(REPORT_NAME, newestRun.reportFile())) {
            Files.deleteIfExists(report);
        }
        RiskReport newestReport = newestRun.report();
        for (Path cut : listOldFiles(
                CUT_NAME,
                newestReport == null
                        ? null
                        : getCutFile(newestReport.cutHeader().position()))) {
            Files.deleteIfExists(SplitHistory.getSidecarFile(cut));
            Files.deleteIfExists(cut);
        }
    }

    /** Orders by time, because positions start again after a restore. The clock may go back, so {@code newestFile} is first. */
    private List<Path> listOldFiles(Pattern namePattern, @Nullable Path newestFile) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(file -> namePattern
                            .matcher(String.valueOf(file.getFileName()))
                            .matches())
                    .map(file -> Map.entry(
                            file.equals(newestFile)
                                    ? Long.MAX_VALUE
                                    : file.toFile().lastModified(),
                            file))
                    .sorted(Map.Entry.<Long, Path>comparingByKey()
                            .thenComparing(Map.Entry.comparingByValue())
                            .reversed())
                    .skip(keptRunCount)
                    .map(Map.Entry::getValue)
                    .toList();
        }
    }
}
