package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.rows.collection.PersistentMap;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Every cut ever taken. A released cut stays listed, so that its request ID and position keep their answers. Recent cuts
 * are in memory; a lookup of any other reads the {@link StoredCatalog}.
 */
public final class CutCatalog {
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** Downloads and checksum reports of the newest cuts need no disk read. */
    private static final int MIN_RECENT_CUT_COUNT = 4;

    private static final int RECENT_CLOSED_DATE_COUNT = 16;

    private PersistentMap<Long, CutEntry> recentEntries = new PersistentMap<>();
    private PersistentMap<Long, CutInfo> retainedCuts = new PersistentMap<>();
    private PersistentMap<Long, CutInfo> unconfirmedCuts = new PersistentMap<>();
    private PersistentMap<String, CutInfo> cutsByRequestId = new PersistentMap<>();
    private PersistentMap<LocalDate, CutInfo> latestRevisions = new PersistentMap<>();

    /** The stored entries of cuts that have been released since. A recent entry retains such a cut again. */
    private PersistentMap<Long, CutEntry> overrides = new PersistentMap<>();

    /** The recent requests that were answered with the cut of another request. */
    private PersistentMap<String, CutRequest> aliases = new PersistentMap<>();

    private StoredCatalog stored = new StoredCatalog();

    /** Every unpinned cut before this position is released, whatever its stored entry says, except past cuts. */
    private long releasedEndPosition;

    /** The same for past cuts. */
    private long deletedEndPosition;

    private long retentionSeconds;

    /** Returns the retained cut at {@code position}, or null if there is none. */
    public @Nullable CutInfo findCut(long position) {
        return findEntry(position)
                .filter(entry -> !entry.isReleased())
                .map(CutEntry::cut)
                .orElse(null);
    }

    public boolean isReleased(long position) {
        return findEntry(position).filter(CutEntry::isReleased).isPresent();
    }

    /** Returns whether a lookup of {@code position} needs no disk read. */
    public boolean isInMemory(long position) {
        return position > stored.getPosition() || recentEntries.get(position) != null;
    }

    /** Returns the retained cuts from {@code firstPosition} in position order. Reads the disk, lazily. */
    public Stream<CutInfo> streamRetainedCuts(long firstPosition) {
        return streamRetainedCuts(firstPosition, Long.MAX_VALUE);
    }

    /** Returns the first retained intraday cut below {@code endPosition}, or null. Reads the disk. */
    public @Nullable CutInfo findUnpinnedCutBefore(long endPosition) {
        return streamRetainedCuts(deletedEndPosition, endPosition)
                .filter(cut -> cut.endOfDay() == null)
                .findFirst()
                .orElse(null);
    }

    private Stream<CutInfo> streamRetainedCuts(long firstPosition, long endPosition) {
        return StreamSupport.stream(
                        Spliterators.spliteratorUnknownSize(scanEntries(firstPosition), Spliterator.ORDERED), false)
                .takeWhile(entry -> entry.getPosition() < endPosition)
                .filter(entry -> !entry.isReleased())
                .map(CutEntry::cut);
    }

    /** Scans the stored cuts only if they, or the range of released ones, have changed since the last call. */
    public long countRetainedCuts() {
        long storedCount = stored.getRetainedCutCount(
                releasedEndPosition + deletedEndPosition,
                () -> streamStoredEntries(0)
                        .filter(entry -> !entry.isReleased())
                        .count());
        return storedCount
                + retainedCuts.size()
                - overrides.values().stream()
                        .filter(entry -> !isInReleasedRange(entry))
                        .count();
    }

    /** Returns an immutable view of the retained cuts without a confirmed checksum, in position order. */
    public Collection<CutInfo> getUnconfirmedCuts() {
        return unconfirmedCuts.values();
    }

    /** Returns {@link #getUnconfirmedCuts} without the past cuts, which are rebuilt apart from the live rows. */
    public List<CutInfo> listUnconfirmedNewCuts() {
        return unconfirmedCuts.values().stream()
                .filter(cut -> !isRecentPastCut(cut.position()))
                .toList();
    }

