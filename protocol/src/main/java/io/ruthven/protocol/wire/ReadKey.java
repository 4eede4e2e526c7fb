package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Selection;

/**
 * Identifies a paged read.
 *
 * @param hasRows whether it selects rows, which a gateway may not fetch
 */
public record ReadKey(long readId, long position, boolean hasRows) {
    public ReadKey(long readId, long position, Selection selection) {
        this(readId, position, selection instanceof Selection.Rows);
    }

    void encode(ByteWriter writer) {
        writer.writeLong(readId).writeVarLong(position).writeBoolean(hasRows);
    }

    static ReadKey decode(ByteReader reader) {
        return new ReadKey(reader.readLong(), reader.readVarLong(), reader.readBoolean());
    }
}
