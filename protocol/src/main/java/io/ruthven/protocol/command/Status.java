package io.ruthven.protocol.command;

import io.ruthven.protocol.MalformedDataException;
import java.util.Locale;

/** The outcome of a command. The declaration order is the wire code. */
public enum Status {
    /** Took effect at the result's position. */
    APPLIED,
    /** Had already taken effect, at the result's position. */
    DUPLICATE,
    /** The identity was applied with other contents, at the result's position. Nothing changed. */
    CONFLICT,
    /** Did not take effect and reserved no identity. */
    REJECTED,
    /** May or may not have taken effect. */
    UNKNOWN;

    private static final Status[] VALUES = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Status fromCode(int code) {
        if (code < 0 || code >= VALUES.length) {
            throw new MalformedDataException("unknown status " + code);
        }
        return VALUES[code];
    }

    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }

    /** Returns the name used in JSON and CSV output. */
    public String getLabel() {
        return label;
    }
}
