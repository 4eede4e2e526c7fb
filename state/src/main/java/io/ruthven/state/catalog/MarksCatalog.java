package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksDate;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.command.Result;
import io.ruthven.rows.collection.PersistentMap;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name of every marks version, and the contents of the live one and of those used recently. The other contents are
 * only in the history, from which {@link RestoreMarks} commands load them again.
 */
public final class MarksCatalog {
    /** Beyond this count the least recently used version is unloaded. Version 1 has no limit. */
    private static final int MAX_LOADED_COUNT = 16;

    /** How far a feed's clock or UTC offset may put the time of current marks after the log time. */
    private static final long MAX_CLOCK_ERROR_MICROS = TimeUnit.DAYS.toMicros(1);

    private record LoadedVersion(MarkSet contents, long lastUsePosition) {
        String getName() {
            return contents.getLoadedMarks().name();
        }
    }

    /** The version that a cut gets by default. */
    private record LiveVersion(String name, long asOfMicros, long loadMicros) {
        /** Marks observed since this version was loaded also supersede it, so a future time cannot keep it live. */
        boolean isSupersededBy(LiveVersion other, int version) {
            long toleranceMicros = Feature.DATED_MARK_ROWS.isActiveIn(version) ? MAX_CLOCK_ERROR_MICROS : 0;
            return other.asOfMicros >= asOfMicros
                    || (other.asOfMicros >= loadMicros && other.asOfMicros <= other.loadMicros + toleranceMicros);
        }
    }

    private final LogState log;
    private PersistentMap<String, MarksCommit> recentCommits = new PersistentMap<>();
    private PersistentMap<String, LoadedVersion> loadedVersions = new PersistentMap<>();

    /** A version 1 checkpoint holds each whole command. Empty from version 2 on. */
    private PersistentMap<String, CommitMarks> version1Commands = new PersistentMap<>();

    private PersistentMap<Integer, RestoreMarks> restoredFragments = new PersistentMap<>();
    private MarksUploads uploads = MarksUploads.EMPTY;
    private LiveVersion live = new LiveVersion("", Long.MIN_VALUE, 0);
    private StoredCatalog stored = new StoredCatalog();

    MarksCatalog(LogState log) {
        this.log = log;
    }

    /** Returns {@code name}, or for an empty name that of the live version, which is empty if there is none. */
    public String resolveName(String name) {
        return name.isEmpty() ? live.name() : name;
    }

    public boolean isLoaded(String name) {
        return loadedVersions.get(name) != null;
    }

    /** Returns the position of the command that committed the version, or 0 if there is none. May read the disk. */
    public long findCommitPosition(String name) {
        MarksCommit commit = findCommit(name);
        return commit == null ? 0 : commit.position();
    }

    /** The supplier does {@link #findCommitPosition} for the version that is live now, on any thread. */
    public LongSupplier captureLivePosition() {
        MarksCatalog copy = copy(log);
        return () -> copy.live.name().isEmpty() ? 0 : copy.findCommitPosition(copy.live.name());
    }

    /** Returns the as-of time of the live version, or a negative number if it has none. */
    public long getLiveTimeMicros() {
        return live.asOfMicros();
    }

    /** Returns the marks of a cut at the current position, or null if no version with this name is loaded. */
    public @Nullable MarksVersion findCutMarks(String name, ReferenceCatalog reference) {
        LoadedVersion version = loadedVersions.get(name);
        if (version == null) {
            return null;
        }
        return log.hasFeature(Feature.DATED_MARKS)
                ? version.contents().convertUnits(reference, log.getVersion())
                : version.contents().getLoadedMarks();
    }

    /** Returns the names of the loaded versions in order of use, except that the live one is last. */
    public List<String> getVersionNames() {
        return loadedVersions.values().stream()
                .sorted(Comparator.comparingLong(
                        version -> isLive(version) ? Long.MAX_VALUE : version.lastUsePosition()))
                .map(LoadedVersion::getName)
                .toList();
    }

    /** Captures the loaded versions. The supplier returns the dates of those that have one, on any thread. */
    public Supplier<List<MarksDate>> captureDates() {
        Collection<LoadedVersion> versions = loadedVersions.values();
        return () -> versions.stream()
                .filter(version -> version.contents().getLastEpochDay() >= 0)
                .map(version -> new MarksDate(
                        version.getName(),
                        LocalDate.ofEpochDay(version.contents().getLastEpochDay())))
                .toList();
    }

