package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The slice checkpoints, which copies hold them, and the condition of the servers; see journal/design/slice-durability.md. */
public final class SliceDurability {
    private static final int MIN_DOMAIN_COUNT = 2;

    private record HeldCopy(int slice, int shardId, long position) {
        int getKey() {
            return packKey(slice, shardId);
        }
    }

    private final long[] assignmentPositions;
    private PersistentMap<Long, SliceCheckpoint> checkpoints = new PersistentMap<>();
    private PersistentMap<Integer, HeldCopy> heldCopies = new PersistentMap<>();
    private PersistentMap<Integer, PressureReport> pressures = new PersistentMap<>();
    private PersistentMap<Integer, Integer> drainedIds = new PersistentMap<>();
    private long stablePosition;
    private long historyStart;

    // Both count from the newest checkpoint.
    private long bulkChangeCount;
    private long reportCount;

    SliceDurability(int sliceCount) {
        assignmentPositions = new long[sliceCount];
    }

    public long getStablePosition() {
        return stablePosition;
    }

    public long getHistoryStart() {
        return historyStart;
    }

    /** Returns them in ascending order. */
    public Collection<SliceCheckpoint> getCheckpoints() {
        return checkpoints.values();
    }

    public @Nullable SliceCheckpoint findCheckpoint(long position) {
        return checkpoints.get(position);
    }

    public @Nullable SliceCheckpoint findNewestCheckpoint() {
        return checkpoints.getFloor(Long.MAX_VALUE);
    }

    /** Returns the position of the newest checkpoint up to {@code maxPosition} at which the history can start, or 0. */
    public long findRetainedPosition(long maxPosition) {
        return findRetainedPosition(maxPosition, timeMicros -> true);
    }

    /** Returns the position up to which the retention period deletes the history, or 0 if that is deleted already. */
    long findExpiredPosition(long maxPosition, LongPredicate isExpired) {
        long position = findRetainedPosition(Math.min(maxPosition, stablePosition), isExpired);
        return position > historyStart ? position : 0;
    }

    /** Returns whether the history can start at {@code position}, once that is stable. */
    public boolean canStartHistory(long position) {
        SliceCheckpoint checkpoint = checkpoints.get(position);
        return checkpoint != null && checkpoint.getRetention().canStartHistory();
    }

    private long findRetainedPosition(long maxPosition, LongPredicate timeFilter) {
        return checkpoints.values().stream()
                .filter(checkpoint -> checkpoint.getRetention().canStartHistory()
                        && checkpoint.getPosition() <= maxPosition
                        && timeFilter.test(checkpoint.getTimestampMicros()))
                .mapToLong(SliceCheckpoint::getPosition)
                .max()
                .orElse(0);
    }

    /** The checkpoint of a backup releases that of the previous backup. */
    void addCheckpoint(SliceCheckpoint checkpoint) {
        if (checkpoint.getRetention() == SliceRetention.BACKUP) {
            checkpoints.values().stream()
                    .filter(earlier -> earlier.getRetention() == SliceRetention.BACKUP)
                    .forEach(earlier -> putCheckpoint(earlier.withRetention(SliceRetention.NONE)));
        }
        putCheckpoint(checkpoint);
        bulkChangeCount = 0;
        reportCount = 0;
    }

    public void putCheckpoint(SliceCheckpoint checkpoint) {
        checkpoints = checkpoints.put(checkpoint.getPosition(), checkpoint);
    }

    /** Keeps the root of an end-of-day cut with its checkpoint, and ignores any other. */
    void keepRoot(CutRoot root) {
        SliceCheckpoint checkpoint = checkpoints.get(root.position());
        if (checkpoint != null && checkpoint.getRetention() == SliceRetention.END_OF_DAY) {
            putCheckpoint(checkpoint.withRoot(root));
        }
    }

    /** Records the release of the end-of-day cut at {@code position}. */
    void unpinCheckpoint(long position) {
        SliceCheckpoint checkpoint = checkpoints.get(position);
        if (checkpoint != null) {
            putCheckpoint(checkpoint.withRetention(SliceRetention.HISTORY));
            removeDeletedCheckpoints();
        }
    }

    void limitTimestamps(long nowMicros) {
        checkpoints.values().forEach(checkpoint -> putCheckpoint(checkpoint.withMaxTimestamp(nowMicros)));
    }

