package io.ruthven.cli.load;

import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.protocol.command.Command;

/** What consecutive input rows, starting at {@code lineNumber}, amount to. All of the rows get one result. */
sealed interface InputCommand {
    long lineNumber();

    int rowCount();

    record Valid(long lineNumber, int rowCount, Command command) implements InputCommand {}

    record Rejected(long lineNumber, int rowCount, RowRejectedException cause) implements InputCommand {}
}