    /** Returns the result of {@code chunk} if it must not be applied, or null. */
    public @Nullable Result checkChunk(MarksChunk chunk, ReferenceCatalog reference) {
        MarksCommit existing = findCommit(chunk.version());
        if (existing != null && !existing.matchesChunk(chunk)) {
            return Result.ofConflict(existing.position());
        }
        if (existing != null && !isReloadable(existing)) {
            return Result.ofDuplicate(existing.position());
        }
        if (!chunk.marks().stream().allMatch(mark -> reference.hasInstrument(mark.instrumentId()))) {
            return Result.ofRejected(Reason.UNKNOWN_INSTRUMENT);
        }
        // A version has one mark per instrument. The factor allows for retirements during the upload.
        boolean isOversized = log.hasFeature(Feature.DATED_MARKS)
                && uploads.countMarksWith(chunk)
                        > 2L * reference.getInstruments().size();
        return isOversized ? Result.ofRejected(Reason.MARKS_INCOMPLETE) : null;
    }

    public void stageChunk(MarksChunk chunk) {
        uploads = uploads.withChunk(chunk, log.getPosition());
    }

    /** Returns the result of {@code command} if it must not be applied, or null. */
    public @Nullable Result checkCommit(CommitDatedMarks command, long oldestPosition) {
        CommitMarks commit = command.commit();
        MarksCommit existing = findCommit(commit.version());
        if (existing != null && !existing.matchesCommand(command)) {
            return Result.ofConflict(existing.position());
        }
        if (existing != null && !isReloadable(existing)) {
            return log.hasFeature(Feature.DATED_MARK_ROWS)
                            || isLoaded(existing.name())
                            || existing.position() > oldestPosition
                    ? Result.ofDuplicate(existing.position())
                    : Result.ofRejected(Reason.MARKS_DELETED);
        }
        LoadedVersion base = loadedVersions.get(command.baseVersion());
        if (base == null && !command.baseVersion().isEmpty()) {
            return Result.ofRejected(explainAbsence(command.baseVersion(), oldestPosition));
        }
        if (base != null
                && base.contents().mergeRates(commit.exchangeRates()).size() > CommitMarks.MAX_EXCHANGE_RATE_COUNT) {
            return Result.ofRejected(Reason.TOO_MANY_EXCHANGE_RATES);
        }
        return uploads.assembleVersion(commit) == null ? Result.ofRejected(Reason.MARKS_INCOMPLETE) : null;
    }

    /** Returns why a command cannot use the version {@code name}, which is not loaded. */
    public Reason explainAbsence(String name, long oldestPosition) {
        long position = findCommitPosition(name);
        return log.hasFeature(Feature.DATED_MARKS) && position > 0 && position <= oldestPosition
                ? Reason.MARKS_DELETED
                : Reason.UNKNOWN_MARKS_VERSION;
    }

    public void commitVersion(CommitDatedMarks command, ReferenceCatalog reference) {
        CommitMarks commit = command.commit();
        MarkSet changes =
                MarkSet.of(Objects.requireNonNull(uploads.assembleVersion(commit)), MarkOrigin.of(command.asOf(), log));
        uploads = uploads.withoutUpload(commit.version(), commit.checksum());
        if (log.hasFeature(Feature.DATED_MARK_ROWS)) {
            String datesChecksum = MarksVersion.getDatesChecksum(commit.checksum());
            changes = changes.withRowDates(uploads.listMarks(commit.version(), datesChecksum));
            uploads = uploads.withoutUpload(commit.version(), datesChecksum);
        }
        long nowMicros = log.getTimestampMicros();
        long asOfMicros = putCommit(command, log.getPosition()).asOfMicros();
        LiveVersion candidate = new LiveVersion(
                commit.version(), asOfMicros == MarksCommit.UNDATED ? nowMicros : asOfMicros, nowMicros);
        if (live.isSupersededBy(candidate, log.getVersion())) {
            live = candidate;
        }
        LoadedVersion base = loadedVersions.get(command.baseVersion());
        recordUse(command.baseVersion());
        loadVersion(base == null ? changes : base.contents().withChanges(changes, reference), log.getPosition());
    }