    /** Returns whether {@link #getUnconfirmedCuts} has the cut at {@code position}. */
    public boolean isUnconfirmed(long position) {
        return unconfirmedCuts.get(position) != null;
    }

    public @Nullable CutInfo findCutByRequestId(String requestId) {
        CutRequest alias = aliases.get(requestId);
        CutInfo recent = alias == null
                ? cutsByRequestId.get(requestId)
                : findEntry(alias.position()).map(CutEntry::cut).orElse(null);
        return recent != null ? recent : findStoredCut(KeySpace.REQUEST.createKey(requestId));
    }

    /** Returns the latest revision of the pinned cut of {@code tradeDate}. */
    public @Nullable CutInfo findEndOfDay(LocalDate tradeDate) {
        CutInfo recent = latestRevisions.get(tradeDate);
        return recent != null ? recent : findStoredCut(KeySpace.END_OF_DAY.createKey(tradeDate.toEpochDay()));
    }

    /** Returns the position of the pinned cut of the last date before the open {@code tradeDate}, or 0 if there is none. */
    public long getEndOfDayPositionBefore(LocalDate tradeDate) {
        CutInfo cut = latestRevisions.getFloor(tradeDate.minusDays(1));
        return cut == null ? 0 : cut.position();
    }

    /** Returns, in date order, the latest revisions of the open dates and of at least the last 16 closed ones. */
    public Collection<CutInfo> getEndOfDayCuts() {
        return latestRevisions.values();
    }

    public long getRetentionSeconds() {
        return retentionSeconds;
    }

    public void setRetentionSeconds(long retentionSeconds) {
        this.retentionSeconds = retentionSeconds;
    }

    /** Adds a retained cut, or replaces the recent one at the same position. */
    public void putCut(CutInfo cut) {
        CutEntry replaced = recentEntries.get(cut.position());
        putEntry(
                replaced == null
                        ? new CutEntry(cut, CutEntry.Retention.RETAINED, false, 0)
                        : new CutEntry(cut, replaced.retention(), replaced.usesFillTime(), replaced.rootPosition()));
    }

    /** Requires {@link #isUnconfirmed}. */
    void confirmRoot(CutRoot root, long rootPosition) {
        CutEntry entry = Objects.requireNonNull(recentEntries.get(root.position()));
        CutInfo confirmed = entry.cut().withChecksum(root.getRowCount(), root.computeChecksum());
        putEntry(new CutEntry(confirmed, entry.retention(), entry.usesFillTime(), rootPosition));
    }

    /** Returns where the history has the root of the cut at {@code position}, or 0 unless it is sharded, confirmed and retained. */
    public long findRootPosition(long position) {
        return findEntry(position)
                .filter(entry -> !entry.isReleased())
                .map(CutEntry::rootPosition)
                .orElse(0L);
    }

    /** Makes the unused {@code requestId} name the cut at {@code position}. */
    public void addAlias(String requestId, long position) {
        aliases = aliases.put(requestId, new CutRequest(requestId, position));
    }

    /**
     * Retains the position of {@code cut} under its request ID. Any earlier cut at that position is used instead, so that
     * a position never has two files. Returns false for a released end-of-day cut.
     */
    public boolean addPastCut(CutInfo cut, int version) {
        CutEntry existing = findEntry(cut.position()).orElse(null);
        if (existing == null) {
            putEntry(new CutEntry(cut, CutEntry.Retention.PAST, Feature.EXACT_PAST_CUTS.isActiveIn(version), 0));
            return true;
        }
        boolean isEndOfDay = existing.cut().endOfDay() != null;
        if (existing.isReleased() && isEndOfDay) {
            return false;
        }
        if (existing.isReleased() || (Feature.EXACT_PAST_CUTS.isActiveIn(version) && !isEndOfDay)) {
            if (!existing.isReleased()) {
                // A stored entry must not count beside the recent one.
                releaseCut(cut.position());
            }
            putEntry(existing.withRetention(CutEntry.Retention.PAST));
        }
        addAlias(cut.requestId(), cut.position());
        return true;
    }

    /** Returns whether the cut at {@code position} has the time of a fill there, unlike a past cut of version 2. */
    public boolean usesFillTime(long position) {
        return findEntry(position).filter(CutEntry::usesFillTime).isPresent();
    }

