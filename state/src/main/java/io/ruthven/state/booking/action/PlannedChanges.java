package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.Result;
import io.ruthven.state.booking.context.BookingContext;

/** The complete changes of a corporate action or its reversal. */
public interface PlannedChanges {
    /** Applies and records the changes, or throws {@link RejectionException} before it has changed anything. */
    void commit(BookingContext context, Result result, String principal);
}
