package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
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
    private static final Pattern RUN_NAME = Pattern.compile("slices-(\\d{8}T\\d{6}\\.\\d{3}Z)");
    private static final String VECTORS_PREFIX = "vectors-";
    private static final Pattern VECTORS_NAME =
            Pattern.compile(VECTORS_PREFIX + "(\\d+-\\d+)\\" + VectorFiles.EXTENSION);
    private static final Pattern CUT_NAME = Pattern.compile("cut-\\d+\\.cut");

    Path getReportFile(Instant startTime) {
        return path.resolve("report-" + FILE_TIME.format(startTime) + ".json");
    }

    Path getVectorsFile(Instant startTime, SliceRange slices) {
        return getRunDirectory(startTime).resolve(VECTORS_PREFIX + slices + VectorFiles.EXTENSION);
    }

    Path getAccountsFile(Instant startTime, SliceRange slices) {
        return getRunDirectory(startTime).resolve("accounts-" + slices + ".csv");
    }

    List<Path> listVectorsFiles(Instant startTime) throws IOException {
        return VectorFiles.listFiles(List.of(getRunDirectory(startTime)));
    }

    /** Returns true once for a run, to the first worker that finds the vectors of all slices. */
    boolean claimCombination(Instant startTime, int sliceCount) throws IOException {
        BitSet covered = new BitSet();
        for (Path file : listVectorsFiles(startTime)) {
            Matcher name = VECTORS_NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
                SliceRange slices = SliceRange.parse(name.group(1));
                covered.set(slices.first(), slices.last() + 1);
            }
        }
        return covered.nextClearBit(0) >= sliceCount
                && getClaimFile(startTime).toFile().createNewFile();
    }

    /** Deletes the files of {@code slices} from all but the newest runs that have them, and each directory that becomes empty. */
    void deleteOldSlices(SliceRange slices) throws IOException {
        if (keptRunCount == KEEP_ALL) {
            return;
        }
        List<Instant> oldRuns;
        try (Stream<Path> entries = Files.list(path)) {
            oldRuns = entries.map(entry -> RUN_NAME.matcher(String.valueOf(entry.getFileName())))
                    .filter(Matcher::matches)
                    .map(name -> FILE_TIME.parse(name.group(1), Instant::from))
                    .filter(startTime -> Files.exists(getAccountsFile(startTime, slices)))
                    .sorted(Comparator.reverseOrder())
                    .skip(keptRunCount)
                    .toList();
        }
        for (Instant startTime : oldRuns) {
            Files.deleteIfExists(getVectorsFile(startTime, slices));
            Files.deleteIfExists(getAccountsFile(startTime, slices));
            Files.deleteIfExists(getClaimFile(startTime));
            try {
                Files.deleteIfExists(getRunDirectory(startTime));
            } catch (DirectoryNotEmptyException e) {
                // The last worker deletes it.
            }
        }
    }

    /** Writes the report of a failed run. If that fails too, only the result describes it. */
    RiskRun recordFailure(Instant startTime, long startNs, String error) {
        RiskRun run = describeFailure(startTime, startNs, error);
        try {
            unlinkLatest();
            // First, because the disk may be full.
            deleteOldRuns(run);
            run.toJson().writeFile(run.reportFile());
            publishRun(run);
            return run;
        } catch (IOException | RuntimeException e) {
            return describeFailure(
                    startTime, startNs, error + "; cannot record the failure: " + ErrorReporter.describeFailure(e));
        }
    }

    private RiskRun describeFailure(Instant startTime, long startNs, String error) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNs);
        return new RiskRun(
                RiskRun.Status.FAILED, startTime, elapsed, getReportFile(startTime), null, null, null, error);
    }

    private Path getClaimFile(Instant startTime) {
        return getRunDirectory(startTime).resolve(".combined");
    }

    private Path getRunDirectory(Instant startTime) {
        return path.resolve("slices-" + FILE_TIME.format(startTime));
    }

    Path getCutFile(long position) {
        return path.resolve("cut-" + position + ".cut");
    }

    private void unlinkLatest() throws IOException {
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