    public boolean isRecentPastCut(long position) {
        CutEntry entry = recentEntries.get(position);
        return entry != null && entry.isPast();
    }

    /** Releases a cut, which may already be released. Returns false if no cut was taken at {@code position}. */
    boolean releaseCut(long position) {
        CutEntry entry = findEntry(position).orElse(null);
        if (entry == null) {
            return false;
        }
        if (recentEntries.get(position) != null) {
            putEntry(entry.toReleased());
        } else if (!entry.isReleased()) {
            overrides = overrides.put(position, entry);
        }
        return true;
    }

    /** Releases the recent unpinned cuts that are older than the retention period at log time {@code nowMicros}. */
    public void releaseExpiredCuts(long nowMicros) {
        // After a reset of log time, cuts with future times precede cuts that can expire.
        releaseUnpinnedCuts(retainedCuts.values().stream()
                .filter(cut -> cut.timestampMicros() <= nowMicros && !isRecentPastCut(cut.position()))
                .takeWhile(cut -> isExpired(cut.timestampMicros(), nowMicros)));
    }

    /** Does {@link #releaseExpiredCuts} for the stored cuts. A binary search bounds the reads, however many expire. */
    void releaseExpiredStoredCuts(long nowMicros) {
        long highPosition = stored.getPosition();
        while (retentionSeconds > 0 && releasedEndPosition <= highPosition) {
            long middlePosition = (releasedEndPosition + highPosition) >>> 1;
            CutEntry entry = streamStoredEntries(middlePosition).findFirst().orElse(null);
            if (entry != null && isExpired(entry.cut().timestampMicros(), nowMicros)) {
                releaseRange(entry.getPosition() + 1);
            } else {
                highPosition = middlePosition - 1;
            }
        }
    }

    /** Releases the unpinned cuts before {@code position}, past ones included. */
    void releaseCutsBefore(long position) {
        deletedEndPosition = Math.max(deletedEndPosition, position);
        releaseRange(position);
    }

    private void releaseRange(long position) {
        releasedEndPosition = Math.max(releasedEndPosition, position);
        releaseUnpinnedCuts(recentEntries.values().stream()
                .filter(entry -> !entry.isReleased() && isInReleasedRange(entry))
                .map(CutEntry::cut));
    }

    boolean isExpired(long timestampMicros, long nowMicros) {
        return retentionSeconds > 0 && (nowMicros - timestampMicros) / MICROS_PER_SECOND >= retentionSeconds;
    }

    /** Returns whether a recent retained cut lies from {@code first}, inclusive, to {@code end}, exclusive. */
    boolean hasCutBetween(long first, long end) {
        CutInfo cut = retainedCuts.getFloor(end - 1);
        return cut != null && cut.position() >= first;
    }

    /** Returns whether any cut was ever taken. */
    public boolean hasCuts() {
        return getNewestPosition() > 0;
    }

    long getNewestPosition() {
        CutEntry newest = recentEntries.getFloor(Long.MAX_VALUE);
        return newest == null ? 0 : newest.getPosition();
    }

    int getRecentCount() {
        return recentEntries.size() + overrides.size() + aliases.size();
    }

    /** Returns about how many records {@link #evictEntries} would remove. */
    int estimateEvictableCount() {
        return Math.max(0, getRecentCount() - MIN_RECENT_CUT_COUNT - latestRevisions.size() - unconfirmedCuts.size());
    }

    /** Returns whether an eviction would remove as many closed dates as it keeps. Each summary lists their cuts. */
    boolean hasManyClosedDates(ClosedDates closedDates) {
        return latestRevisions.size() > 2 * RECENT_CLOSED_DATE_COUNT
                && latestRevisions.values().stream()
                                .filter(selectRecentCuts(closedDates).negate())
                                .count()
                        >= RECENT_CLOSED_DATE_COUNT;
    }

