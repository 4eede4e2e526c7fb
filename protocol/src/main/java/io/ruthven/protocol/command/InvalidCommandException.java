package io.ruthven.protocol.command;

/** A field has a value that no command can carry. Nothing was sent, so the caller may report a rejection. */
public final class InvalidCommandException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final Reason reason;

    InvalidCommandException(String message) {
        this(Reason.MALFORMED, message);
    }

    InvalidCommandException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
