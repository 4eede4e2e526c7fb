package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * The durability of one server's copy of a slice.
 *
 * @param assignmentPosition the position at which the held positions of the slice were last cleared
 * @param heldPosition 0 or the position of a slice checkpoint
 */
public record CopyState(int slice, long assignmentPosition, long heldPosition) {
    public void encode(ByteWriter writer) {
        writer.writeByte(slice).writeVarLong(assignmentPosition).writeVarLong(heldPosition);
    }

    public static CopyState decode(ByteReader reader) {
        return new CopyState(reader.readUnsignedByte(), reader.readVarLong(), reader.readVarLong());
    }
}
