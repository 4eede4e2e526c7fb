package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The consensus state in a checkpoint. It depends on the log alone, so it is identical on all replicas.
 *
 * @param index the last entry that the checkpoint includes
 * @param term the term of that entry
 * @param joins the latest JOIN of each voter at or below {@code index}, ordered by node ID
 * @param membership that of the last VOTERS entry at or below {@code index}, if there is one
 */
public record CheckpointMetadata(
        long index,
        long term,
        List<Incarnation> joins,
        @Nullable Membership membership) {
    /** Describes the empty state before the first entry. */
    public static final CheckpointMetadata INITIAL = new CheckpointMetadata(0, 0, List.of());

    /** Describes a log without a VOTERS entry. */
    public CheckpointMetadata(long index, long term, List<Incarnation> joins) {
        this(index, term, joins, null);
    }

    /** Returns the metadata of a checkpoint that also includes the next {@code entry}. */
    public CheckpointMetadata advanceTo(LogEntry entry) {
        Incarnation join = Incarnation.findJoin(entry);
        return new CheckpointMetadata(
                entry.index(),
                entry.term(),
                join == null
                        ? joins
                        : Stream.concat(
                                        joins.stream().filter(other -> other.nodeId() != join.nodeId()),
                                        Stream.of(join))
                                .sorted(Comparator.comparingInt(Incarnation::nodeId))
                                .toList(),
                entry.type() == EntryType.VOTERS ? Membership.decodeEntry(entry) : membership);
    }

    /** A complemented term announces the membership, so a checkpoint without one has the bytes of earlier releases. */
    public void encode(ByteWriter writer) {
        writer.writeLong(index).writeLong(membership == null ? term : ~term).writeList(joins, Incarnation::encode);
        if (membership != null) {
            membership.encode(writer);
        }
    }

    public static CheckpointMetadata decode(ByteReader reader) {
        long index = reader.readLong();
        long termField = reader.readLong();
        List<Incarnation> joins = reader.readList(Incarnation::decode);
        return termField >= 0
                ? new CheckpointMetadata(index, termField, joins)
                : new CheckpointMetadata(index, ~termField, joins, Membership.decode(reader));
    }
}
