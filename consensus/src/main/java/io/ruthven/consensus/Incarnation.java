package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/** One process lifetime of a voter. {@code id} is drawn at random at each start. */
public record Incarnation(int nodeId, UUID id) {
    void encode(ByteWriter writer) {
        writer.writeVarLong(nodeId).writeUuid(id);
    }

    static Incarnation decode(ByteReader reader) {
        return new Incarnation(reader.readVarInt(Integer.MAX_VALUE), reader.readUuid());
    }
}
