package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.history.HistorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All catalogs at one log position, and the checksum reports that span two of them. */
public final class Catalogs {
    /** Bounds the reports that await a second one. The oldest is dropped; its replica reports again. */
    private static final int MAX_REPORT_COUNT = 1024;

    private final LogState log;
    private final ClientCatalog clients = new ClientCatalog();
    private final ReferenceCatalog reference;
    private final MarksCatalog marks;
    private final CutCatalog cuts;
    private final CheckpointCatalog checkpoints;
    private final List<ChecksumReport> reports = new ArrayList<>();
    private ClosedDates closedDates = ClosedDates.NONE;
    private PendingAmendments pending = PendingAmendments.EMPTY;

    public Catalogs() {
        this(new LogState(), new ReferenceCatalog(), new MarksCatalog(), new CutCatalog(), new CheckpointCatalog());
    }

    private Catalogs(
            LogState log,
            ReferenceCatalog reference,
            MarksCatalog marks,
            CutCatalog cuts,
            CheckpointCatalog checkpoints) {
        this.log = log;
        this.reference = reference;
        this.marks = marks;
        this.cuts = cuts;
        this.checkpoints = checkpoints;
    }

    public ClientCatalog getClients() {
        return clients;
    }

    public LogState getLog() {
        return log;
    }

    public ReferenceCatalog getReference() {
        return reference;
    }

    public MarksCatalog getMarks() {
        return marks;
    }

    public CutCatalog getCuts() {
        return cuts;
    }

    public CheckpointCatalog getCheckpoints() {
        return checkpoints;
    }

    public ClosedDates getClosedDates() {
        return closedDates;
    }

    public void setClosedDates(ClosedDates closedDates) {
        this.closedDates = closedDates;
    }

    public PendingAmendments getPending() {
        return pending;
    }

    public void setPending(PendingAmendments pending) {
        this.pending = pending;
    }

    public List<Long> getRetainedCheckpoints() {
        return checkpoints.getRetainedCheckpoints(cuts);
    }

    public List<HistorySegment> getRetainedSegments() {
        return checkpoints.getRetainedSegments(cuts, closedDates);
    }

    /** Returns the confirmed checksum, an empty string while unconfirmed, or null if the subject is not retained. */
    public @Nullable String findChecksum(ChecksumReport.Subject subject, long position) {
        if (subject == ChecksumReport.Subject.CHECKPOINT) {
            return checkpoints.findChecksum(position);
        }
        CutInfo cut = cuts.findCut(position);
        return cut == null ? null : cut.checksum();
    }

    /** Counts a report on an unconfirmed subject, once per replica, and confirms the checksum if enough are equal. */
    public void addReport(ChecksumReport report, int requiredReportCount) {
        Predicate<ChecksumReport> hasSameSubject =
                other -> other.subject() == report.subject() && other.position() == report.position();
        reports.removeIf(hasSameSubject.and(other -> other.replicaId() == report.replicaId()));
        if (reports.size() >= MAX_REPORT_COUNT) {
            reports.remove(0);
        }
        reports.add(report);
        long equalCount = reports.stream()
                .filter(hasSameSubject)
                .filter(other -> other.checksum().equals(report.checksum()) && other.rowCount() == report.rowCount())
                .count();
        if (equalCount < requiredReportCount) {
            return;
        }
        reports.removeIf(hasSameSubject);
        if (report.subject() == ChecksumReport.Subject.CHECKPOINT) {
            checkpoints.confirmChecksum(report.position(), report.checksum());
        } else {
            CutInfo cut = Objects.requireNonNull(cuts.findCut(report.position()));
            cuts.putCut(cut.withChecksum(report.rowCount(), report.checksum()));
        }
    }

    public Catalogs copy() {
        Catalogs copy = new Catalogs(log.copy(), reference.copy(), marks.copy(), cuts.copy(), checkpoints.copy());
        copy.reports.addAll(reports);
        copy.closedDates = closedDates;
        copy.pending = pending;
        clients.copyTo(copy.clients);
        return copy;
    }

    public void encode(ByteWriter writer) {
        log.encode(writer);
        reference.encode(writer, log.getVersion());
        marks.encode(writer);
        cuts.encode(writer);
        checkpoints.encode(writer);
        writer.writeList(reports, ChecksumReport::encodeBody);
        if (log.getVersion() >= ClientCatalog.MIN_VERSION) {
            clients.encode(writer);
        }
        closedDates.encode(writer);
        pending.encode(writer);
    }

    public static Catalogs decode(ByteReader reader) {
        LogState log = LogState.decode(reader);
        Catalogs catalogs = new Catalogs(
                log,
                ReferenceCatalog.decode(reader, log.getVersion()),
                MarksCatalog.decode(reader),
                CutCatalog.decode(reader),
                CheckpointCatalog.decode(reader));
        catalogs.reports.addAll(
                reader.readList(input -> (ChecksumReport) CommandType.CHECKSUM_REPORT.decodeBody(input)));
        if (catalogs.log.getVersion() >= ClientCatalog.MIN_VERSION) {
            catalogs.clients.decode(reader);
        }
        catalogs.closedDates = ClosedDates.decode(reader);
        catalogs.pending = PendingAmendments.decode(reader);
        return catalogs;
    }
}
