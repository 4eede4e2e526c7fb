package io.ruthven.cli.load;

import io.ruthven.csv.CsvException;
import io.ruthven.protocol.command.Reason;

/**
 * A well-formed row that the cluster would reject if a command could carry it, such as one with an unknown symbol.
 * Unlike a {@link CsvException}, it does not affect the other rows of the file.
 */
final class RowRejectedException extends RuntimeException {
    private final Reason reason;

    RowRejectedException(Reason reason, CsvException description) {
        super(description.getMessage(), null, false, false);
        this.reason = reason;
    }

    Reason getReason() {
        return reason;
    }
}
