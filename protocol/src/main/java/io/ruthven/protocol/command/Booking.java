package io.ruthven.protocol.command;

/** A command that changes positions and is applied at most once per identity. */
public sealed interface Booking extends Command permits Trade, BackOfficeBooking {
    FillId id();

    /** Returns whether {@code other} is a retry of this booking. Execution times are not compared. */
    default boolean hasSameContents(Booking other) {
        return equals(other);
    }
}
