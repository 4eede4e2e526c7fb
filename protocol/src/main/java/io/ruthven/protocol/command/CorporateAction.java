package io.ruthven.protocol.command;

/** A booking that changes every open row of its instrument. */
public sealed interface CorporateAction extends BackOfficeBooking permits Expiry, Split {}
