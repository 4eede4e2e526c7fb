package io.ruthven.state.prepare;

/** What an opening position does if it applies. It depends only on the command and its instrument's units. */
public record OpeningEffects(PreparedChange change, EncodedBooking record) {}
