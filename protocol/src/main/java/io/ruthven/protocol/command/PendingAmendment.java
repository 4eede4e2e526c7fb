package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** An amendment, applied at {@code position}, whose chain does not reach a fill yet. */
public record PendingAmendment(long position, long timestampMicros, Amendment amendment) {
    /** Writes the form for listings, which clients of every protocol version can decode. */
    public void encode(ByteWriter writer) {
        new PendingAmendment(position, timestampMicros, amendment.toVersion1()).encodeWithChecks(writer);
    }

    public void encodeWithChecks(ByteWriter writer) {
        amendment.encodeMember(writer.writeVarLong(position).writeLong(timestampMicros));
    }

    public static PendingAmendment decode(ByteReader reader) {
        return new PendingAmendment(
                reader.readVarLong(), reader.readLong(), Booking.decodeMember(reader, Amendment.class));
    }
}
