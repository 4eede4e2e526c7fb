package io.ruthven.cli.load;

import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.protocol.command.Command;

/** What consecutive input rows, starting at {@code lineNumber}, amount to. All of the rows get one result. */
sealed interface InputCommand {
    long lineNumber();

    int rowCount();

    record Valid(long lineNumber, int rowCount, Command command) implements InputCommand {}

    /** Rows with an unknown name. The result of {@code placeholder} shows whether their identity is already booked. */
    record Unresolved(long lineNumber, int rowCount, Command placeholder, RowRejectedException cause)
            implements InputCommand {}

    record Rejected(long lineNumber, int rowCount, RowRejectedException cause) implements InputCommand {}
}