    /** Defers the unloading of a version. */
    public void recordUse(String name) {
        LoadedVersion version = loadedVersions.get(name);
        if (version != null && log.hasFeature(Feature.DATED_MARKS)) {
            loadVersion(version.contents(), log.getPosition());
        }
    }

    /** Returns the commands that load a version of this state into a later state. */
    public List<RestoreMarks> createRestoreCommands(String name) {
        MarkSet contents = Objects.requireNonNull(loadedVersions.get(name)).contents();
        return RestoreMarks.splitContents(
                name, contents.encode(new ByteWriter()).toByteArray());
    }

    /** Returns the result of {@code fragment} if it does not continue the preceding ones, or null. */
    public @Nullable Result checkFragment(RestoreMarks fragment) {
        RestoreMarks first = restoredFragments.get(0);
        boolean isNext = first != null
                && first.version().equals(fragment.version())
                && fragment.fragmentIndex() == restoredFragments.size();
        return isNext || fragment.fragmentIndex() == 0 ? null : Result.ofRejected(Reason.MARKS_INCOMPLETE);
    }

    public void restoreFragment(RestoreMarks fragment) {
        if (fragment.fragmentIndex() == 0) {
            restoredFragments = new PersistentMap<>();
        }
        restoredFragments = restoredFragments.put(fragment.fragmentIndex(), fragment);
        if (fragment.isLast()) {
            ByteWriter contents = new ByteWriter();
            restoredFragments.values().forEach(part -> contents.writeImmutable(part.fragment()));
            restoredFragments = new PersistentMap<>();
            loadVersion(MarkSet.decode(new ByteReader(contents.toByteArray())), log.getPosition());
        }
    }

    /** Frees the versions last used before {@code position}, except the live one, and from version 2 on such uploads. */
    public void unloadVersionsBefore(long position) {
        for (LoadedVersion version : loadedVersions.values()) {
            if (version.lastUsePosition() < position && !isLive(version)) {
                loadedVersions = loadedVersions.remove(version.getName());
            }
        }
        if (log.hasFeature(Feature.DATED_MARKS)) {
            uploads = uploads.withoutUploadsBefore(position);
        }
    }

    /**
     * Version 1 did not record when marks were loaded. In version 2 the live version counts as loaded now, which hides a
     * later close. From version 3 it counts as loaded at the last end of day before its position.
     */
    void upgradeToVersion2(CutCatalog cuts) {
        long loadMicros = log.getTimestampMicros();
        if (log.hasFeature(Feature.DATED_MARK_ROWS)) {
            long livePosition = findCommitPosition(live.name());
            loadMicros = cuts.getEndOfDayCuts().stream()
                    .filter(cut -> cut.position() < livePosition)
                    .mapToLong(CutInfo::timestampMicros)
                    .max()
                    .orElse(Long.MIN_VALUE);
        }
        live = new LiveVersion(live.name(), live.name().isEmpty() ? Long.MIN_VALUE : loadMicros, loadMicros);
        version1Commands = new PersistentMap<>();
        unloadExcessVersions();
    }

    void limitTimestamps() {
        long nowMicros = log.getTimestampMicros();
        live = new LiveVersion(
                live.name(), Math.min(live.asOfMicros(), nowMicros), Math.min(live.loadMicros(), nowMicros));
    }

    int getRecentCount() {
        return recentCommits.size();
    }

    /** Removes the recent names from memory, and returns their entries for the next {@link #setStored}. */
    Stream<CatalogEntry> evictEntries() {
        Collection<MarksCommit> evicted = recentCommits.values();
        recentCommits = new PersistentMap<>();
        return evicted.stream().map(MarksCommit::toCatalogEntry);
    }

    void setStored(StoredCatalog stored) {
        this.stored = stored;
    }

