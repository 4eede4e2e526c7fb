package io.ruthven.protocol.command;

/** A booking issued by an administrator. Its identity comes from {@link FillId#ofBackOffice}. */
public sealed interface BackOfficeBooking extends Booking permits InstrumentBooking, OpeningBooking, Reversal {

    String reason();
}
