package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/**
 * The layout of a history record's value. A fill's value starts with its account ID, whose first byte is never 0, so
 * fills need no tag. Every other value starts with 0 and a second tag byte.
 */
public enum RecordKind {
    /**
     * An applied fill: the rest of its body after the identity, a {@link FillTrailer} and a {@link FillStamp}.
     * The key is the identity, so key and value together start with the body of the command.
     */
    FILL,
    /** Any other {@link HistoryEntry}. */
    COMMAND,
    /** State of an amendment chain, which only the state machine reads. */
    CHAIN,
    /** A part of the root of a sharded cut, at the position of the report that confirmed it. It has no key. */
    CUT_ROOT,
    /** The check of each bucket's change digest, which precedes the record of a marker on a sharded cluster. It has no key. */
    CHANGE_CHECKS,
    /** A piece of a staged plan, which no cursor of the history returns. It has no key. */
    STAGED_PART,
    /** The commit of a staged plan, which a cursor replaces with the continuations of its booking. It has no key. */
    STAGED_BOOKING;

    private static final int STAGED_PART_TAG = 5;
    private static final int STAGED_BOOKING_TAG = 6;

    /** Returns whether a value is a {@link #STAGED_PART} or a {@link #STAGED_BOOKING}. Accepts any bytes. */
    public static boolean hasStagedTag(byte[] buffer, int offset, int length) {
        return length > 1
                && buffer[offset] == 0
                && (buffer[offset + 1] == STAGED_PART_TAG || buffer[offset + 1] == STAGED_BOOKING_TAG);
    }

    /** Writes the bytes with which a value of this kind starts. */
    public ByteWriter writeTag(ByteWriter value) {
        return switch (this) {
            case FILL -> value;
            case COMMAND -> value.writeByte(0).writeByte(0);
            case CHAIN -> value.writeByte(0).writeByte(1);
            case CUT_ROOT -> value.writeByte(0).writeByte(3);
            case CHANGE_CHECKS -> value.writeByte(0).writeByte(4);
            case STAGED_PART -> value.writeByte(0).writeByte(STAGED_PART_TAG);
            case STAGED_BOOKING -> value.writeByte(0).writeByte(STAGED_BOOKING_TAG);
        };
    }

    /** Advances {@code value} over its tag. */
    public static RecordKind readTag(ByteReader value) {
        if (value.hasRemaining() && value.getArray()[value.getOffset()] != 0) {
            return FILL;
        }
        value.skip(1);
        int tag = value.readUnsignedByte();
        return switch (tag) {
            case 0 -> COMMAND;
            case 1 -> CHAIN;
            case 3 -> CUT_ROOT;
            case 4 -> CHANGE_CHECKS;
            case STAGED_PART_TAG -> STAGED_PART;
            case STAGED_BOOKING_TAG -> STAGED_BOOKING;
            default -> throw new MalformedDataException("unknown history record tag " + tag);
        };
    }
}
