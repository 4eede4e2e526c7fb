package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

    /** Returns the position of the newest retained checkpoint up to {@code maxPosition}, or 0. */
    public long findRetainedPosition(long maxPosition) {
        return checkpoints.values().stream()
                .filter(checkpoint -> checkpoint.isRetained() && checkpoint.getPosition() <= maxPosition)
                .mapToLong(SliceCheckpoint::getPosition)
                .max()
                .orElse(0);
    }

    public void addCheckpoint(SliceCheckpoint checkpoint) {
        putCheckpoint(checkpoint);
        bulkChangeCount = 0;
        reportCount = 0;
    }

    public void putCheckpoint(SliceCheckpoint checkpoint) {
        checkpoints = checkpoints.put(checkpoint.getPosition(), checkpoint);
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
     * and releases the earlier ones. Returns that start.
     */
    long advanceHistoryStart(long maxPosition) {
        historyStart = Math.max(historyStart, findRetainedPosition(Math.min(maxPosition, stablePosition)));
        removeCheckpoints(checkpoint -> checkpoint.getPosition() < historyStart);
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

    private void removeCheckpoints(Predicate<SliceCheckpoint> filter) {
        checkpoints.values().stream()
                .filter(filter)
                .forEach(checkpoint -> checkpoints = checkpoints.remove(checkpoint.getPosition()));
    }

    private static int packKey(int slice, int shardId) {
        return slice << Byte.SIZE | shardId;
    }
}
