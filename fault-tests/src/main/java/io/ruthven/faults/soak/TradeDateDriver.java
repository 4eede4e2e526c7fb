package io.ruthven.faults.soak;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.client.RetirementClient;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.EndOfDayJob;
import io.ruthven.eod.EndOfDayRequest;
import io.ruthven.eod.Extract;
import io.ruthven.eod.JobContext;
import io.ruthven.eod.Manifest;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Runs one trade date after another, and checks each extract and archive against what it sent. */
final class TradeDateDriver {
    private static final int INTRADAY_CUT_COUNT = 2;

    /** The night session and the late fills are each this fraction of a day. */
    private static final int OFF_HOURS_DIVISOR = 20;

    private static final int MAX_UNANSWERED_COUNT = 50_000;
    private static final String NO_ARCHIVE_CHECKSUM = "0".repeat(64);

    private final RuthvenClient client;
    private final SoakBook book;

    private final int fillsPerDate;
    private final Queue<CompletableFuture<Result>> unanswered = new ArrayDeque<>();
    private final NavigableMap<LocalDate, Set<String>> unarchivedIds = new TreeMap<>();
    private final NavigableMap<Long, String> sampledIntradayChecksums = new TreeMap<>();
    private final NavigableMap<Long, String> sampledEndOfDayChecksums = new TreeMap<>();
    private final NavigableSet<Long> unsampledEndOfDayPositions = new TreeSet<>();
    private LocalDate previousDate;
    private LocalDate date;
    private long archivedCount;

    TradeDateDriver(RuthvenClient client, SoakBook book, int fillsPerDate, int dateCount) {
        // End of day refuses future dates, so the run ends before today.
        LocalDate firstDate =
                LocalDate.now(ZoneOffset.UTC).minusWeeks(dateCount / 5 + 2).with(DayOfWeek.MONDAY);
        this.client = client;
        this.book = book;

        this.fillsPerDate = fillsPerDate;
        previousDate = firstDate;
        date = firstDate;
        book.openBook(date, this::sendCommand);
    }

    /** Runs the next trade date. If {@code isSampled}, {@link #verifySampledCuts} fetches its cuts again. */
    void runTradeDate(boolean isSampled, @Nullable Path extractDirectory) throws IOException {

        LocalDate nextDate = date.plusDays(date.getDayOfWeek() == DayOfWeek.FRIDAY ? 3 : 1);
        sendFills(previousDate, fillsPerDate / OFF_HOURS_DIVISOR).forEach(book::countFill);
        book.replaceOptions(date, this::sendCommand);
        for (int index = 0; index < INTRADAY_CUT_COUNT; index++) {
            sendFills(date, fillsPerDate / INTRADAY_CUT_COUNT).forEach(book::countFill);
            book.drawMarks(date + "-" + index).toCommands().forEach(this::sendCommand);
            waitForResults();
            try (Cut cut =
                    client.getCutClient().createCut(date + "-" + index, "").join()) {
                book.verifyTotals(cut);
                if (isSampled) {
                    sampledIntradayChecksums.put(cut.getPosition(), cut.getChecksum());
                }
            }
        }
        List<Fill> nightSession = sendFills(nextDate, fillsPerDate / OFF_HOURS_DIVISOR);
        waitForResults();

        if (extractDirectory != null) {
            runEndOfDay(isSampled, extractDirectory);
        } else {
            sendEndOfDayCommands();
        }
        nightSession.forEach(book::countFill);
        previousDate = date;
        date = nextDate;
    }

    /** Logs what {@link EndOfDayJob} would, but writes no file. */
    private void sendEndOfDayCommands() {
        long position = client.submit(
                        new PinEndOfDay(date, "eod-" + UUID.randomUUID(), "", CreateCut.FORMAT_VERSION, false, false))
                .join()
                .position();
        unsampledEndOfDayPositions.add(position);
        sendCommand(new CloseDates(date, position, NO_ARCHIVE_CHECKSUM, false));
        waitForResults();
        unarchivedIds.headMap(date).clear();
        new RetirementClient(client).retireExpiredInstruments(date);
        sendCommand(new Checkpoint());
    }

