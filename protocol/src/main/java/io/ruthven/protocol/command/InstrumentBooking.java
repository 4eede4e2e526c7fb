package io.ruthven.protocol.command;

/** A back-office booking that names its instrument. */
public sealed interface InstrumentBooking extends BackOfficeBooking permits RowBooking, Transfer, CorporateAction {
    int instrumentId();
}
