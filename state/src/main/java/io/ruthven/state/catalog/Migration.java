package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.DescribeLocalRows;
import org.jspecify.annotations.Nullable;

/**
 * What the log says of a move of the rows from the voters to shard servers.
 *
 * @param description null until the leader has logged it
 * @param dropPosition that of DropLocalRows, or {@link #NOT_DROPPED}
 */
public record Migration(long startPosition, @Nullable DescribeLocalRows description, long dropPosition) {
    public static final long NOT_DROPPED = Long.MAX_VALUE;

    /** Describes a cluster that has had shard servers from the start. */
    static final Migration NONE = new Migration(0, null, 0);

    public boolean isInProgress() {
        return dropPosition == NOT_DROPPED;
    }

    public Migration withDescription(DescribeLocalRows logged) {
        return new Migration(startPosition, logged, dropPosition);
    }

    Migration withDropPosition(long position) {
        return new Migration(startPosition, description, position);
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(startPosition).writeVarLong(dropPosition).writeBoolean(description != null);
        if (description != null) {
            description.encodeBody(writer);
        }
    }

    static Migration decode(ByteReader reader) {
        long startPosition = reader.readVarLong();
        long dropPosition = reader.readVarLong();
        return new Migration(
                startPosition, reader.readBoolean() ? DescribeLocalRows.decodeBody(reader) : null, dropPosition);
    }
}