    MarksCatalog copy(LogState logCopy) {
        MarksCatalog copy = new MarksCatalog(logCopy);
        copy.recentCommits = recentCommits;
        copy.loadedVersions = loadedVersions;
        copy.version1Commands = version1Commands;
        copy.restoredFragments = restoredFragments;
        copy.uploads = uploads;
        copy.live = live;
        copy.stored = stored;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeString(live.name());
        if (!log.hasFeature(Feature.DATED_MARKS)) {
            writer.writeList(recentCommits.values(), this::encodeVersion1Entry);
        } else {
            writer.writeLong(live.asOfMicros()).writeLong(live.loadMicros());
            writer.writeList(
                    recentCommits.values(), (commit, output) -> commit.encodeValue(output.writeString(commit.name())));
            writer.writeList(
                    loadedVersions.values(),
                    (version, output) -> version.contents().encode(output).writeVarLong(version.lastUsePosition()));
            writer.writeList(restoredFragments.values(), RestoreMarks::encodeBody);
        }
        uploads.encode(writer);
    }

    static MarksCatalog decode(ByteReader reader, LogState log) {
        MarksCatalog catalog = new MarksCatalog(log);
        if (!log.hasFeature(Feature.DATED_MARKS)) {
            catalog.live = new LiveVersion(reader.readString(), Long.MIN_VALUE, 0);
            readEach(reader, () -> catalog.decodeVersion1Entry(reader));
        } else {
            catalog.live = new LiveVersion(reader.readString(), reader.readLong(), reader.readLong());
            readEach(reader, () -> catalog.putCommit(MarksCommit.decodeValue(reader.readString(), reader)));
            readEach(reader, () -> catalog.loadVersion(MarkSet.decode(reader), reader.readVarLong()));
            readEach(
                    reader, () -> catalog.restoreFragment((RestoreMarks) CommandType.RESTORE_MARKS.decodeBody(reader)));
        }
        catalog.uploads = MarksUploads.decode(reader);
        return catalog;
    }

    private static void readEach(ByteReader reader, Runnable elementReader) {
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            elementReader.run();
        }
    }

    private void encodeVersion1Entry(MarksCommit commit, ByteWriter writer) {
        LoadedVersion version = loadedVersions.get(commit.name());
        Objects.requireNonNull(version1Commands.get(commit.name())).encodeBody(writer);
        writer.writeVarLong(commit.position()).writeBoolean(version != null);
        if (version != null) {
            version.contents().getLoadedMarks().encode(writer);
        }
    }

    private void decodeVersion1Entry(ByteReader reader) {
        CommitMarks commit = (CommitMarks) CommandType.COMMIT_MARKS.decodeBody(reader);
        long position = reader.readVarLong();
        putCommit(new CommitDatedMarks(commit, "", null), position);
        if (reader.readBoolean()) {
            loadVersion(MarkSet.of(MarksVersion.decode(reader), MarkOrigin.ofPosition(position)), position);
        }
    }

    private MarksCommit putCommit(CommitDatedMarks command, long position) {
        if (!log.hasFeature(Feature.DATED_MARKS)) {
            version1Commands = version1Commands.put(command.commit().version(), command.commit());
        }
        MarksCommit commit = MarksCommit.of(command, position);
        putCommit(commit);
        return commit;
    }

    private void putCommit(MarksCommit commit) {
        recentCommits = recentCommits.put(commit.name(), commit);
    }

    private @Nullable MarksCommit findCommit(String name) {
        MarksCommit recent = recentCommits.get(name);
        return recent != null
                ? recent
                : stored.findValue(KeySpace.MARKS.createKey(name))
                        .map(value -> MarksCommit.decodeValue(name, value))
                        .orElse(null);
    }

    /** In version 1 a client loads an unloaded version again, which makes it the live one. */
    private boolean isReloadable(MarksCommit commit) {
        return !log.hasFeature(Feature.DATED_MARKS) && !isLoaded(commit.name());
    }

    private boolean isLive(LoadedVersion version) {
        return version.getName().equals(live.name());
    }

    private void loadVersion(MarkSet contents, long usePosition) {
        LoadedVersion version = new LoadedVersion(contents, usePosition);
        loadedVersions = loadedVersions.put(version.getName(), version);
        unloadExcessVersions();
    }

    private void unloadExcessVersions() {
        int excessCount = loadedVersions.size() - MAX_LOADED_COUNT;
        if (log.hasFeature(Feature.DATED_MARKS) && excessCount > 0) {
            getVersionNames().subList(0, excessCount).forEach(name -> loadedVersions = loadedVersions.remove(name));
        }
    }
}
