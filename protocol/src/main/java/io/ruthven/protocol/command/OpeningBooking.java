package io.ruthven.protocol.command;

/** A booking that adds the balances that its rows had before its trade date. */
public sealed interface OpeningBooking extends BackOfficeBooking permits OpeningPosition, OpeningBatch {}
