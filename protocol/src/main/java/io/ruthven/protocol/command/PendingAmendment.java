package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** An amendment, applied at {@code position}, whose chain does not reach a fill yet. */
public record PendingAmendment(long position, long timestampMicros, Amendment amendment) {
    public void encode(ByteWriter writer) {
        amendment.encodeMember(writer.writeVarLong(position).writeLong(timestampMicros));
    }

    public static PendingAmendment decode(ByteReader reader) {
        return new PendingAmendment(
                reader.readVarLong(), reader.readLong(), Booking.decodeMember(reader, Amendment.class));
    }
}
