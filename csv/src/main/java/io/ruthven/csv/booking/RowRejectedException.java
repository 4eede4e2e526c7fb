package io.ruthven.csv.booking;

import io.ruthven.csv.CsvException;
import io.ruthven.protocol.command.Reason;

/**
 * A well-formed row that the cluster would reject if a command could carry it, such as one with an unknown symbol.
 * Unlike a {@link CsvException}, it does not affect the other rows of the file.
 */
public final class RowRejectedException extends RuntimeException {
    private final Reason reason;

    public RowRejectedException(Reason reason, RuntimeException description) {
        super(description.getMessage(), null, false, false);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