    /** Makes the copies compute a lost file above the start of the history again. Only for a state that starts a new cluster. */
    public void forgetFile(long position, int slice) {
        putCheckpoint(Objects.requireNonNull(checkpoints.get(position)).withoutFile(slice));
        stablePosition = historyStart;
    }

    /** Keeps only what holds for a cluster that is restored from the retained files. */
    void clearServers() {
        removeCheckpoints(checkpoint -> !checkpoint.isRetained());
        heldCopies = new PersistentMap<>();
        pressures = new PersistentMap<>();
        drainedIds = new PersistentMap<>();
        stablePosition = historyStart;
    }

    /** Counts the rows or accounts of a command that changes many, so that the schedule of checkpoints sees them. */
    public void addBulkChanges(long changeCount) {
        bulkChangeCount += changeCount;
    }

    public long getBulkChangeCount() {
        return bulkChangeCount;
    }

    /** Keeps the current command from making the next checkpoint due, since each checkpoint causes reports. */
    public void countReport() {
        reportCount++;
    }

    /** Returns the approximate number of changes from the newest checkpoint to {@code position}. */
    public long countChanges(long position) {
        SliceCheckpoint newest = findNewestCheckpoint();
        return position - (newest == null ? 0 : newest.getPosition()) - reportCount + bulkChangeCount;
    }

    public CopyState getCopyState(int slice, int shardId) {
        HeldCopy held = heldCopies.get(packKey(slice, shardId));
        return new CopyState(slice, assignmentPositions[slice], held == null ? 0 : held.position);
    }

    /** Raises a held position. Returns false if {@code report} is outdated, or names a file that is not confirmed. */
    public boolean tryRaiseHeld(int shardId, CopyState report) {
        int slice = report.slice();
        long position = report.heldPosition();
        CopyState current = getCopyState(slice, shardId);
        if (report.assignmentPosition() != current.assignmentPosition()
                || position <= current.heldPosition()
                || checkpoints.get(position) == null) {
            return false;
        }
        for (SliceCheckpoint checkpoint : checkpoints.values()) {
            boolean isRequired = checkpoint.getPosition() == position
                    || (checkpoint.isRetained() && checkpoint.getPosition() < position);
            if (isRequired && checkpoint.findConfirmedFile(slice) == null) {
                return false;
            }
        }
        heldCopies = heldCopies.put(packKey(slice, shardId), new HeldCopy(slice, shardId, position));
        return true;
    }

    /** Clears the held positions of all copies of {@code slices}, and voids the reports from before {@code position}. */
    public void clearSlices(List<Integer> slices, long position) {
        slices.forEach(slice -> assignmentPositions[slice] = position);
        Set<Integer> cleared = Set.copyOf(slices);
        removeHeldCopies(held -> cleared.contains(held.slice));
    }

    /** Clears what the earlier incarnation of a server has reported. */
    public void clearServer(int shardId) {
        removeHeldCopies(held -> held.shardId == shardId);
        pressures = pressures.remove(shardId);
    }

    void clearCopy(int slice, int shardId) {
        heldCopies = heldCopies.remove(packKey(slice, shardId));
    }

    /** Returns whether three of {@code shardIds}, in two failure domains, hold {@code position} or a later one. */
    public boolean hasQuorum(ShardCatalog shards, int slice, List<Integer> shardIds, long position) {
        List<String> domains = shardIds.stream()
                .filter(shardId -> getCopyState(slice, shardId).heldPosition() >= position)
                .map(shards::findRegistration)
                .filter(Objects::nonNull)
                .map(RegisterShard::failureDomain)
                .toList();
        return domains.size() >= Slices.COPY_COUNT && Set.copyOf(domains).size() >= MIN_DOMAIN_COUNT;
    }

    /** Raises the stable position to the highest that has a quorum in every slice. */
    public void advanceStablePosition(ShardCatalog shards) {
        for (SliceCheckpoint checkpoint : checkpoints.values()) {
            long position = checkpoint.getPosition();
            if (position > stablePosition) {
                if (!IntStream.range(0, assignmentPositions.length)
                        .allMatch(slice ->
                                hasQuorum(shards, slice, shards.getMap().getShardIds(slice), position))) {
                    return;
                }
                // The previous stable checkpoint stays, as the second choice of a copy that starts.
                long previousPosition = stablePosition;
                removeCheckpoints(other -> !other.isRetained() && other.getPosition() < previousPosition);
                stablePosition = position;
            }
        }
    }

