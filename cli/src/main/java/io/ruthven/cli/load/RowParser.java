package io.ruthven.cli.load;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import java.util.List;
import java.util.Optional;

/** Builds the command of a CSV input's current row. */
@FunctionalInterface
interface RowParser {
    Command parseRow();

    /** Returns a parser of which {@code maxSegmentCount} instances may share an input. */
    static RowParser ofIndependentRows(int maxSegmentCount, RowParser parser) {
        return new RowParser() {
            @Override
            public Command parseRow() {
                return parser.parseRow();
            }

            @Override
            public int getMaxSegmentCount() {
                return maxSegmentCount;
            }
        };
    }

    /** Returns the command that stands for the current row if it has an unknown name, so that the log decides it. */
    default Optional<Command> createPlaceholder() {
        return Optional.empty();
    }

    /** Returns the current row's group ID, or an empty string if the row stands alone. */
    default String getGroupId() {
        return "";
    }

    /** Combines the commands of consecutive rows with one group ID. */
    default Command createGroup(List<Command> members) {
        return new Group(members.stream().map(Booking.class::cast).toList());
    }

    /** Returns how many parsers may share the input; 1 if a row's meaning or validity depends on earlier rows. */
    default int getMaxSegmentCount() {
        return 1;
    }
}
