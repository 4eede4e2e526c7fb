package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Feature;
import io.ruthven.rows.collection.PersistentMap;
import io.ruthven.state.catalog.StoredFile.Kind;
import io.ruthven.state.history.HistorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which checkpoints and history segments are retained. The state at a position is rebuilt from the newest
 * retained checkpoint at or below it and the segments after that. Position 0 is the empty state, which has no file.
 *
 * <p>Version 2 retains every segment, and enough checkpoints to bound a replay, until {@link #deleteHistory}. Version 1
 * retains only what an open date or a retained cut needs.
 *
 * <p>The files of archived dates move to a {@link FileList}. All of those precede the first checkpoint in memory.
 */
public final class CheckpointCatalog {
    /** The first checkpoint in each range of this many positions is retained. */
    private static final long RETAINED_CHECKPOINT_INTERVAL = 4_000_000;

    /**
     * A checkpoint and the segment that it ends.
     *
     * @param maxEpochDay the latest trade date of the segment's bookings
     * @param checksum empty until confirmed
     */
    private record Entry(long startPosition, long position, int maxEpochDay, String checksum) {
        HistorySegment toSegment() {
            return new HistorySegment(startPosition, position);
        }

        boolean isArchived(ClosedDates closedDates) {
            return closedDates.isClosed(maxEpochDay) && position <= closedDates.archivedPosition();
        }

        void encode(ByteWriter writer) {
            writer.writeVarLong(startPosition)
                    .writeVarLong(position)
                    .writeShort(maxEpochDay)
                    .writeString(checksum);
        }

        static Entry decode(ByteReader reader) {
            return new Entry(
                    reader.readVarLong(), reader.readVarLong(), reader.readUnsignedShort(), reader.readString());
        }
    }

    /** A checkpoint is pinned while the end-of-day cut at its position is retained. */
    private record RetainedCheckpoint(long position, long timestampMicros, boolean isPinned) {
        void encode(ByteWriter writer) {
            writer.writeVarLong(position).writeLong(timestampMicros).writeBoolean(isPinned);
        }

        static RetainedCheckpoint decode(ByteReader reader) {
            return new RetainedCheckpoint(reader.readVarLong(), reader.readLong(), reader.readBoolean());
        }
    }

    /** The newest two, for late checksum reports, and those not yet archived. Version 1 has one for each retained file. */
    private PersistentMap<Long, Entry> entries = new PersistentMap<>();

    private PersistentMap<Long, RetainedCheckpoint> checkpoints = new PersistentMap<>();
    private PersistentMap<Long, HistorySegment> segments = new PersistentMap<>();
    private FileList stored = new FileList();

    /** A segment that ends at or below this position is deleted once it is archived. */
    private long deletionPosition;

    private long oldestPosition;

    /** The checkpoint that follows an upgrade. A replay cannot repeat the upgrade, which reads earlier history. */
    private long upgradeCheckpointPosition;

    /** Returns the position of the checkpoint from which the state at {@code position} is rebuilt. May read the disk. */
    public long getBaseCheckpoint(long position) {
        return findLastCheckpoint(1, position);
    }

    /** Returns the table of the retained files that are not recent; see {@link StoredFile}. */
    public StoredCatalog getFileList() {
        return stored.table();
    }

    /** Returns the position above which no command has deleted a file. */
    public long getDeletionPosition() {
        return deletionPosition;
    }

    /** Returns the position from which every state can be rebuilt, and after which the history has no gap. */
    public long getOldestPosition() {
        return oldestPosition;
    }

    /** Returns the retained checkpoints that the file list lacks, in ascending order. The last is the newest. */
    public List<Long> getRecentCheckpoints() {
        return checkpoints.values().stream().map(RetainedCheckpoint::position).toList();
    }

    /** Returns the retained segments that the file list lacks, in ascending order. */
    public List<HistorySegment> getRecentSegments() {
        return List.copyOf(segments.values());
    }

    /** Returns the segments that may have bookings of open dates. */
    List<HistorySegment> getOpenSegments(ClosedDates closedDates) {
        return entries.values().stream()
                .filter(entry -> !closedDates.isClosed(entry.maxEpochDay()) && segments.get(entry.position()) != null)
                .map(Entry::toSegment)
                .toList();
    }

    /** Returns the segments with bookings of open dates, and then the unsealed one up to {@code lastPosition}. */
    public List<HistorySegment> getOpenSegments(ClosedDates closedDates, long lastPosition) {
        Stream<HistorySegment> sealed = getOpenSegments(closedDates).stream();
        return Stream.concat(sealed, Stream.of(new HistorySegment(getBaseCheckpoint(lastPosition), lastPosition)))
                .toList();
    }

    /** Returns the confirmed checksum, an empty string while unconfirmed, or null for an unknown or old checkpoint. */
    public @Nullable String findChecksum(long position) {
        Entry entry = entries.get(position);
        return entry == null ? null : entry.checksum();
    }

    void confirmChecksum(long position, String checksum) {
        Entry entry = Objects.requireNonNull(entries.get(position));
        putEntry(new Entry(entry.startPosition(), position, entry.maxEpochDay(), checksum));
    }

    /** {@code shards} is null without shard servers. */
    void addCheckpoint(
            LogState log, int maxEpochDay, CutCatalog cuts, ClosedDates closedDates, @Nullable ShardCatalog shards) {
        long previousPosition = getBaseCheckpoint(log.getPosition());
        // A replay cannot repeat the upgrade to version 3 either.
        boolean followsUpgrade = log.getVersion3Position() > log.getActivationPosition()
                && previousPosition == log.getVersion3Position() + 1;
        boolean isNeededBySlices = shards != null && shards.needsVoterCheckpoint(previousPosition);
        if (!followsUpgrade && !isNeededBySlices && isRedundant(previousPosition)) {
            checkpoints = checkpoints.remove(previousPosition);
        }
        for (Entry entry : entries.values()) {
            if (entry.isArchived(closedDates) && entry.position() < previousPosition) {
                entries = entries.remove(entry.position());
            }
        }
        Entry added = new Entry(previousPosition, log.getPosition(), maxEpochDay, "");
        putEntry(added);
        putSegment(added.toSegment());
        retainCheckpoint(added.position(), log.getTimestampMicros(), cuts);
        removeDeletedFiles(closedDates);
        // Only the files in the file list may leave the voters' disks for the archive, and the rows need the unstable
        // history.
        long evictablePosition = Math.min(
                closedDates.archivedPosition(),
                shards == null ? Long.MAX_VALUE : shards.getDurability().getStablePosition());
        stored = stored.update(added.position(), evictFiles(evictablePosition), deletionPosition);
    }

    void addVersion1Checkpoint(long position, int maxEpochDay, CutCatalog cuts, ClosedDates closedDates) {
        selectVersion1Files(cuts, closedDates);
        for (Entry entry : entries.values()) {
            if (checkpoints.get(entry.position()) == null && segments.get(entry.position()) == null) {
                entries = entries.remove(entry.position());
            }
        }
        putEntry(new Entry(getBaseCheckpoint(position), position, maxEpochDay, ""));
        selectVersion1Files(cuts, closedDates);
    }

    /** Derives the retained files, which a version 1 checkpoint does not encode. */
    void selectVersion1Files(CutCatalog cuts, ClosedDates closedDates) {
        checkpoints = new PersistentMap<>();
        segments = new PersistentMap<>();
        oldestPosition = 0;
        long nextPosition = Long.MAX_VALUE;
        long firstCompletePosition = Long.MAX_VALUE;
        List<Entry> descending = new ArrayList<>(entries.values());
        Collections.reverse(descending);
        for (Entry entry : descending) {
            boolean isNewest = nextPosition == Long.MAX_VALUE;
            boolean precedesNoGap = isNewest || entry.position() == firstCompletePosition;
            if (isNewest || cuts.hasCutBetween(entry.position(), nextPosition)) {
                retainCheckpoint(entry.position(), 0, cuts);
                oldestPosition = precedesNoGap ? entry.position() : oldestPosition;
            }
            if (!entry.isArchived(closedDates) || cuts.hasCutBetween(entry.startPosition() + 1, entry.position())) {
                putSegment(entry.toSegment());
                firstCompletePosition = precedesNoGap ? entry.startPosition() : firstCompletePosition;
            }
            nextPosition = entry.position();
        }
        oldestPosition = firstCompletePosition == 0 ? 0 : oldestPosition;
    }

    /** Version 1 did not record the times of checkpoints, so their retention periods start at {@code nowMicros}. */
    void upgradeToVersion2(long genesisPosition, long nowMicros, CutCatalog cuts) {
        upgradeCheckpointPosition = genesisPosition + 1;
        checkpoints.values().forEach(checkpoint -> retainCheckpoint(checkpoint.position(), nowMicros, cuts));
    }

    void limitTimestamps(long nowMicros) {
        stored = stored.withMaxTimestamp(nowMicros);
        for (RetainedCheckpoint checkpoint : checkpoints.values()) {
            if (checkpoint.timestampMicros() > nowMicros) {
                putCheckpoint(new RetainedCheckpoint(checkpoint.position(), nowMicros, checkpoint.isPinned()));
            }
        }
    }

    /** Returns the newest checkpoint up to {@code maxPosition} whose time is expired and whose history is not deleted, or 0. */
    long findExpiredPosition(long maxPosition, LongPredicate isExpired) {
        long recentPosition = findRecentExpiredPosition(maxPosition, isExpired);
        return recentPosition == 0 && hasExpiredStoredCheckpoint(maxPosition, isExpired)
                ? stored.findLastCheckpoint(deletionPosition + 1, maxPosition, isExpired)
                : recentPosition;
    }

    /** Returns whether {@link #findExpiredPosition} finds one, without I/O. */
    boolean hasExpiredCheckpoint(long maxPosition, LongPredicate isExpired) {
        return hasExpiredStoredCheckpoint(maxPosition, isExpired)
                || findRecentExpiredPosition(maxPosition, isExpired) > 0;
    }

    /** A frozen date can lower {@code maxPosition} into the stored checkpoints, which then wait until it is archived. */
    private boolean hasExpiredStoredCheckpoint(long maxPosition, LongPredicate isExpired) {
        return checkpoints.getFloor(maxPosition) != null && stored.hasExpiredCheckpoint(isExpired);
    }

    private long findRecentExpiredPosition(long maxPosition, LongPredicate isExpired) {
        long expiredPosition = 0;
        long lowPosition = deletionPosition + 1;
        long highPosition = maxPosition;
        while (lowPosition <= highPosition) {
            long middlePosition = (lowPosition + highPosition) >>> 1;
            RetainedCheckpoint checkpoint = checkpoints.getFloor(middlePosition);
            if (checkpoint == null || checkpoint.position() < lowPosition) {
                lowPosition = middlePosition + 1;
            } else if (isExpired.test(checkpoint.timestampMicros())) {
                expiredPosition = checkpoint.position();
                lowPosition = middlePosition + 1;
            } else {
                highPosition = checkpoint.position() - 1;
            }
        }
        return expiredPosition;
    }

    /** Lets the next checkpoint delete what only positions before the base checkpoint of {@code position} need. Returns that base. */
    long deleteHistory(long position) {
        deletionPosition = Math.max(deletionPosition, findLastCheckpoint(deletionPosition + 1, position));
        oldestPosition = Math.max(oldestPosition, deletionPosition);
        return deletionPosition;
    }

    /** Stops retaining a cold segment that is lost, even if it is not archived. */
    public void removeSegment(long endPosition) {
        segments = segments.remove(endPosition);
    }

    /** Records the release of an end-of-day cut. Returns whether the next checkpoint then frees a file. */
    boolean unpinCheckpoint(long position) {
        RetainedCheckpoint checkpoint = checkpoints.get(position);
        if (checkpoint != null) {
            putCheckpoint(new RetainedCheckpoint(position, checkpoint.timestampMicros(), false));
        } else {
            stored = stored.withoutPin(position);
        }
        return position < deletionPosition;
    }

    public CheckpointCatalog copy() {
        CheckpointCatalog copy = new CheckpointCatalog();
        copy.entries = entries;
        copy.checkpoints = checkpoints;
        copy.segments = segments;
        copy.stored = stored;
        copy.deletionPosition = deletionPosition;
        copy.oldestPosition = oldestPosition;
        copy.upgradeCheckpointPosition = upgradeCheckpointPosition;
        return copy;
    }

    void encode(ByteWriter writer, int version) {
        writer.writeList(entries.values(), Entry::encode);
        if (Feature.RETAINED_HISTORY.isActiveIn(version)) {
            writer.writeVarLong(deletionPosition).writeVarLong(oldestPosition).writeVarLong(upgradeCheckpointPosition);
            writer.writeList(checkpoints.values(), RetainedCheckpoint::encode);
            writer.writeList(
                    segments.values(),
                    (segment, output) ->
                            output.writeVarLong(segment.startPosition()).writeVarLong(segment.endPosition()));
            stored.encode(writer);
        }
    }

    static CheckpointCatalog decode(ByteReader reader, int version) {
        CheckpointCatalog catalog = new CheckpointCatalog();
        reader.readList(Entry::decode).forEach(catalog::putEntry);
        if (Feature.RETAINED_HISTORY.isActiveIn(version)) {
            catalog.deletionPosition = reader.readVarLong();
            catalog.oldestPosition = reader.readVarLong();
            catalog.upgradeCheckpointPosition = reader.readVarLong();
            reader.readList(RetainedCheckpoint::decode).forEach(catalog::putCheckpoint);
            reader.readList(input -> new HistorySegment(input.readVarLong(), input.readVarLong()))
                    .forEach(catalog::putSegment);
            catalog.stored = FileList.decode(reader);
        }
        return catalog;
    }

    /** Reads no stored checkpoint below {@code minStoredPosition}. Returns 0 if it finds none. */
    private long findLastCheckpoint(long minStoredPosition, long maxPosition) {
        RetainedCheckpoint recent = checkpoints.getFloor(maxPosition);
        return recent != null
                ? recent.position()
                : stored.findLastCheckpoint(minStoredPosition, maxPosition, timeMicros -> true);
    }

    /** Removes and returns the archived files before the last checkpoint up to {@code maxPosition}, which {@link #isRedundant} may need. */
    private List<StoredFile> evictFiles(long maxPosition) {
        RetainedCheckpoint lastArchived = checkpoints.getFloor(maxPosition);
        long endPosition = lastArchived == null ? 0 : lastArchived.position();
        List<StoredFile> files = new ArrayList<>();
        for (RetainedCheckpoint checkpoint : checkpoints.values()) {
            if (checkpoint.position() < endPosition) {
                files.add(new StoredFile(
                        Kind.CHECKPOINT,
                        checkpoint.position(),
                        0,
                        checkpoint.timestampMicros(),
                        checkpoint.isPinned(),
                        0,
                        0));
                checkpoints = checkpoints.remove(checkpoint.position());
            }
        }
        for (HistorySegment segment : segments.values()) {
            if (segment.endPosition() < endPosition && entries.get(segment.endPosition()) == null) {
                files.add(new StoredFile(Kind.SEGMENT, segment.endPosition(), segment.startPosition(), 0, false, 0, 0));
                segments = segments.remove(segment.endPosition());
            }
        }
        return files;
    }

    private boolean isRedundant(long position) {
        RetainedCheckpoint checkpoint = checkpoints.get(position);
        return checkpoint != null
                && !checkpoint.isPinned()
                && position != oldestPosition
                && position != upgradeCheckpointPosition
                && position / RETAINED_CHECKPOINT_INTERVAL
                        == getBaseCheckpoint(position - 1) / RETAINED_CHECKPOINT_INTERVAL;
    }

    private void removeDeletedFiles(ClosedDates closedDates) {
        checkpoints.values().stream()
                .takeWhile(checkpoint -> checkpoint.position() < deletionPosition)
                .filter(checkpoint -> !checkpoint.isPinned())
                .forEach(checkpoint -> checkpoints = checkpoints.remove(checkpoint.position()));
        for (HistorySegment segment : segments.values()) {
            if (segment.endPosition() > deletionPosition) {
                return;
            }
            Entry entry = entries.get(segment.endPosition());
            if (entry == null || entry.isArchived(closedDates)) {
                segments = segments.remove(segment.endPosition());
            }
        }
    }

    private void retainCheckpoint(long position, long timestampMicros, CutCatalog cuts) {
        putCheckpoint(new RetainedCheckpoint(position, timestampMicros, cuts.hasCutBetween(position, position + 1)));
    }

    private void putCheckpoint(RetainedCheckpoint checkpoint) {
        checkpoints = checkpoints.put(checkpoint.position(), checkpoint);
    }

    private void putSegment(HistorySegment segment) {
        segments = segments.put(segment.endPosition(), segment);
    }

    private void putEntry(Entry entry) {
        entries = entries.put(entry.position(), entry);
    }
}
