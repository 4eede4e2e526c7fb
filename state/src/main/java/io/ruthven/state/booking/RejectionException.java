package io.ruthven.state.booking;

import io.ruthven.protocol.command.Reason;

/** Abandons a {@link Transaction} before it has changed anything. It has no stack trace. */
final class RejectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Reason reason;

    RejectionException(Reason reason) {
        super(reason.getDescription(), null, false, false);
        this.reason = reason;
    }

    static void rejectIf(boolean condition, Reason reason) {
        if (condition) {
            throw new RejectionException(reason);
        }
    }

    Reason getReason() {
        return reason;
    }
}
