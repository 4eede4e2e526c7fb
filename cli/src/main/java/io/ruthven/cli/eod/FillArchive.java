package io.ruthven.cli.eod;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.cli.frame.CommandFailedException;
import io.ruthven.cli.frame.Progress;
import io.ruthven.cli.history.HistoryCsv;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.history.HistoryFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The file with every applied booking of one trade date. It may become the only copy once that date is closed. */
final class FillArchive {
    private static final String NAME_PATTERN = "fills-\\d{4}-\\d\\d-\\d\\d\\.csv\\.gz";
    private static final int LINES_PER_PROGRESS_REPORT = 1 << 16;

    private static final class ControlTotals {
        long fillCount;
        BigDecimal quantityTotal = BigDecimal.ZERO;
    }

    private final Path file;
    private final OpenDate date;

    FillArchive(Path directory, OpenDate date) {
        this.file = resolveFile(directory, date.tradeDate());
        this.date = date;
    }

    /** Returns the archives of earlier dates in {@code directory}, including those of an interrupted run. */
    static List<Path> listFilesBefore(Path directory, LocalDate tradeDate) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> String.valueOf(file.getFileName()).matches(NAME_PATTERN))
                    .filter(file -> file.compareTo(resolveFile(directory, tradeDate)) < 0)
                    .sorted()
                    .toList();
        }
    }

    /** Returns the checksum that the log records with the closure of {@code dates}. */
    static String computeJointChecksum(Path directory, List<OpenDate> dates) throws IOException {
        return FileChecksums.computeSha256(dates.stream()
                .map(date -> resolveFile(directory, date.tradeDate()))
                .toList());
    }

    /** Makes the file durable under its final name only if it reads back with the cluster's control totals. */
    void writeAndVerify(RuthvenClient client, Function<String, Progress> progressFactory) throws IOException {
        try (OutputFile outputFile = new OutputFile(file)) {
            try (OutputStream output = outputFile.openStream()) {
                HistoryCsv.GZIP.exportRange(
                        client,
                        date.getFirstPosition(),
                        date.getLastPosition(),
                        HistoryFilter.ofDate(date.tradeDate()),
                        output,
                        progressFactory.apply("rows of " + date.tradeDate() + " archived"));
            }
            verifyFile(
                    outputFile.getTemporaryPath(),
                    progressFactory.apply("rows of " + date.tradeDate() + " verified")::reportCount);
            outputFile.commit();
        }
    }

    void verifyFile(Path contents, LongConsumer onProgress) throws IOException {
        Map<String, ControlTotals> totalsBySource = readControlTotals(contents, onProgress);
        for (SourceStatistics expected : date.sources()) {
            ControlTotals actual = Objects.requireNonNullElseGet(
                    totalsBySource.remove(Integer.toString(expected.source())), ControlTotals::new);
            if (actual.fillCount != expected.fillCount()
                    || actual.quantityTotal.compareTo(expected.quantityTotal()) != 0) {
                throw describeMismatch("source " + expected.source() + " has " + actual.fillCount
                        + " fills with quantity total " + actual.quantityTotal + ", expected " + expected.fillCount()
                        + " with " + expected.quantityTotal());
            }
        }
        if (!totalsBySource.isEmpty()) {
            throw describeMismatch("it has the unexpected sources " + totalsBySource.keySet());
        }
    }

    private static Map<String, ControlTotals> readControlTotals(Path contents, LongConsumer onProgress)
            throws IOException {
        Map<String, ControlTotals> totalsBySource = new HashMap<>();
        try (InputStream input = Files.newInputStream(contents);
                CsvReader<NamedCsvRecord> csv =
                        CsvReader.builder().ofNamedCsvRecord(new GZIPInputStream(input, 1 << 16))) {
            long lineCount = 0;
            for (NamedCsvRecord line : csv) {
                ControlTotals totals =
                        totalsBySource.computeIfAbsent(line.getField("source"), source -> new ControlTotals());
                if (!Boolean.parseBoolean(line.getField("continuation"))) {
                    totals.fillCount++;
                    if (line.getField("action").equals("new")) {
                        totals.quantityTotal =
                                totals.quantityTotal.add(new BigDecimal(line.getField("quantity")).abs());
                    }
                }
                if (++lineCount % LINES_PER_PROGRESS_REPORT == 0) {
                    onProgress.accept(lineCount);
                }
            }
        }
        return totalsBySource;
    }

    private CommandFailedException describeMismatch(String problem) {
        return new CommandFailedException(
                "archive " + file + " failed verification, so no date was closed: " + problem);
    }

    private static Path resolveFile(Path directory, LocalDate tradeDate) {
        return directory.resolve("fills-" + tradeDate + ".csv.gz");
    }
}
