package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.history.HistorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All catalogs at one log position, and the checksum reports that span two of them. */
public final class Catalogs {
    /** Bounds the reports that await a second one. The oldest is dropped; its replica reports again. */
    private static final int MAX_REPORT_COUNT = 1024;

    /** A checkpoint rewrites the stored catalog once that adds a quarter to it, within these limits on the records added. */
    private static final int MIN_EVICTION_COUNT = 4;

    private static final int MAX_EVICTION_COUNT = 4096;

    /** Bounds the reports on sharded cuts to about 12 MB. A further cut releases the oldest unconfirmed intraday one. */
    private static final int MAX_UNCONFIRMED_SHARDED_CUT_COUNT = 256;

    private final LogState log;
    private final ClientCatalog clients;
    private final ReferenceCatalog reference;
    private final MarksCatalog marks;
    private final CutCatalog cuts;
    private final CheckpointCatalog checkpoints;
    private final List<ChecksumReport> reports = new ArrayList<>();
    private final BucketDigests digests = new BucketDigests();
    private @Nullable ShardCatalog shards;
    private ClosedDates closedDates = ClosedDates.NONE;
    private SourceCatalog sources = SourceCatalog.EMPTY;
    private PendingAmendments pending = PendingAmendments.EMPTY;

    private StoredCatalog stored = new StoredCatalog();

    // Each checkpoint resets these two, so it does not encode them.
    private int recentCountAtCheckpoint;
    private boolean hasReleasedFile;

    public Catalogs() {
        this(new LogState());
    }

    private Catalogs(LogState log) {
        this(log, new ReferenceCatalog(), new MarksCatalog(log), new CutCatalog(), new CheckpointCatalog());
    }

