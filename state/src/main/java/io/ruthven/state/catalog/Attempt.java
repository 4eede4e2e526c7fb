package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Where the log holds an amendment, whether applied or rejected.
 *
 * @param memberIndex its index in a group, or 0 if it was logged before state machine version 3
 */
public record Attempt(long position, int memberIndex) {
    public void encode(ByteWriter writer) {
        writer.writeVarLong(position).writeVarLong(memberIndex);
    }

    public static Attempt decode(ByteReader reader) {
        return new Attempt(reader.readVarLong(), reader.readVarInt(Integer.MAX_VALUE));
    }
}
