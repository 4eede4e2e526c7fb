package io.ruthven.fix;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reports of one source that are not in the positions. An operator's commands can use it beside a running gateway. */
public final class GatewayStore {
    /** Reports that could not be mapped, or that the cluster refused. */
    final ReportFiles unbooked;

    /** Amendments that the cluster holds until their original arrives. */
    final ReportFiles pending;

    /** Ranges of sequence numbers whose messages never arrived. */
    final ReportFiles gaps;

    /** Reports that wait for the cluster. */
    final ReportFiles backlog;

    private final GatewaySettings settings;

    public GatewayStore(GatewaySettings settings) throws IOException {
        this.settings = settings;
        unbooked = new ReportFiles(settings.storeDirectory.resolve("unbooked-" + settings.source));
        pending = new ReportFiles(settings.storeDirectory.resolve("pending-" + settings.source));
        gaps = new ReportFiles(settings.storeDirectory.resolve("gaps-" + settings.source));
        backlog = new ReportFiles(settings.getSessionPath("backlog"));
    }

    /** Returns the reports that have had no effect: the unbooked ones, then the pending amendments. */
    public List<StoredReport> listUnbooked() {
        return Stream.of(unbooked, pending)
                .flatMap(files -> files.readReports().stream())
                .toList();
    }

    /** Returns the ranges in which reports may have been missed. */
    public List<StoredReport> listGaps() {
        return gaps.readReports();
    }

    /** Returns the number of reports that the gateway books once it reaches the cluster. */
    public long countBacklog() {
        return backlog.countReports();
    }

    /** Submits the reports of {@link #listUnbooked} with the current mapping, and removes those that have taken effect. */
    public ReportCounts replayReports(Cluster cluster) {
        ReportBooker booker = new ReportBooker(settings, cluster, new NameCache(settings, cluster));
        booker.disableRetries();
        // Pending amendments go first, so that none is counted twice.
        pending.replaceReports(reports -> {
            ReportBooker.Remainder remainder = booker.bookReports(listMessages(reports));
            return Stream.concat(remainder.unbooked().stream(), remainder.pending().stream())
                    .toList();
        });
        unbooked.replaceReports(reports -> {
            ReportBooker.Remainder remainder = booker.bookReports(listMessages(reports));
            pending.addReports(remainder.pending());
            return remainder.unbooked();
        });
        return booker.getCounts();
    }

    /** Removes the reports and gaps with these IDs. If any ID is unknown, removes nothing and returns the unknown ones. */
    public Set<String> dismissEntries(Set<String> ids) {
        List<ReportFiles> directories = List.of(unbooked, pending, gaps);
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
                            || (nextInbound < previous.nextInbound() && previous.phase() == SessionState.Phase.OPEN))) {
                gaps.addReports(List.of(new StoredReport(
                        previous.describeRange("from " + previous.nextInbound()),
                        "an operator set the inbound sequence number to " + nextInbound)));
            }
            file.replaceState(state -> state.withInbound(
                            state.phase(), Objects.requireNonNullElse(nextInbound, state.nextInbound()))
                    .withOutbound(Objects.requireNonNullElse(nextOutbound, state.nextOutbound())));
        }
    }

    static List<String> listMessages(List<StoredReport> reports) {
        return reports.stream().map(StoredReport::message).toList();
    }
}
