package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.catalog.ClosedDates;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The checks that precede validity: first the trade date, then the identity. Shared by admission and apply. */
public final class IdentityCheck {
    private IdentityCheck() {}

    /** Returns the bookings that {@code command} consists of, none for an administrative or malformed one. */
    public static List<? extends Booking> getBookings(@Nullable Command command) {
        if (command instanceof Group group) {
            return group.members();
        }
        return command instanceof Booking booking ? List.of(booking) : List.of();
    }

    /**
     * Returns the result of a command that is not new, or null if its dates are open and its identities unused.
     *
     * @param originals for each of {@code bookings}, the applied booking with the same identity
     */
    public static @Nullable Result findResult(
            List<? extends Booking> bookings, List<Optional<HistoryEntry>> originals, ClosedDates closedDates) {
        for (Booking booking : bookings) {
            if (closedDates.isClosed(booking.id().getEpochDay())) {
                return Result.ofUnknown(Reason.DATE_CLOSED);
            }
        }
        int bookedCount = 0;
        long lastPosition = 0;
        for (int index = 0; index < bookings.size(); index++) {
            HistoryEntry original = originals.get(index).orElse(null);
            if (original != null) {
                if (!bookings.get(index).hasSameContents((Booking) original.command())) {
                    return Result.ofConflict(original.position());
                }
                bookedCount++;
                lastPosition = Math.max(lastPosition, original.position());
            }
        }
        if (bookedCount == 0) {
            return null;
        }
        return bookedCount == bookings.size()
                ? Result.ofDuplicate(lastPosition)
                : new Result(Status.CONFLICT, lastPosition, Reason.GROUP_PARTLY_BOOKED);
    }
}
