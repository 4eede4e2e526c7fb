package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;

/** Writes the length prefix of a command after its body, without a temporary buffer. */
final class CommandFraming {
    private CommandFraming() {}

    /** Reserves a one-byte prefix and returns its offset. */
    static int beginCommand(ByteWriter writer, CommandType type) {
        int start = writer.getLength();
        writer.writeShort(type.getCode() << Byte.SIZE);
        return start;
    }

    static void endCommand(ByteWriter writer, int start) {
        int length = writer.getLength() - start - 1;
        if (length <= Byte.MAX_VALUE) {
            writer.getArray()[start] = (byte) length;
            return;
        }
        int prefixLength = (Integer.SIZE - Integer.numberOfLeadingZeros(length) + 6) / 7;
        writer.reserve(prefixLength);
        System.arraycopy(writer.getArray(), start + 1, writer.getArray(), start + prefixLength, length);
        // writeVarLong stores a whole word, so the start of the body is written again.
        long firstWord = Bytes.getLong(writer.getArray(), start + prefixLength);
        writer.setLength(start);
        writer.writeVarLong(length).writeLong(firstWord);
        writer.setLength(start + prefixLength + length);
    }
}
