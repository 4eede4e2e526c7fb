package io.ruthven.protocol.command;

/** A booking reported by a venue. */
public sealed interface Trade extends Booking permits Fill, Amendment {}
