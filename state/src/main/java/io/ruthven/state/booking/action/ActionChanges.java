package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.Delta;

/** Receives the changes of a corporate action or its reversal. Each method may throw {@link RejectionException}. */
public interface ActionChanges {
    /** Adds a change of the booking's own date and units, and returns it in the units of {@code instrument}. */
    Delta addChange(RowChange change, Instrument instrument);

    /** Adds a change with a later trade date or other units than those of {@link #addChange}. */
    void addLaterChange(DatedChange dated, Instrument instrument);

    /** Requires converting an added delivery by the splits after its units, and checking its row's opening position. */
    void addDelivery(DatedChange dated);
}
