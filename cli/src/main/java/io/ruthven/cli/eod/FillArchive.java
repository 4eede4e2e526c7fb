package io.ruthven.cli.eod;

import io.ruthven.cli.eod.ArchiveTotals.Totals;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.history.HistoryCsv;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.history.HistoryFilter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The file with every applied booking of one trade date. It may become the only copy once that date is closed. */
final class FillArchive {
    private static final String NAME_PATTERN = "fills-\\d{4}-\\d\\d-\\d\\d\\.csv\\.gz";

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
    void writeAndVerify(RuthvenClient client, Function<String, LongConsumer> progressFactory) throws IOException {
        try (OutputFile outputFile = new OutputFile(file)) {
            List<Long> memberEnds = writeMembers(
                    client, outputFile, progressFactory.apply("rows of " + date.tradeDate() + " archived"));
            verifyFile(
                    outputFile.getTemporaryPath(),
                    memberEnds,
                    progressFactory.apply("fills of " + date.tradeDate() + " verified"));
            outputFile.commit();
        }
    }

    void verifyFile(Path contents, List<Long> memberEnds, LongConsumer onProgress) throws IOException {
        Map<String, Totals> totalsBySource = ArchiveTotals.readTotals(contents, memberEnds, onProgress);
        for (SourceStatistics expected : date.sources()) {
            Totals actual =
                    Objects.requireNonNullElse(totalsBySource.remove(Integer.toString(expected.source())), Totals.ZERO);
            if (actual.fillCount() != expected.fillCount()
                    || actual.quantityTotal().compareTo(expected.quantityTotal()) != 0) {
                throw describeMismatch("source " + expected.source() + " has " + actual.fillCount()
                        + " fills with quantity total " + actual.quantityTotal() + ", expected " + expected.fillCount()
                        + " with " + expected.quantityTotal());
            }
        }
        if (!totalsBySource.isEmpty()) {
            throw describeMismatch("it has the unexpected sources " + totalsBySource.keySet());
        }
    }

    /** Returns the end offset of each gzip member. */
    private List<Long> writeMembers(RuthvenClient client, OutputFile outputFile, LongConsumer onProgress)
            throws IOException {
        List<Long> memberEnds = new ArrayList<>();
        AtomicLong byteCount = new AtomicLong();
        AtomicLong lineCount = new AtomicLong();
        try (OutputStream output = outputFile.openStream()) {
            HistoryFilter filter = HistoryFilter.ofDate(date.tradeDate());
            HistoryCsv.GZIP.encodeRange(client, date.getFirstPosition(), date.getLastPosition(), filter, batch -> {
                batch.writeTo(output);
                memberEnds.add(byteCount.addAndGet(batch.bytes().size()));
                onProgress.accept(lineCount.addAndGet(batch.lineCount()));
            });
        }
        return memberEnds;
    }

    private CommandFailedException describeMismatch(String problem) {
        return new CommandFailedException(
                "archive " + file + " failed verification, so no date was closed: " + problem);
    }

    private static Path resolveFile(Path directory, LocalDate tradeDate) {
        return directory.resolve("fills-" + tradeDate + ".csv.gz");
    }
}