    /**
     * Moves the start of the history to the newest retained checkpoint that is stable and at most {@code maxPosition},
     * and releases the earlier ones, except those of end-of-day cuts. Returns that start.
     */
    long advanceHistoryStart(long maxPosition) {
        historyStart = Math.max(historyStart, findRetainedPosition(Math.min(maxPosition, stablePosition)));
        removeDeletedCheckpoints();
        return historyStart;
    }

    /** Returns the reports of the servers that lack a resource. */
    public Collection<PressureReport> getPressures() {
        return pressures.values();
    }

    public void setPressure(PressureReport report) {
        pressures = report.hasPressure() ? pressures.put(report.shardId(), report) : pressures.remove(report.shardId());
    }

    public List<Integer> getDrainedIds() {
        return List.copyOf(drainedIds.values());
    }

    public void setDrained(int shardId, boolean isDrained) {
        drainedIds = isDrained ? drainedIds.put(shardId, shardId) : drainedIds.remove(shardId);
    }

    SliceDurability copy() {
        SliceDurability copy = new SliceDurability(assignmentPositions.length);
        System.arraycopy(assignmentPositions, 0, copy.assignmentPositions, 0, assignmentPositions.length);
        copy.checkpoints = checkpoints;
        copy.heldCopies = heldCopies;
        copy.pressures = pressures;
        copy.drainedIds = drainedIds;
        copy.stablePosition = stablePosition;
        copy.historyStart = historyStart;
        copy.bulkChangeCount = bulkChangeCount;
        copy.reportCount = reportCount;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(stablePosition).writeVarLong(historyStart);
        writer.writeVarLong(bulkChangeCount).writeVarLong(reportCount);
        Arrays.stream(assignmentPositions).forEach(writer::writeVarLong);
        writer.writeList(checkpoints.values(), SliceCheckpoint::encode);
        writer.writeList(
                heldCopies.values(),
                (held, output) ->
                        output.writeByte(held.slice).writeByte(held.shardId).writeVarLong(held.position));
        writer.writeList(pressures.values(), PressureReport::encodeBody);
        writer.writeList(drainedIds.values(), (shardId, output) -> output.writeByte(shardId));
    }

    static SliceDurability decode(ByteReader reader, int sliceCount) {
        SliceDurability result = new SliceDurability(sliceCount);
        result.stablePosition = reader.readVarLong();
        result.historyStart = reader.readVarLong();
        result.bulkChangeCount = reader.readVarLong();
        result.reportCount = reader.readVarLong();
        Arrays.setAll(result.assignmentPositions, slice -> reader.readVarLong());
        reader.readList(SliceCheckpoint::decode).forEach(result::putCheckpoint);
        reader.readList(input -> new HeldCopy(input.readUnsignedByte(), input.readUnsignedByte(), input.readVarLong()))
                .forEach(held -> result.heldCopies = result.heldCopies.put(held.getKey(), held));
        reader.readList(input -> (PressureReport) CommandType.PRESSURE_REPORT.decodeBody(input))
                .forEach(result::setPressure);
        reader.readList(ByteReader::readUnsignedByte).forEach(shardId -> result.setDrained(shardId, true));
        return result;
    }

    private void removeHeldCopies(Predicate<HeldCopy> filter) {
        heldCopies.values().stream().filter(filter).forEach(held -> heldCopies = heldCopies.remove(held.getKey()));
    }

    private void removeDeletedCheckpoints() {
        removeCheckpoints(checkpoint ->
                checkpoint.getPosition() < historyStart && checkpoint.getRetention() != SliceRetention.END_OF_DAY);
    }

    private void removeCheckpoints(Predicate<SliceCheckpoint> filter) {
        checkpoints.values().stream()
                .filter(filter)
                .forEach(checkpoint -> checkpoints = checkpoints.remove(checkpoint.getPosition()));
    }

    private static int packKey(int slice, int shardId) {
        return slice << Byte.SIZE | shardId;
    }
}
