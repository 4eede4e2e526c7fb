package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reports of one session that are not in the positions. An operator's commands can use it beside a running gateway. */
public final class GatewayStore {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayStore.class);

    /** Reports that could not be mapped, or that the cluster refused. */
    final ReportFiles unbooked;

    /** Amendments that the cluster holds until their original arrives. */
    final ReportFiles pending;

    /** Ranges of sequence numbers whose messages never arrived. */
    final ReportFiles gaps;

    /** Reports that wait for the cluster. */
    final ReportFiles backlog;

    /** Other sessions' reports that an earlier release stored under this source. They are listed, but never replayed. */
    private final List<ReportFiles> unclaimed;

    private final GatewaySettings settings;

    /** Covers the reports that a replay has removed. A running gateway has locked the file with its own history. */
    private final Path replayHistoryFile;

    public GatewayStore(GatewaySettings settings) throws IOException {
        this.settings = settings;
        StoreLayout layout = new StoreLayout(settings);
        layout.checkNewSession();
        unbooked = layout.openDirectory(StoreLayout.UNBOOKED);
        pending = layout.openDirectory(StoreLayout.PENDING);
        gaps = layout.openDirectory(StoreLayout.GAPS);
        backlog = layout.openDirectory(StoreLayout.BACKLOG);
        unclaimed = layout.openUnclaimedDirectories();
        replayHistoryFile = settings.getSessionPath("replay-history");
    }

    /** Returns the reports that have had no effect: the unbooked ones, then the pending amendments. */
    public List<StoredReport> listUnbooked() {
        return Stream.concat(Stream.of(unbooked, pending), unclaimed.stream())
                .flatMap(files -> files.readReports().stream())
                .toList();
    }

    /** Returns the number of reports of {@link #listUnbooked} that are not this session's pending amendments. */
    long countUnbooked() {
        return unbooked.countReports()
                + unclaimed.stream().mapToLong(ReportFiles::countReports).sum();
    }

    /** Reads the directories in the order in which a report moves through them, so that it misses none. */
    boolean isEmpty() {
        return countBacklog() == 0 && countUnbooked() == 0 && pending.countReports() == 0 && gaps.countReports() == 0;
    }

    /** Returns the ranges in which reports may have been missed. */
    public List<StoredReport> listGaps() {
        return gaps.readReports();
    }

    /** Returns the number of reports that the gateway books once it reaches the cluster. */
    public long countBacklog() {
        return backlog.countReports();
    }

    /**
     * Submits the reports of {@link #listUnbooked} and a stopped gateway's backlog with the current mapping, and removes
     * those that have taken effect. The result counts every report that remains in {@link #listUnbooked} as unbooked.
     */
    public ReportCounts replayReports(Cluster cluster) throws IOException {
        HistoryToken lostHistory = findLostHistory(SessionStateFile.readHistory(settings), cluster);
        if (lostHistory != null) {
            throw new RequestFailedException(
                    ErrorCode.HISTORY_CONFLICT,
                    "the cluster lacks history " + lostHistory
                            + " of this store; check --config or, after a restore, start the gateway before the replay");
        }
        ReportBooker booker = new ReportBooker(settings, cluster, new NameCache(settings, cluster));
        booker.enableReplayMode();
        Function<List<StoredReport>, ReportBooker.Remainder> book = reports -> {
            Map<Boolean, List<StoredReport>> reportsByRepeat =
                    reports.stream().collect(Collectors.partitioningBy(this::needsOperator));
            ReportBooker.Remainder remainder =
                    booker.bookReports(listMessages(Objects.requireNonNull(reportsByRepeat.get(false))));
            remainder.unbooked().addAll(reportsByRepeat.get(true));
            writeReplayHistory(cluster.getHistoryToken());
            return remainder;
        };
        unbooked.replaceReports(book.andThen(remainder -> {
            pending.addReports(remainder.pending());
            return remainder.unbooked();
        }));
        try (SessionStateFile lock = countBacklog() == 0 ? null : SessionStateFile.tryOpen(settings)) {
            if (lock != null) {
                backlog.replaceReports(book.andThen(remainder -> {
                    addRemainder(remainder);
                    return List.of();
                }));
            }
        }
        // Pending amendments go last, because their originals may be among the other reports.
        pending.replaceReports(
                book.andThen(remainder -> Stream.concat(remainder.unbooked().stream(), remainder.pending().stream())
                        .toList()));
        ReportCounts counts = booker.getCounts();
        return new ReportCounts(
                counts.applied(), counts.duplicate(), counts.skipped(), countUnbooked() + pending.countReports());
    }

    /** Returns whether a replay could not repeat the check that refused {@code report}. Release 0.3.0 wrote the second reason. */
    private boolean needsOperator(StoredReport report) {
        return report.reason().startsWith(RepeatCheck.PROBLEM)
                || (report.reason().startsWith("may be booked by the previous release")
                        && Files.exists(settings.getSessionPath("upgrade")));
    }

    /** Removes the reports and gaps with these IDs. If any ID is unknown, removes nothing and returns the unknown ones. */
    public Set<String> dismissEntries(Set<String> ids) {
        List<ReportFiles> directories = Stream.concat(Stream.of(unbooked, pending, gaps), unclaimed.stream())
                .toList();
        Set<String> unknownIds = new HashSet<>(ids);
        directories.forEach(files -> files.readReports().forEach(report -> unknownIds.remove(report.getId())));
        if (unknownIds.isEmpty()) {
            for (ReportFiles files : directories) {
                files.replaceReports(reports -> reports.stream()
                        .filter(report -> !ids.contains(report.getId()))
                        .toList());
            }
        }
        return unknownIds;
    }

    /** Sets the sequence numbers of a stopped gateway. Null keeps a number. */
    public void setSequenceNumbers(@Nullable Integer nextInbound, @Nullable Integer nextOutbound) throws IOException {
        try (SessionStateFile file = SessionStateFile.open(settings)) {
            SessionState previous = file.getState();
            if (nextInbound != null
                    && (nextInbound > previous.nextInbound()
                            || (nextInbound < previous.nextInbound()
                                    && SessionState.mayHaveUnseenReports(previous.phase(), settings)))) {
                gaps.addReports(List.of(new StoredReport(
                        previous.describeRange("from " + previous.nextInbound()),
                        "an operator set the inbound sequence number to " + nextInbound)));
            }
            file.replaceState(state -> state.withInbound(
                            state.phase(), Objects.requireNonNullElse(nextInbound, state.nextInbound()))
                    .withOutbound(Objects.requireNonNullElse(nextOutbound, state.nextOutbound())));
        }
    }

    void addRemainder(ReportBooker.Remainder remainder) {
        storeReports(unbooked, remainder.unbooked(), "unbooked reports");
        storeReports(pending, remainder.pending(), "pending amendments");
    }

    void moveBacklogToUnbooked(String reason) {
        backlog.replaceReports(reports -> {
            storeReports(
                    unbooked,
                    reports.stream()
                            .map(report -> new StoredReport(report.message(), reason))
                            .toList(),
                    "unbooked reports");
            return List.of();
        });
    }

    /** Forgets the pending amendments that have taken effect. */
    void removeResolvedAmendments(ReportBooker booker, Cluster cluster) {
        pending.replaceReports(reports -> {
            List<StoredReport> remaining = reports.stream()
                    .flatMap(report -> booker.resolveAmendment(report).stream())
                    .toList();
            if (remaining.size() < reports.size()) {
                writeReplayHistory(cluster.getHistoryToken());
            }
            return remaining;
        });
    }

    /** Returns {@code gatewayHistory} or the history of the last replay, if the cluster lacks it. */
    @Nullable
    HistoryToken findLostHistory(@Nullable HistoryToken gatewayHistory, Cluster cluster) {
        return Stream.of(gatewayHistory, readReplayHistory())
                .filter(history -> history != null && !cluster.containsHistory(history))
                .findFirst()
                .orElse(null);
    }

    /** Must follow the gap that records the loss of that history. */
    void deleteReplayHistory() {
        try {
            Files.deleteIfExists(replayHistoryFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable HistoryToken readReplayHistory() {
        try {
            ChecksummedLine line =
                    ChecksummedLine.parse(Files.readString(replayHistoryFile, StandardCharsets.ISO_8859_1)
                            .strip());
            if (line == null) {
                throw new IOException(replayHistoryFile
                        + " does not match its checksum; delete it, and reconcile if the cluster was restored");
            }
            return HistoryToken.parse(line.value());
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeReplayHistory(@Nullable HistoryToken history) {
        if (history == null) {
            return;
        }
        String line = new ChecksummedLine("history", history.toString()).toText() + "\n";
        try {
            OutputFile.writeFile(replayHistoryFile, output -> output.write(line.getBytes(StandardCharsets.ISO_8859_1)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void storeReports(ReportFiles files, List<StoredReport> reports, String kind) {
        if (!reports.isEmpty()) {
            files.addReports(reports);
            LOG.warn(
                    "stored {} {}, such as {}: {}",
                    reports.size(),
                    kind,
                    reports.get(0).getId(),
                    reports.get(0).reason());
        }
    }

    static List<String> listMessages(List<StoredReport> reports) {
        return reports.stream().map(StoredReport::message).toList();
    }
}
