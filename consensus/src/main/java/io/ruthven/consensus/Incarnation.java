package io.ruthven.consensus;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One process lifetime of a voter. {@code id} is drawn at random at each start. */
public record Incarnation(int nodeId, UUID id) {
    /** Returns the incarnation that {@code entry} admits, or null. */
    static @Nullable Incarnation findJoin(LogEntry entry) {
        return switch (entry.type()) {
            case JOIN -> decode(new ByteReader(entry.payload()));
            case VOTERS -> Membership.decodeEntry(entry).findAddition();
            case COMMAND, NO_OP -> null;
        };
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(nodeId).writeUuid(id);
    }

    static Incarnation decode(ByteReader reader) {
        return new Incarnation(reader.readVarInt(Integer.MAX_VALUE), reader.readUuid());
    }
}
