package io.ruthven.eod;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the applied bookings of closed and open dates, from the cluster's history or, if that is deleted, from archives.
 *
 * @param extractsDirectory has the output directories of the ends of day below it
 */
public record BookingScanner(JobContext context, @Nullable Path extractsDirectory) {
    /**
     * Passes the bookings of {@code firstDate} and later dates in {@code summary} to {@code consumer}, at least once and with their
     * positions. Archives supply only the kinds that {@link ArchiveReader} reads. {@code filter} runs on any thread.
     */
    public void scanBookings(
            LocalDate firstDate, LedgerSummary summary, Predicate<Booking> filter, ObjLongConsumer<Booking> consumer)
            throws IOException {
        try {
            scanHistory(firstDate, DateLocator.findFirstPosition(context, firstDate), summary, filter, consumer);
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
            if (extractsDirectory == null) {
                throw new EndOfDayException(RequestFailedException.fromCause(e).getMessage()
                        + "; pass --extracts with the directory that holds the output directories of eod from "
                        + firstDate + " on");
            }
            LocalDate firstUnarchivedDate = Stream.concat(
                            Stream.of(summary.firstOpenDate()),
                            summary.sources().stream().map(SourceStatistics::tradeDate))
                    .min(LocalDate::compareTo)
                    .orElseThrow();
            for (Path archive : findArchives(extractsDirectory, firstDate, firstUnarchivedDate, summary)) {
                ArchiveReader.readBookings(archive, (booking, position) -> {
                    if (filter.test(booking)) {
                        consumer.accept(booking, position);
                    }
                });
            }
            scanHistory(
                    firstUnarchivedDate,
                    OpenDate.findFirstPosition(OpenDate.groupSources(summary.sources(), date -> true)),
                    summary,
                    filter,
                    consumer);
        }
    }

    /** Returns the defined instruments whose symbol has belonged to a retired one since {@code firstDate}. */
    public Set<Integer> findIdsWithReusedSymbols(LocalDate firstDate) throws IOException {
        Map<LocalDate, Path> cutFiles = new TreeMap<>();
        for (Path file : extractsDirectory == null ? List.<Path>of() : listManifestFiles(extractsDirectory)) {
            Manifest manifest = Manifest.readFile(file);
            if (Extract.belongsToCluster(manifest, context)) {
                cutFiles.put(manifest.getTradeDate(), file.resolveSibling(Extract.CUT_STEM + ".cut"));
            }
        }
        return new RetiredInstrumentFinder(context.client()).findIdsWithReusedSymbols(firstDate, cutFiles);
    }

    private void scanHistory(
            LocalDate firstDate,
            long firstPosition,
            LedgerSummary summary,
            Predicate<Booking> filter,
            ObjLongConsumer<Booking> consumer) {
        context.openHistory()
                .scanRange(
                        firstPosition,
                        summary.position(),
                        HistoryFilter.ofDatesAfter(firstDate.minusDays(1)),
                        entries -> entries.stream()
                                .filter(entry -> !entry.continuation()
                                        && entry.command() instanceof Booking booking
                                        && filter.test(booking))
                                .toList(),
                        entries ->
                                entries.forEach(entry -> consumer.accept((Booking) entry.command(), entry.position())));
    }

    /**
     * Returns a verified archive of each date with bookings from {@code firstDate} to before {@code endDate}. Each manifest
     * names its own date and those that were open, so a missing directory leaves one of them without an archive.
     */
    private Collection<Path> findArchives(Path root, LocalDate firstDate, LocalDate endDate, LedgerSummary summary)
            throws IOException {
        Predicate<LocalDate> isSelected = date -> !date.isBefore(firstDate) && date.isBefore(endDate);
        Map<LocalDate, Path> archives = new TreeMap<>();
        NavigableSet<LocalDate> bookedDates = new TreeSet<>();
        NavigableSet<LocalDate> endedDates = new TreeSet<>();
        Set<LocalDate> closedDates = new HashSet<>();
        NavigableMap<Long, Path> manifestFilesByPosition = new TreeMap<>();
        for (Path file : listManifestFiles(root)) {
            Manifest manifest = Manifest.readFile(file);
            if (!Extract.belongsToCluster(manifest, context)
                    || String.valueOf(file.resolveSibling("").getFileName())
                            .startsWith("cluster-" + manifest.getClusterId())) {
                continue;
            }
            endedDates.add(manifest.getTradeDate());
            bookedDates.addAll(manifest.getOpenDateFillCounts().keySet());
            bookedDates.addAll(manifest.getClosedDates());
            closedDates.addAll(manifest.getClosedDates());
            manifestFilesByPosition.put(manifest.getPosition(), file);
            for (LocalDate date : manifest.getClosedDates()) {
                // The manifest of an earlier revision has no archive beside it.
                Path archive = FillArchive.resolveFile(file.resolveSibling(""), date);
                if (isSelected.test(date) && manifest.matchesFile(archive)) {
                    Path other = archives.put(date, archive);
                    if (other != null && !FillArchive.haveSameLines(archive, other)) {
                        throw new EndOfDayException(
                                "cannot tell which fills are booked, because the archives " + archive + " and " + other
                                        + " differ; move the one that was written before a restore out of " + root);
                    }
                }
            }
        }
        String subject = "cannot tell which fills are booked, because " + root + " has no ";
        // Without the extract that closed the preceding date, no manifest might name firstDate.
        LocalDate precedingDate = bookedDates.floor(firstDate);
        if (precedingDate == null || (precedingDate.isBefore(firstDate) && !closedDates.contains(precedingDate))) {
            throw new EndOfDayException(subject + "extract of this cluster that covers " + firstDate);
        }
        for (LocalDate date : bookedDates) {
            if (isSelected.test(date) && !archives.containsKey(date)) {
                throw new EndOfDayException(subject + "archive of " + date + " that matches its manifest");
            }
        }
        for (Map.Entry<Long, Path> entry : manifestFilesByPosition.entrySet()) {
            Map.Entry<Long, Path> next = manifestFilesByPosition.higherEntry(entry.getKey());
            LocalDate date = Manifest.readFile(entry.getValue()).getTradeDate();
            // An end of day that leaves no date with bookings open is linked to the next one only by that one's cut.
            if (next != null
                    && !bookedDates.contains(date)
                    && Manifest.readFile(next.getValue()).getTradeDate().isAfter(firstDate)) {
                try (Cut cut = CutFile.openCut(next.getValue().resolveSibling(Extract.CUT_STEM + ".cut"))) {
                    if (cut.getHeader().previousEndOfDayPosition() > entry.getKey()) {
                        throw new EndOfDayException(subject + "extract of the end of day after " + date);
                    }
                }
            }
        }
        for (CutInfo cut : summary.endOfDayCuts()) {
            LocalDate date = Objects.requireNonNull(cut.endOfDay()).tradeDate();
            if (isSelected.test(date.minusDays(1)) && !endedDates.contains(date)) {
                throw new EndOfDayException(subject + "complete extract of " + date);
            }
        }
        return archives.values();
    }

    private static List<Path> listManifestFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
            return files.filter(file -> file.endsWith(Extract.MANIFEST_NAME)).toList();
        }
    }
}
