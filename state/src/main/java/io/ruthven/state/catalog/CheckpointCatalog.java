package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.collection.PersistentMap;
import io.ruthven.state.history.HistorySegment;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which checkpoints and history segments must be retained. A cut is rebuilt from the newest checkpoint at or
 * below it and the segment that follows that checkpoint. Position 0 is the empty state, which has no file.
 */
public final class CheckpointCatalog {
    /**
     * A checkpoint and the segment that it ends.
     *
     * @param maxEpochDay the latest trade date of the segment's bookings
     * @param checksum empty until confirmed
     */
    private record Entry(long startPosition, long position, int maxEpochDay, String checksum) {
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

    private PersistentMap<Long, Entry> entries = new PersistentMap<>();

    /** Adds a checkpoint and forgets those that nothing needs. The previous one stays, for late checksum reports. */
    public void addCheckpoint(long position, int maxEpochDay, CutCatalog cuts, ClosedDates closedDates) {
        long previousPosition = getBaseCheckpoint(position);
        Set<Long> retainedPositions = new HashSet<>(getRetainedCheckpoints(cuts));
        for (Entry entry : entries.values()) {
            if (!retainedPositions.contains(entry.position()) && !isSegmentRetained(entry, cuts, closedDates)) {
                entries = entries.remove(entry.position());
            }
        }
        putEntry(new Entry(previousPosition, position, maxEpochDay, ""));
    }

    /** Returns the position of the checkpoint from which the retained cut at {@code cutPosition} is rebuilt. */
    public long getBaseCheckpoint(long cutPosition) {
        Entry entry = entries.getFloor(cutPosition);
        return entry == null ? 0 : entry.position();
    }

    /** Returns the base checkpoints of the retained cuts and the newest checkpoint, in ascending order. */
    public List<Long> getRetainedCheckpoints(CutCatalog cuts) {
        List<Long> positions = entries.values().stream().map(Entry::position).toList();
        return IntStream.range(0, positions.size())
                .filter(index -> index == positions.size() - 1
                        || cuts.hasCutBetween(positions.get(index), positions.get(index + 1)))
                .mapToObj(positions::get)
                .toList();
    }

    public List<HistorySegment> getRetainedSegments(CutCatalog cuts, ClosedDates closedDates) {
        return entries.values().stream()
                .filter(entry -> isSegmentRetained(entry, cuts, closedDates))
                .map(entry -> new HistorySegment(entry.startPosition(), entry.position()))
                .toList();
    }

    /** Returns the segments with bookings of open dates, and then the unsealed one up to {@code lastPosition}. */
    public List<HistorySegment> getOpenSegments(ClosedDates closedDates, long lastPosition) {
        Stream<HistorySegment> sealed = entries.values().stream()
                .filter(entry -> !closedDates.isClosed(entry.maxEpochDay()))
                .map(entry -> new HistorySegment(entry.startPosition(), entry.position()));
        return Stream.concat(sealed, Stream.of(new HistorySegment(getBaseCheckpoint(lastPosition), lastPosition)))
                .toList();
    }

    /** Returns the confirmed checksum, an empty string while unconfirmed, or null for an unknown checkpoint. */
    public @Nullable String findChecksum(long position) {
        Entry entry = entries.get(position);
        return entry == null ? null : entry.checksum();
    }

    void confirmChecksum(long position, String checksum) {
        Entry entry = Objects.requireNonNull(entries.get(position));
        putEntry(new Entry(entry.startPosition(), position, entry.maxEpochDay(), checksum));
    }

    CheckpointCatalog copy() {
        CheckpointCatalog copy = new CheckpointCatalog();
        copy.entries = entries;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeList(entries.values(), Entry::encode);
    }

    static CheckpointCatalog decode(ByteReader reader) {
        CheckpointCatalog catalog = new CheckpointCatalog();
        reader.readList(Entry::decode).forEach(catalog::putEntry);
        return catalog;
    }

    private void putEntry(Entry entry) {
        entries = entries.put(entry.position(), entry);
    }

    private static boolean isSegmentRetained(Entry entry, CutCatalog cuts, ClosedDates closedDates) {
        return entry.maxEpochDay() >= closedDates.firstOpenEpochDay()
                || entry.position() > closedDates.archivedPosition()
                || cuts.hasCutBetween(entry.startPosition() + 1, entry.position());
    }
}
