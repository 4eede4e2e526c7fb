package io.ruthven.consensus;

import io.ruthven.protocol.MalformedDataException;

/** The meaning of a log entry's payload. */
public enum EntryType {
    /** Bytes that the host proposed. */
    COMMAND(0),
    /** The empty first entry of a term. */
    NO_OP(1),
    /** The admission of one incarnation of a voter. */
    JOIN(2),
    /** A new {@link Membership}. An addition is also the JOIN of the added incarnation. */
    VOTERS(3);

    private final int code;

    EntryType(int code) {
        this.code = code;
    }

    /** Returns the byte that represents this type on the wire and on disk. */
    public int getCode() {
        return code;
    }

    public static EntryType fromCode(int code) {
        return switch (code) {
            case 0 -> COMMAND;
            case 1 -> NO_OP;
            case 2 -> JOIN;
            case 3 -> VOTERS;
            default -> throw new MalformedDataException("unknown log entry type " + code);
        };
    }
}
