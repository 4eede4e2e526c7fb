package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * The layout of a history record's value. A fill's value starts with its account ID, whose first byte is never 0, so
 * fills need no tag. Every other value starts with 0 and a second tag byte.
 */
public enum RecordKind {
    /**
     * An applied fill: the rest of its body after the identity, the instrument's multiplier and a {@link FillStamp}.
     * The key is the identity, so key and value together start with the body of the command.
     */
    FILL,
    /** Any other {@link HistoryEntry}. */
    COMMAND,
    /** State of an amendment chain, which only the state machine reads. */
    CHAIN;

    /** Writes the bytes with which a value of this kind starts. */
    public ByteWriter writeTag(ByteWriter value) {
        return this == FILL ? value : value.writeByte(0).writeBoolean(this == CHAIN);
    }

    /** Advances {@code value} over its tag. */
    public static RecordKind readTag(ByteReader value) {
        if (value.hasRemaining() && value.getArray()[value.getOffset()] != 0) {
            return FILL;
        }
        value.skip(1);
        return value.readBoolean() ? CHAIN : COMMAND;
    }
}