    private void runEndOfDay(boolean isSampled, Path extractDirectory) throws IOException {
        JobContext context = JobContext.of(client, unit -> count -> {}, System.err::println);
        Set<Integer> sources =
                IntStream.rangeClosed(1, SoakBook.SOURCE_COUNT).boxed().collect(Collectors.toSet());
        Manifest manifest =
                new EndOfDayJob(context, new EndOfDayRequest(date, extractDirectory, "", Set.of(), sources)).run();
        if (isSampled) {
            sampledEndOfDayChecksums.put(manifest.getPosition(), manifest.getChecksum());
        } else {
            unsampledEndOfDayPositions.add(manifest.getPosition());
        }
        book.verifyTotals(Extract.readTradeDateView(extractDirectory));
        for (LocalDate closedDate : List.copyOf(unarchivedIds.headMap(date).keySet())) {
            verifyArchive(extractDirectory, closedDate, Objects.requireNonNull(unarchivedIds.remove(closedDate)));
        }
        TemporaryDirectory.deleteRecursively(extractDirectory);
    }

    /** Deletes the history and cuts before the last {@code retainedDateCount} dates, except the sampled end-of-day cuts. */
    void deleteOldDates(int retainedDateCount) {
        long lastPosition = 0;
        while (unsampledEndOfDayPositions.size() > retainedDateCount) {
            lastPosition = Objects.requireNonNull(unsampledEndOfDayPositions.pollFirst());
            sendCommand(new ReleaseCut(lastPosition));
        }
        sendCommand(new DeleteHistory(lastPosition));
        waitForResults();
        sampledIntradayChecksums.headMap(lastPosition).clear();
    }

    /** Returns the number of cuts that it fetched. The root checksum covers every byte. */
    int verifySampledCuts() {
        Map<Long, String> sampledChecksums = new TreeMap<>(sampledEndOfDayChecksums);
        sampledChecksums.putAll(sampledIntradayChecksums);
        sampledChecksums.forEach((position, expected) -> verifyCut(client, position, expected));
        return sampledChecksums.size();
    }

    static void verifyCut(RuthvenClient client, long position, String expectedChecksum) {
        try (Cut cut = client.getCutClient().getCut(position).join()) {
            if (!cut.getChecksum().equals(expectedChecksum)) {
                throw new AssertionError(
                        "cut " + position + " has checksum " + cut.getChecksum() + ", expected " + expectedChecksum);
            }
        }
    }

    /** Returns the position and checksum of the first sampled end-of-day cut. */
    Map.Entry<Long, String> getFirstSampledEndOfDay() {
        return Objects.requireNonNull(sampledEndOfDayChecksums.firstEntry());
    }

    long getArchivedCount() {
        return archivedCount;
    }

    private void verifyArchive(Path extractDirectory, LocalDate closedDate, Set<String> expectedIds)
            throws IOException {
        archivedCount += expectedIds.size();
        Path file = extractDirectory.resolve("fills-" + closedDate + ".csv.gz");
        try (CsvReader<NamedCsvRecord> csv =
                CsvReader.builder().ofNamedCsvRecord(new GZIPInputStream(Files.newInputStream(file), 1 << 16))) {
            for (NamedCsvRecord line : csv) {
                boolean wasSent = line.getField("continuation").equals("false")
                        && !line.getField("action").equals("retirement");
                if (wasSent && !expectedIds.remove(line.getField("fill_id"))) {
                    throw new AssertionError(file + " repeats or invents the booking " + line.getField("fill_id"));
                }
            }
        }
        if (!expectedIds.isEmpty()) {
            throw new AssertionError(file + " lacks " + expectedIds.size() + " bookings");
        }
    }

    private List<Fill> sendFills(LocalDate tradeDate, int count) {
        List<Fill> fills =
                Stream.generate(() -> book.drawFill(tradeDate)).limit(count).toList();
        fills.forEach(this::sendCommand);
        return fills;
    }

    private void sendCommand(Command command) {
        if (command instanceof Booking booking) {
            unarchivedIds
                    .computeIfAbsent(booking.id().tradeDate(), key -> new HashSet<>())
                    .add(booking.id().text());
        }
        unanswered.add(client.submit(command));
        if (unanswered.size() == MAX_UNANSWERED_COUNT) {
            waitForResults();
        }
    }

    private void waitForResults() {
        while (!unanswered.isEmpty()) {
            Result result = unanswered.remove().join();
            if (!result.isSuccess()) {
                throw new AssertionError("a command of " + date + " ended as " + result);
            }
        }
    }
}
