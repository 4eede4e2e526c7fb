package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.RowChange;
import java.util.List;

/** Abandons a command before it has changed anything. It has no stack trace. */
public final class RejectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Result result;
    private final transient List<RowChange> namedRows;

    /**
     * Creates a rejection.
     *
     * @param position that of the history entry which explains the rejection, or 0
     * @param namedRows changes of zero, which name in the rejected command's entry the rows that caused it
     */
    public RejectionException(Reason reason, long position, List<RowChange> namedRows) {
        super(reason.getDescription(), null, false, false);
        this.result = new Result(Status.REJECTED, position, reason);
        this.namedRows = namedRows;
    }

    public RejectionException(Reason reason, long position) {
        this(reason, position, List.of());
    }

    public static void rejectIf(boolean condition, Reason reason) {
        if (condition) {
            throw new RejectionException(reason, 0);
        }
    }

    /** Rejects with the position of the first of {@code conflictingActions}, if there is one. */
    public static void rejectIfAny(List<? extends BookedAction<?>> conflictingActions, Reason reason) {
        if (!conflictingActions.isEmpty()) {
            throw new RejectionException(reason, conflictingActions.get(0).position());
        }
    }

    public Result getResult() {
        return result;
    }

    public List<RowChange> getNamedRows() {
        return namedRows;
    }
}
