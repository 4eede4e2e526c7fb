package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The consensus state in a checkpoint. It depends on the log alone, so it is identical on all replicas.
 *
 * @param index the last entry that the checkpoint includes
 * @param term the term of that entry
 * @param joins the latest JOIN of each voter at or below {@code index}, ordered by node ID
 */
public record CheckpointMetadata(long index, long term, List<Incarnation> joins) {
    /** Describes the empty state before the first entry. */
    public static final CheckpointMetadata INITIAL = new CheckpointMetadata(0, 0, List.of());

    /** Returns the metadata of a checkpoint that also includes the next {@code entry}. */
    public CheckpointMetadata advanceTo(LogEntry entry) {
        if (entry.type() != EntryType.JOIN) {
            return new CheckpointMetadata(entry.index(), entry.term(), joins);
        }
        Incarnation join = Incarnation.decode(new ByteReader(entry.payload()));
        return new CheckpointMetadata(
                entry.index(),
                entry.term(),
                Stream.concat(joins.stream().filter(other -> other.nodeId() != join.nodeId()), Stream.of(join))
                        .sorted(Comparator.comparingInt(Incarnation::nodeId))
                        .toList());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(index).writeLong(term).writeList(joins, Incarnation::encode);
    }

    public static CheckpointMetadata decode(ByteReader reader) {
        return new CheckpointMetadata(reader.readLong(), reader.readLong(), reader.readList(Incarnation::decode));
    }
}
