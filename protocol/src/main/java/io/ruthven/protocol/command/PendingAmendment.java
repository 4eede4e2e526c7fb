package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/** An amendment, applied at {@code position}, whose chain does not reach a fill yet. */
public record PendingAmendment(long position, long timestampMicros, Amendment amendment) {
    public void encode(ByteWriter writer) {
        amendment.encodeMember(writer.writeVarLong(position).writeLong(timestampMicros));
    }

    public static PendingAmendment decode(ByteReader reader) {
        long position = reader.readVarLong();
        long timestampMicros = reader.readLong();
        if (Trade.decodeMember(reader) instanceof Amendment amendment) {
            return new PendingAmendment(position, timestampMicros, amendment);
        }
        throw new MalformedDataException("pending amendment at position " + position + " is a fill");
    }
}
