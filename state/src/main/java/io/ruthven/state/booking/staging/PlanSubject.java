package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.CorporateAction;

/**
 * A corporate action, or the reversal of one.
 *
 * @param action the booking itself, or the action that it reverses
 * @param reversedPosition the position of the reversed action, or 0
 */
public record PlanSubject(BackOfficeBooking booking, CorporateAction action, long reversedPosition) {}