    /** Removes the cuts that need not stay in memory, and returns their entries for the next {@link #setStored}. */
    Stream<CatalogEntry> evictEntries(ClosedDates closedDates) {
        CutCatalog previous = copy();
        // Another thread consumes the stream later, so it may read only the copy.
        Predicate<CutInfo> isRecent = previous.selectRecentCuts(closedDates);
        assignMaps(new CutCatalog());
        previous.recentEntries.values().stream()
                .filter(entry -> isRecent.test(entry.cut()))
                .forEach(this::putEntry);
        return Stream.concat(
                Stream.concat(
                        previous.aliases.values().stream().map(CutRequest::toCatalogEntry),
                        previous.streamOverrides(isRecent.negate()).map(CutEntry::toCatalogEntry)),
                previous.recentEntries.values().stream()
                        .filter(entry -> !isRecent.test(entry.cut()))
                        .mapMulti(previous::emitCatalogEntries));
    }

    void setStored(StoredCatalog stored) {
        this.stored = stored;
    }

    public CutCatalog copy() {
        CutCatalog copy = new CutCatalog();
        copy.assignMaps(this);
        copy.stored = stored;
        copy.deletedEndPosition = deletedEndPosition;
        copy.releasedEndPosition = releasedEndPosition;
        copy.retentionSeconds = retentionSeconds;
        return copy;
    }

    void encode(ByteWriter writer, int version) {
        writer.writeVarLong(retentionSeconds).writeList(recentEntries.values(), CutEntry::encode);
        if (Feature.SHARED_CUTS.isActiveIn(version)) {
            writer.writeList(aliases.values(), CutRequest::encode).writeVarLong(deletedEndPosition);
            writer.writeVarLong(releasedEndPosition).writeList(overrides.values(), CutEntry::encode);
        }
    }

    static CutCatalog decode(ByteReader reader, int version) {
        CutCatalog catalog = new CutCatalog();
        catalog.retentionSeconds = reader.readVarLong();
        reader.readList(CutEntry::decode).forEach(catalog::putEntry);
        if (Feature.SHARED_CUTS.isActiveIn(version)) {
            reader.readList(CutRequest::decode).forEach(alias -> catalog.addAlias(alias.requestId(), alias.position()));
            catalog.deletedEndPosition = reader.readVarLong();
            catalog.releasedEndPosition = reader.readVarLong();
            for (CutEntry entry : reader.readList(CutEntry::decode)) {
                catalog.overrides = catalog.overrides.put(entry.getPosition(), entry);
            }
        }
        return catalog;
    }

    private void assignMaps(CutCatalog source) {
        recentEntries = source.recentEntries;
        retainedCuts = source.retainedCuts;
        unconfirmedCuts = source.unconfirmedCuts;
        cutsByRequestId = source.cutsByRequestId;
        latestRevisions = source.latestRevisions;
        overrides = source.overrides;
        aliases = source.aliases;
    }

    private void putEntry(CutEntry entry) {
        CutInfo cut = entry.cut();
        long position = cut.position();
        recentEntries = recentEntries.put(position, entry);
        retainedCuts = entry.isReleased() ? retainedCuts.remove(position) : retainedCuts.put(position, cut);
        unconfirmedCuts = entry.isReleased() || cut.isConfirmed()
                ? unconfirmedCuts.remove(position)
                : unconfirmedCuts.put(position, cut);
        cutsByRequestId = cutsByRequestId.put(cut.requestId(), cut);
        EndOfDay endOfDay = cut.endOfDay();
        if (endOfDay != null && isLatestRevision(position, endOfDay)) {
            latestRevisions = latestRevisions.put(endOfDay.tradeDate(), cut);
        }
    }

    private boolean isLatestRevision(long position, EndOfDay endOfDay) {
        CutInfo latest = latestRevisions.get(endOfDay.tradeDate());
        return latest == null || latest.position() <= position;
    }

    private void releaseUnpinnedCuts(Stream<CutInfo> cuts) {
        cuts.filter(cut -> cut.endOfDay() == null)
                .forEach(cut -> putEntry(Objects.requireNonNull(recentEntries.get(cut.position()))
                        .toReleased()));
    }

    private Optional<CutEntry> findEntry(long position) {
        if (isInMemory(position)) {
            return Optional.ofNullable(recentEntries.get(position));
        }
        return Optional.ofNullable(overrides.get(position))
                .map(CutEntry::toReleased)
                .or(() -> stored.findValue(KeySpace.CUT.createKey(position)).map(this::decodeStoredEntry));
    }

