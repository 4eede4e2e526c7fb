package io.ruthven.cli.load;

import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads the commands of a CSV file, combining consecutive rows with one group ID. */
final class CsvCommandReader {
    private final CsvInput input;
    private final RowParser parser;

    CsvCommandReader(CsvInput input, RowParser parser) {
        this.input = input;
        this.parser = parser;
    }

    /** Reads the whole file. Throws {@link CsvException} at the first malformed row. */
    void readCommands(Consumer<InputCommand> consumer) {

        List<InputCommand> members = new ArrayList<>();
        String previousGroupId = "";
        while (input.nextRow()) {
            String groupId = parser.getGroupId();
            if (!members.isEmpty() && !groupId.equals(previousGroupId)) {
                consumer.accept(combineMembers(members));
                members.clear();
            }
            previousGroupId = groupId;
            if (groupId.isEmpty()) {
                consumer.accept(parseRow());
            } else if (members.size() < Group.MAX_MEMBER_COUNT) {
                members.add(parseRow());
            } else {
                throw input.createError(
                        "group_id '" + groupId + "' exceeds the limit of " + Group.MAX_MEMBER_COUNT + " rows");
            }
        }
        if (!members.isEmpty()) {
            consumer.accept(combineMembers(members));
        }
    }

    private InputCommand parseRow() {
        long lineNumber = input.getLineNumber();
        try {
            return new InputCommand.Valid(lineNumber, 1, parser.parseRow());
        } catch (RowRejectedException e) {
            return parser.createPlaceholder()
                    .<InputCommand>map(placeholder -> new InputCommand.Unresolved(lineNumber, 1, placeholder, e))
                    .orElseGet(() -> new InputCommand.Rejected(lineNumber, 1, e));
        } catch (InvalidCommandException e) {
            CsvException error = input.createError(String.valueOf(e.getMessage()));
            if (e.getReason() == Reason.MALFORMED) {
                throw error;
            }
            return new InputCommand.Rejected(lineNumber, 1, new RowRejectedException(e.getReason(), error));
        }
    }

    private InputCommand combineMembers(List<InputCommand> members) {
        long lineNumber = members.get(0).lineNumber();
        List<Command> commands = new ArrayList<>();
        RowRejectedException nameError = null;
        for (InputCommand member : members) {
            if (member instanceof InputCommand.Rejected rejected) {
                return new InputCommand.Rejected(lineNumber, members.size(), rejected.cause());
            }
            if (member instanceof InputCommand.Unresolved unresolved) {
                nameError = Objects.requireNonNullElse(nameError, unresolved.cause());
                commands.add(unresolved.placeholder());
            } else {
                commands.add(((InputCommand.Valid) member).command());
            }
        }
        Command group = parser.createGroup(commands);
        return nameError == null
                ? new InputCommand.Valid(lineNumber, members.size(), group)
                : new InputCommand.Unresolved(lineNumber, members.size(), group, nameError);
    }
}
