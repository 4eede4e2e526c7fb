package io.ruthven.eod;

import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Archives the dates before a trade date and closes them. The cluster refuses to close a date with a booking that the archive lacks. */
final class DateCloser {
    /** A run that freezes the dates needs at most two. */
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final JobContext context;
    private final Path directory;
    private final ClosingGuard guard;
    private final DirectorySync sync;
    private final Map<LocalDate, FillArchive> writtenArchives = new TreeMap<>();

    /** The cluster's answer to closing the dates before {@code firstOpenDate}. */
    record Closing(LocalDate firstOpenDate, Result result) {}

    DateCloser(JobContext context, Path directory, ClosingGuard guard, DirectorySync sync) {
        this.context = context;
        this.directory = directory;
        this.guard = guard;
        this.sync = sync;
    }

    /** Returns the last attempt, or nothing if the guard lets no date close. */
    Optional<Closing> closeEarlierDates(boolean confirmed) throws IOException {
        for (int attempt = 1; ; attempt++) {
            LedgerSummary summary = guard.waitUntilIdle().orElse(null);
            if (summary == null) {
                return Optional.empty();
            }
            LocalDate firstOpenDate = guard.selectFirstOpenDate(summary).orElse(null);
            List<Path> files = extendArchives(summary, Objects.requireNonNullElse(firstOpenDate, LocalDate.EPOCH));
            if (firstOpenDate == null) {
                guard.reportUnfinishedSources();
                return Optional.empty();
            }
            sync.syncDirectory();
            Result result = context.submitCommand(new CloseDates(
                    firstOpenDate,
                    summary.position(),
                    FileChecksums.computeSha256(files),
                    confirmed || guard.followsPreviousEndOfDay()));
            if (result.isSuccess()) {
                guard.reportUnfinishedSources();
            }
            if (result.reason() != Reason.ARCHIVE_INCOMPLETE || attempt == MAX_ATTEMPT_COUNT) {
                return Optional.of(new Closing(firstOpenDate, result));
            }
            if (attempt == 1 && confirmed && guard.waitUntilIdle().isPresent()) {
                boolean isFrozen = context.submitCommand(new FreezeDates(firstOpenDate, confirmed))
                        .isSuccess();
                context.onWarning()
                        .accept("a fill for an earlier date arrived during the archive; "
                                + (isFrozen ? "further ones are refused; " : "") + "archiving again from there");
            }
        }
    }

    /** Returns the archives of the dates before {@code firstOpenDate}. One of an earlier attempt is kept current too. */
    private List<Path> extendArchives(LedgerSummary summary, LocalDate firstOpenDate) throws IOException {
        List<Path> files = new ArrayList<>();
        for (OpenDate date : OpenDate.groupSources(
                summary.sources(), day -> day.isBefore(firstOpenDate) || writtenArchives.containsKey(day))) {
            FillArchive archive = writtenArchives.computeIfAbsent(date.tradeDate(), this::openArchive);
            archive.extendTo(date, summary.position());
            if (date.tradeDate().isBefore(firstOpenDate)) {
                files.add(archive.getFile());
            }
        }
        return files;
    }

    boolean hasArchivedDates() {
        return !writtenArchives.isEmpty();
    }

    /**
     * Lists the directory's archives in {@code manifest}. A run with another directory may have closed a date after more
     * fills arrived, even if this run's closing was applied, so each is first completed up to {@code closing}.
     */
    void addArchives(Manifest manifest, Closing closing) throws IOException {
        SortedSet<LocalDate> dates = new TreeSet<>(manifest.getClosedDates());
        dates.addAll(FillArchive.listDates(directory));
        List<LocalDate> closedDates = new ArrayList<>();
        List<LocalDate> unverifiedDates = new ArrayList<>();
        for (LocalDate date : dates.headSet(closing.firstOpenDate())) {
            FillArchive archive = writtenArchives.getOrDefault(date, openArchive(date));
            boolean isListed = manifest.getClosedDates().contains(date);
            if (isListed) {
                manifest.requireIntactArchive(archive.getFile());
            }
            if (isListed || archive.tryCompleteTo(closing.result().position())) {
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
