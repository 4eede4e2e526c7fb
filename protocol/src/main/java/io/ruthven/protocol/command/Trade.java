package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/** A booking reported by a venue. */
public sealed interface Trade extends Booking permits Fill, Amendment {
    /** Writes the type byte and the body, without a length prefix. */
    default void encodeMember(ByteWriter writer) {
        encodeBody(writer.writeByte(getType().getCode()));
    }

    static Trade decodeMember(ByteReader reader) {
        CommandType type = CommandType.fromCode(reader.readUnsignedByte());
        return switch (type) {
            case FILL, CANCEL, CORRECTION -> (Trade) type.decodeBody(reader);
            default -> throw new MalformedDataException("expected a fill, cancel or correction, found " + type);
        };
    }
}
