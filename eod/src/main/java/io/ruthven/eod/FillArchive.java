package io.ruthven.eod;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.ArchiveTotals.Member;
import io.ruthven.eod.history.HistoryColumn;
import io.ruthven.eod.history.HistoryCsv;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * The file with every applied booking of one trade date. It may become the only copy once that date is closed, so it is
 * only ever replaced by a file that has been read back and that starts with the same lines.
 */
final class FillArchive {
    private static final Pattern NAME_PATTERN = Pattern.compile("fills-(\\d{4}-\\d\\d-\\d\\d)\\.csv\\.gz");
    private static final int BUFFER_BYTES = 1 << 16;

    private final JobContext context;
    private final Path file;
    private final LocalDate tradeDate;
    private final ArchiveTotals totals = new ArchiveTotals();

    /** The file has every booking up to this position; 0 if this instance has not written it. */
    private long archivedPosition;

    FillArchive(JobContext context, Path directory, LocalDate tradeDate) {
        this.context = context;
        this.file = resolveFile(directory, tradeDate);
        this.tradeDate = tradeDate;
    }

    /** Returns the dates of the archives in {@code directory}, including those of an interrupted run. */
    static List<LocalDate> listDates(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> NAME_PATTERN.matcher(String.valueOf(file.getFileName())))
                    .filter(Matcher::matches)
                    .map(name -> LocalDate.parse(name.group(1)))
                    .toList();
        }
    }

    static Path resolveFile(Path directory, LocalDate tradeDate) {
        return directory.resolve("fills-" + tradeDate + ".csv.gz");
    }

    Path getFile() {
        return file;
    }

    /** Adds the bookings up to {@code position}, at which the cluster had the control totals of {@code date}. */
    void extendTo(OpenDate date, long position) throws IOException {
        if (date.getLastPosition() > archivedPosition) {
            try (OutputFile replacement = new OutputFile(file)) {
                boolean isNew = archivedPosition == 0;
                writeAndReadBack(
                        replacement,
                        isNew,
                        isNew ? date.getFirstPosition() : archivedPosition + 1,
                        date.getLastPosition());
                totals.findMismatch(date.sources()).ifPresent(problem -> {
                    throw new IllegalStateException(
                            "archive " + file + " failed verification, so no date was closed: " + problem);
                });
                if (isNew && Files.exists(file)) {
                    requireSameFirstLines(replacement.getTemporaryPath());
                }
                replacement.commit();
            }
        }
        archivedPosition = position;
    }

    /** Adds the bookings that the existing file of a closed date lacks. Returns false if that history was deleted. */
    boolean tryCompleteTo(long closingPosition) throws IOException {
        long firstPosition = (archivedPosition > 0 ? archivedPosition : readLastPosition()) + 1;
        try {
            LongAdder missingCount = new LongAdder();
            context.openHistory()
                    .scanRange(
                            firstPosition,
                            closingPosition,
                            HistoryFilter.ofDate(tradeDate),
                            entries -> (long) entries.size(),
                            missingCount::add);
            if (missingCount.sum() > 0) {
                try (OutputFile replacement = new OutputFile(file)) {
                    writeAndReadBack(
                            replacement, true, DateLocator.findFirstPosition(context, tradeDate), closingPosition);
                    requireSameFirstLines(replacement.getTemporaryPath());
                    replacement.commit();
                }
            }
            return true;
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
            return false;
        }
    }

    /** Writes the header if {@code isNew}, or else the existing file, and then one gzip member per page of history. */
    private void writeAndReadBack(OutputFile replacement, boolean isNew, long firstPosition, long lastPosition)
            throws IOException {
        List<Member> members = new ArrayList<>();
        LongConsumer onProgress = context.startProgress("rows of " + tradeDate + " archived");
        try (OutputStream output = replacement.openStream()) {
            AtomicLong offset =
                    new AtomicLong(isNew ? HistoryCsv.GZIP.encodeHeader().writeTo(output) : Files.copy(file, output));
            AtomicLong lineCount = new AtomicLong();
            HistoryCsv.GZIP.encodeRange(
                    context.openHistory(), firstPosition, lastPosition, HistoryFilter.ofDate(tradeDate), batch -> {
                        if (batch.lineCount() > 0) {
                            int length = batch.writeTo(output);
                            members.add(new Member(offset.getAndAdd(length), length));
                            onProgress.accept(lineCount.addAndGet(batch.lineCount()));
                        }
                    });
        }
        totals.addMembers(
                context,
                replacement.getTemporaryPath(),
                members,
                context.startProgress("fills of " + tradeDate + " verified"));
    }

    private void requireSameFirstLines(Path replacement) throws IOException {
        try {
            if (!startsWithLines(replacement, file)) {
                throw describeConflict("has lines that the cluster's history lacks");
            }
        } catch (ZipException | EOFException e) {
            throw describeConflict("is not a complete gzip file");
        }
    }

    static boolean haveSameLines(Path first, Path second) throws IOException {
        return startsWithLines(first, second) && startsWithLines(second, first);
    }

    private static boolean startsWithLines(Path archive, Path prefix) throws IOException {
        try (InputStream expected = openContents(prefix);
                InputStream actual = openContents(archive)) {
            for (byte[] block = expected.readNBytes(BUFFER_BYTES);
                    block.length > 0;
                    block = expected.readNBytes(BUFFER_BYTES)) {
                if (!Arrays.equals(block, actual.readNBytes(block.length))) {
                    return false;
                }
            }
            return true;
        }
    }

    private long readLastPosition() throws IOException {
        try (CsvReader<CsvRecord> csv = CsvReader.builder().ofCsvRecord(openContents(file))) {
            return csv.stream()
                    .skip(1)
                    .mapToLong(line -> Long.parseLong(HistoryColumn.POSITION.getField(line)))
                    .max()
                    .orElse(0);
        }
    }

    private EndOfDayException describeConflict(String problem) {
        return new EndOfDayException(
                "the existing archive " + file + " " + problem + "; move it, or use another output directory");
    }

    static InputStream openContents(Path archive) throws IOException {
        return new GZIPInputStream(Files.newInputStream(archive), BUFFER_BYTES);
    }
}