    private @Nullable CutInfo findStoredCut(byte[] indexKey) {
        return stored.findValue(indexKey)
                .flatMap(value -> findEntry(value.readVarLong()))
                .map(CutEntry::cut)
                .orElse(null);
    }

    private Iterator<CutEntry> scanEntries(long firstPosition) {
        Comparator<CutEntry> order = Comparator.comparingLong(CutEntry::getPosition);
        Stream<CutEntry> inMemory = Stream.concat(streamOverrides(cut -> true), recentEntries.values().stream())
                .filter(entry -> entry.getPosition() >= firstPosition)
                .sorted(order);
        return new MergingIterator<>(
                inMemory.iterator(), streamStoredEntries(firstPosition).iterator(), order);
    }

    /** Omits the overrides of recent cuts that meet {@code isSuperseded}. */
    private Stream<CutEntry> streamOverrides(Predicate<CutInfo> isSuperseded) {
        return overrides.values().stream()
                .filter(entry -> recentEntries.get(entry.getPosition()) == null || !isSuperseded.test(entry.cut()))
                .map(CutEntry::toReleased);
    }

    private Stream<CutEntry> streamStoredEntries(long firstPosition) {
        return stored.streamValues(KeySpace.CUT.createKey(firstPosition)).map(this::decodeStoredEntry);
    }

    private CutEntry decodeStoredEntry(ByteReader value) {
        CutEntry entry = CutEntry.decode(value);
        return isInReleasedRange(entry) ? entry.toReleased() : entry;
    }

    private boolean isInReleasedRange(CutEntry entry) {
        return entry.getPosition() < (entry.isPast() ? deletedEndPosition : releasedEndPosition)
                && entry.cut().endOfDay() == null;
    }

    /** Selects the newest and the unconfirmed cuts, and all revisions from one date on, so no date is partly stored. */
    private Predicate<CutInfo> selectRecentCuts(ClosedDates closedDates) {
        List<CutInfo> cuts = recentEntries.values().stream().map(CutEntry::cut).toList();
        long firstPosition = cuts.size() < MIN_RECENT_CUT_COUNT
                ? 0
                : cuts.get(cuts.size() - MIN_RECENT_CUT_COUNT).position();
        Predicate<CutInfo> isInUse =
                cut -> cut.position() >= firstPosition || unconfirmedCuts.get(cut.position()) != null;
        Stream<LocalDate> lastClosedDates = streamTradeDates(latestRevisions.values().stream())
                .filter(date -> closedDates.isClosed((int) date.toEpochDay()))
                .sorted(Comparator.reverseOrder())
                .limit(RECENT_CLOSED_DATE_COUNT);
        long firstEpochDay = Stream.concat(
                        lastClosedDates, streamTradeDates(cuts.stream().filter(isInUse)))
                .mapToLong(LocalDate::toEpochDay)
                .reduce(closedDates.firstOpenEpochDay(), Math::min);
        return isInUse.or(
                cut -> cut.endOfDay() != null && cut.endOfDay().tradeDate().toEpochDay() >= firstEpochDay);
    }

    private static Stream<LocalDate> streamTradeDates(Stream<CutInfo> cuts) {
        return cuts.map(CutInfo::endOfDay).filter(Objects::nonNull).map(EndOfDay::tradeDate);
    }

    private void emitCatalogEntries(CutEntry entry, Consumer<CatalogEntry> sink) {
        byte[] position = new ByteWriter().writeVarLong(entry.getPosition()).toByteArray();
        sink.accept(entry.toCatalogEntry());
        sink.accept(new CatalogEntry(KeySpace.REQUEST.createKey(entry.cut().requestId()), position));
        EndOfDay endOfDay = entry.cut().endOfDay();
        if (endOfDay != null && isLatestRevision(entry.getPosition(), endOfDay)) {
            sink.accept(new CatalogEntry(
                    KeySpace.END_OF_DAY.createKey(endOfDay.tradeDate().toEpochDay()), position));
        }
    }
}
