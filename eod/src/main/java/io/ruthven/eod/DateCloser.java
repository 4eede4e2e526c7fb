package io.ruthven.eod;

import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Archives the dates before a trade date and closes them. The cluster refuses to close a date with a booking that the archive lacks. */
final class DateCloser {
    /** Longer than a failover or a gateway's reconnection. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

    private static final int MAX_INTERVAL_COUNT = 20;

    /** A run that freezes the dates needs at most two. */
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final JobContext context;
    private final Path directory;
    private final LocalDate tradeDate;
    private final Map<LocalDate, FillArchive> writtenArchives = new TreeMap<>();

    /** The control totals of the earlier dates at the end of the last wait. */
    private List<SourceStatistics> observedSources = List.of();

    DateCloser(JobContext context, Path directory, LocalDate tradeDate) {
        this.context = context;
        this.directory = directory;
        this.tradeDate = tradeDate;
    }

    /**
     * Waits until the earlier dates have received no booking for {@link #IDLE_INTERVAL}, because closing them would refuse
     * the rest of a source's backlog permanently. Returns whether they may close: at the timeout, only if {@code confirmed}.
     */
    boolean waitUntilIdle(boolean confirmed) {
        for (int intervalCount = 0; ; intervalCount++) {
            List<SourceStatistics> sources = context.readSummary().sources().stream()
                    .filter(source -> source.tradeDate().isBefore(tradeDate))
                    .toList();
            List<String> activeSources = sources.stream()
                    .filter(source -> !observedSources.contains(source))
                    .map(source -> "source " + source.source() + " for " + source.tradeDate())
                    .toList();
            observedSources = sources;
            if (activeSources.isEmpty() || (confirmed && intervalCount == MAX_INTERVAL_COUNT)) {
                return true;
            }
            if (intervalCount == MAX_INTERVAL_COUNT) {
                context.onWarning()
                        .accept(
                                "the dates before " + tradeDate + " stay open, because bookings still arrive from "
                                        + String.join(", ", activeSources)
                                        + "; run eod again when they have ended, with --restate to include them in the cut, or pass --confirm to refuse the rest permanently");
                return false;
            }
            context.sleeper().accept(IDLE_INTERVAL);
        }
    }

    /** Returns the cluster's answer to the last attempt, or nothing if a source is still active. */
    Optional<Result> closeEarlierDates(boolean confirmed) throws IOException {
        for (int attempt = 1; ; attempt++) {
            if (!waitUntilIdle(confirmed)) {
                return Optional.empty();
            }
            LedgerSummary summary = context.readSummary();
            List<Path> files = new ArrayList<>();
            for (OpenDate date : OpenDate.groupSources(summary.sources(), tradeDate::isAfter)) {
                FillArchive archive = writtenArchives.computeIfAbsent(date.tradeDate(), this::openArchive);
                archive.extendTo(date, summary.position());
                files.add(archive.getFile());
            }
            Result result = context.submitCommand(
                    new CloseDates(tradeDate, summary.position(), FileChecksums.computeSha256(files), confirmed));
            if (result.reason() != Reason.ARCHIVE_INCOMPLETE || attempt == MAX_ATTEMPT_COUNT) {

                return Optional.of(result);
            }
            if (attempt == 1 && confirmed) {
                waitUntilIdle(confirmed);
                boolean isFrozen = context.submitCommand(new FreezeDates(tradeDate, confirmed))
                        .isSuccess();
                context.onWarning()
                        .accept("a fill for an earlier date arrived during the archive; "
                                + (isFrozen ? "further ones are refused; " : "") + "archiving again from there");
            }
        }
    }

    boolean hasArchivedDates() {
        return !writtenArchives.isEmpty();
    }

    /**
     * Lists the directory's archives in {@code manifest}. A run with another directory may have closed a date after more
     * fills arrived, even if this run's closing was applied, so each is first completed up to {@code closingPosition}.
     */
    void addArchives(Manifest manifest, long closingPosition) throws IOException {
        SortedSet<LocalDate> dates = new TreeSet<>(manifest.getClosedDates());
        dates.addAll(FillArchive.listDates(directory));
        List<LocalDate> closedDates = new ArrayList<>();
        List<LocalDate> unverifiedDates = new ArrayList<>();
        for (LocalDate date : dates.headSet(tradeDate)) {
            FillArchive archive = writtenArchives.getOrDefault(date, openArchive(date));
            boolean isListed = manifest.getClosedDates().contains(date);
            if (isListed) {
                manifest.requireIntactArchive(archive.getFile());
            }
            if (isListed || archive.tryCompleteTo(closingPosition)) {
                closedDates.add(date);
            } else {
                unverifiedDates.add(date);
                context.onWarning()
                        .accept("archive " + archive.getFile()
                                + " cannot be compared with deleted history; if another run closed " + date
                                + ", use its archive");
            }
            if (!isListed) {
                manifest.addFile(archive.getFile());
            }
        }
        manifest.setArchivedDates(closedDates, unverifiedDates);
    }

    private FillArchive openArchive(LocalDate date) {
        return new FillArchive(context, directory, date);
    }
}