    private Catalogs(
            LogState log,
            ReferenceCatalog reference,
            MarksCatalog marks,
            CutCatalog cuts,
            CheckpointCatalog checkpoints) {
        this.log = log;
        this.clients = new ClientCatalog(log::getVersion);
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

    /** They equal those of the rows under every version, but only checkpoints with {@link Feature#ROW_DIGESTS} have them. */
    public BucketDigests getDigests() {
        return digests;
    }

    /** Returns null while the voters hold the rows. */
    public @Nullable ShardCatalog findShards() {
        return shards == null || shards.getMigration().isInProgress() ? null : shards;
    }

    /** Like {@link #findShards}, and includes a migration, during which both the voters and the shard servers hold the rows. */
    public @Nullable ShardCatalog findCopies() {
        return shards;
    }

    /** Returns whether the cut at {@code position} is one of the shard servers. */
    public boolean isShardedAt(long position) {
        return shards != null && shards.isShardedAt(position);
    }

    /** A checkpoint must follow at the same position. */
    public void startMigration(StartSharding start) {
        shards = new ShardCatalog(start, log.getPosition());
        shards.setMigration(new Migration(log.getPosition(), null, Migration.NOT_DROPPED));
        reference.setMayHaveNumericName(false);
    }

    /** Requires a migration in progress. A checkpoint must follow at the same position. */
    public void finishMigration() {
        Objects.requireNonNull(shards).setMigration(shards.getMigration().withDropPosition(log.getPosition()));
        reference.discardAccounts();
    }

    /** Returns false, without an effect, unless a migration is in progress. */
    public boolean abandonMigration() {
        boolean isInProgress = shards != null && shards.getMigration().isInProgress();
        shards = isInProgress ? null : shards;
        return isInProgress;
    }

    public void startSharding(StartSharding start) {
        shards = new ShardCatalog(start, log.getPosition());
        reference.discardAccounts();
    }

    /** Requires a sharded cluster. */
    public SliceDigests captureSliceDigests() {
        return SliceDigests.capture(digests, Objects.requireNonNull(shards));
    }

    /** Adds a cut at the current position. With shard servers, an end-of-day cut is a slice checkpoint too. */
    public void addCut(CutInfo cut) {
        cuts.putCut(cut);
        boolean isSharded = isShardedAt(cut.position());
        if (shards != null && isSharded) {
            awaitReports(shards, cut.position(), captureSliceDigests());
        }
        if (shards != null && cut.endOfDay() != null) {
            addSliceCheckpoint(isSharded ? SliceRetention.END_OF_DAY : SliceRetention.HISTORY);
        }
    }

    /** Does {@link CutCatalog#addPastCut}. */
    public boolean addPastCut(CutInfo cut) {
        boolean isRetained = cuts.addPastCut(cut, log.getVersion());
        if (shards != null
                && shards.isShardedAt(cut.position())
                && cuts.isUnconfirmed(cut.position())
                && shards.findReports(cut.position()) == null) {
            awaitReports(shards, cut.position(), null);
        }
        return isRetained;
    }

    /** Requires a sharded cluster. A checkpoint of the voters must follow at the same position. */
    public void addSliceCheckpoint(SliceRetention retention) {
        Objects.requireNonNull(shards)
                .getDurability()
                .addCheckpoint(SliceCheckpoint.createEmpty(log, retention, captureSliceDigests()));
    }

    private void awaitReports(ShardCatalog sharded, long position, @Nullable SliceDigests expected) {
        sharded.putReports(CutReports.createEmpty(position, sharded.getMap().getSliceCount(), expected));
        if (cuts.getUnconfirmedCuts().size() > MAX_UNCONFIRMED_SHARDED_CUT_COUNT) {
            cuts.getUnconfirmedCuts().stream()
                    .filter(cut -> cut.endOfDay() == null && cut.position() != position)
                    .findFirst()
                    .ifPresent(cut -> releaseCut(cut.position()));
        }
        removeObsoleteReports();
    }

    /** Confirms a sharded cut, whose root the history gets at the current position. */
    public void confirmCut(CutRoot root) {
        cuts.confirmRoot(root, log.getPosition());
        Objects.requireNonNull(shards).getDurability().keepRoot(root);
        removeObsoleteReports();
    }

    public ClosedDates getClosedDates() {
        return closedDates;
    }

    public void setClosedDates(ClosedDates closedDates) {
        this.closedDates = closedDates;
        clients.closeDatesBefore(closedDates.firstOpenEpochDay());
    }

    public SourceCatalog getSources() {
        return sources;
    }

    public void setSources(SourceCatalog sources) {
        this.sources = sources;
    }

    public PendingAmendments getPending() {
        return pending;
    }

    public void setPending(PendingAmendments pending) {
        this.pending = pending;
    }

    /** Returns the retained segments that apply may read. */
    public List<HistorySegment> getHotSegments() {
        return log.hasFeature(Feature.RETAINED_HISTORY)
                ? checkpoints.getOpenSegments(closedDates)
                : checkpoints.getRecentSegments();
    }

    public StoredCatalog getStored() {
        return stored;
    }

    /** Converts what version 1 recorded. Called once, when the log activates version 2. */
    public void upgradeToVersion2() {
        marks.upgradeToVersion2(cuts);
        checkpoints.upgradeToVersion2(log.getPosition(), log.getTimestampMicros(), cuts);
    }

    /** Releases a cut, which may already be released. Returns false if no cut was taken at {@code position}. */
    public boolean releaseCut(long position) {
        CutInfo cut = cuts.findCut(position);
        if (cut != null && cut.endOfDay() != null) {
            hasReleasedFile |= checkpoints.unpinCheckpoint(position);
            if (shards != null) {
                shards.getDurability().unpinCheckpoint(position);
            }
        }
        return cuts.releaseCut(position);
    }

    /** Lowers the times that order marks and expire history to the log time, after that has been reset. */
    public void limitTimestamps() {
        marks.limitTimestamps();
        checkpoints.limitTimestamps(log.getTimestampMicros());
        if (shards != null) {
            shards.getDurability().limitTimestamps(log.getTimestampMicros());
        }
    }

    public void releaseExpiredCuts() {
        cuts.releaseExpiredCuts(log.getTimestampMicros());
        cuts.releaseExpiredStoredCuts(log.getTimestampMicros());
    }

    /** Releases the unpinned cuts before the base checkpoint of {@code position}. The next checkpoint frees their files. */
    public void deleteHistory(long position) {
        // Slice files replace the history only up to a retained slice checkpoint that is stable.
        // They never need the history before a migration.
        long endPosition = shards == null
                ? position
                : Math.max(
                        Math.min(position, shards.getMigration().startPosition()),
                        shards.getDurability().advanceHistoryStart(position));
        cuts.releaseCutsBefore(checkpoints.deleteHistory(endPosition));
    }

    /** Adds a checkpoint at the current position, applies the retention period, and bounds the records in memory. */
    public void addCheckpoint(int maxEpochDay) {
        releaseExpiredCuts();
        if (!log.hasFeature(Feature.RETAINED_HISTORY)) {
            checkpoints.addVersion1Checkpoint(log.getPosition(), maxEpochDay, cuts, closedDates);
            return;
        }
        deleteHistory(findExpiredPosition());
        removeObsoleteReports();
        checkpoints.addCheckpoint(log, maxEpochDay, cuts, closedDates, shards);
        int evictableCount = cuts.estimateEvictableCount() + marks.getRecentCount();
        if (evictableCount >= Math.min(MAX_EVICTION_COUNT, MIN_EVICTION_COUNT + stored.getRecordCount() / 4)
                || cuts.hasManyClosedDates(closedDates)) {
            setStored(stored.withEntries(
                    log.getPosition(),
                    evictableCount,
                    Stream.concat(cuts.evictEntries(closedDates), marks.evictEntries())));
        }
        recentCountAtCheckpoint = getRecentCount();
        hasReleasedFile = false;
    }

    /** Returns whether a checkpoint would free files or much memory, however few commands precede it. */
    public boolean isCheckpointDue() {
        return log.hasFeature(Feature.RETAINED_HISTORY)
                && (hasReleasedFile
                        || (cuts.getRetentionSeconds() > 0 && hasExpiredHistory())
                        || getRecentCount() - recentCountAtCheckpoint >= 2 * MAX_EVICTION_COUNT);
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
    public void addReport(ChecksumReport report, int configuredReportCount) {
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
        if (equalCount < log.resolveReportCount(configuredReportCount)) {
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
        Catalogs copy = copyWithoutClients();
        clients.copyTo(copy.clients);
        return copy;
    }

    /** Omits the part whose size grows with the backlog of clients. */
    public Catalogs copyWithoutClients() {
        LogState logCopy = log.copy();
        Catalogs copy = new Catalogs(logCopy, reference.copy(), marks.copy(logCopy), cuts.copy(), checkpoints.copy());
        copy.reports.addAll(reports);
        copy.digests.addAll(digests);
        copy.shards = shards == null ? null : shards.copy();
        copy.closedDates = closedDates;
        copy.pending = pending;
        copy.sources = sources;
        copy.stored = stored;
        return copy;
    }

    public void encode(ByteWriter writer) {
        log.encode(writer);
        reference.encode(writer, log.getVersion());
        marks.encode(writer);
        cuts.encode(writer, log.getVersion());
        checkpoints.encode(writer, log.getVersion());
        if (log.hasFeature(Feature.RETAINED_HISTORY)) {
            stored.encode(writer);
        }
        writer.writeList(reports, ChecksumReport::encodeBody);
        if (log.getVersion() >= ClientCatalog.MIN_VERSION) {
            clients.encode(writer);
        }
        closedDates.encode(writer);
        pending.encode(writer, log.getVersion());
        if (log.hasFeature(Feature.SOURCE_PROGRESS)) {
            sources.encode(writer, log);
        }
        if (log.hasFeature(Feature.ROW_DIGESTS)) {
            digests.encode(writer);
        }
        if (log.hasFeature(Feature.SHARD_SERVERS)) {
            writer.writeBoolean(shards != null);
            if (shards != null) {
                shards.encode(writer);
                if (shards.getMigration().isInProgress()) {
                    writer.writeBoolean(reference.mayHaveNumericName());
                } else {
                    reference.encodeAccountSummary(writer);
                }
            }
        }
    }

    public static Catalogs decode(ByteReader reader) {
        LogState log = LogState.decode(reader);
        Catalogs catalogs = new Catalogs(
                log,
                ReferenceCatalog.decode(reader, log.getVersion()),
                MarksCatalog.decode(reader, log),
                CutCatalog.decode(reader, log.getVersion()),
                CheckpointCatalog.decode(reader, log.getVersion()));
        if (log.hasFeature(Feature.RETAINED_HISTORY)) {
            catalogs.setStored(StoredCatalog.decode(reader));
        }
        catalogs.reports.addAll(
                reader.readList(input -> (ChecksumReport) CommandType.CHECKSUM_REPORT.decodeBody(input)));
        if (catalogs.log.getVersion() >= ClientCatalog.MIN_VERSION) {
            catalogs.clients.decode(reader);
        }
        catalogs.closedDates = ClosedDates.decode(reader);
        catalogs.pending = PendingAmendments.decode(reader, log.getVersion());
        if (log.hasFeature(Feature.SOURCE_PROGRESS)) {
            catalogs.sources = SourceCatalog.decode(reader, log);
        }
        if (log.hasFeature(Feature.ROW_DIGESTS)) {
            catalogs.digests.decode(reader);
        }
        if (log.hasFeature(Feature.SHARD_SERVERS) && reader.readBoolean()) {
            catalogs.shards = ShardCatalog.decode(reader);
            if (catalogs.shards.getMigration().isInProgress()) {
                catalogs.reference.setMayHaveNumericName(reader.readBoolean());
            } else {
                catalogs.reference.discardAccounts();
                catalogs.reference.decodeAccountSummary(reader);
            }
        }
        catalogs.recentCountAtCheckpoint = catalogs.getRecentCount();
        if (!log.hasFeature(Feature.RETAINED_HISTORY)) {
            catalogs.checkpoints.selectVersion1Files(catalogs.cuts, catalogs.closedDates);
        }
        return catalogs;
    }

    private void removeObsoleteReports() {
        if (shards != null) {
            shards.removeReportsUnless(cuts::isUnconfirmed);
        }
    }

    /** Does no I/O. */
    private boolean hasExpiredHistory() {
        return hasUnslicedHistory()
                ? checkpoints.hasExpiredCheckpoint(closedDates.archivedPosition(), this::isExpired)
                : findExpiredSlicePosition() > 0;
    }

    private long findExpiredPosition() {
        if (cuts.getRetentionSeconds() == 0) {
            return 0;
        }
        return hasUnslicedHistory()
                ? checkpoints.findExpiredPosition(closedDates.archivedPosition(), this::isExpired)
                : findExpiredSlicePosition();
    }

    private long findExpiredSlicePosition() {
        return shards == null
                ? 0
                : shards.getDurability().findExpiredPosition(closedDates.archivedPosition(), this::isExpired);
    }

    /** Returns whether the oldest history can be deleted without a slice checkpoint. */
    private boolean hasUnslicedHistory() {
        return shards == null
                || checkpoints.getDeletionPosition() < shards.getMigration().startPosition();
    }

    private boolean isExpired(long timeMicros) {
        return cuts.isExpired(timeMicros, log.getTimestampMicros());
    }

    private int getRecentCount() {
        return cuts.getRecentCount() + marks.getRecentCount();
    }

    private void setStored(StoredCatalog catalog) {
        stored = catalog;
        cuts.setStored(catalog);
        marks.setStored(catalog);
    }
}
