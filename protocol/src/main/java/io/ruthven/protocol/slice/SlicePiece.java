package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Describes one slice of a cut, in a shard server's report and in the cut's root. */
public record SlicePiece(int slice, PieceHash hash, SliceSummary summary) {
    public void encode(ByteWriter writer) {
        hash.encode(writer.writeByte(slice));
        summary.encode(writer);
    }

    public static SlicePiece decode(ByteReader reader) {
        return new SlicePiece(reader.readUnsignedByte(), PieceHash.decode(reader), SliceSummary.decode(reader));
    }
}
