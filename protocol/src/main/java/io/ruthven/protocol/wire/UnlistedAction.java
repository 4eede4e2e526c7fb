package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** An instrument's latest split or expiry under state machine version 1, which kept neither its kind nor its terms. */
public record UnlistedAction(int instrumentId, long position) {
    public void encode(ByteWriter writer) {
        writer.writeVarLong(instrumentId).writeVarLong(position);
    }

    public static UnlistedAction decode(ByteReader reader) {
        return new UnlistedAction(reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong());
    }
}
