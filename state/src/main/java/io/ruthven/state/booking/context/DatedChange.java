package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.history.RowChange;

/**
 * A row change with the two dates that version 3 gives it. It belongs to the positions of the trade date of {@code
 * booking} and all later ones, and every split after {@code unitsEpochDay} converts it.
 *
 * @param actionPosition see {@link EntryAnnotation}
 */
public record DatedChange(Booking booking, int unitsEpochDay, long actionPosition, RowChange change) {
    public int getEpochDay() {
        return booking.id().getEpochDay();
    }
}
