package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Identifies the sealed file of one slice at a slice checkpoint. {@code size} is in bytes. */
public record SliceFile(int slice, long size, long checksum, SliceSummary summary) {
    public void encode(ByteWriter writer) {
        summary.encode(writer.writeByte(slice).writeVarLong(size).writeLong(checksum));
    }

    public static SliceFile decode(ByteReader reader) {
        return new SliceFile(
                reader.readUnsignedByte(), reader.readVarLong(), reader.readLong(), SliceSummary.decode(reader));
    }
}
