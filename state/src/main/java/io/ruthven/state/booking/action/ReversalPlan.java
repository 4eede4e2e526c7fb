package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.catalog.Catalogs;

/** The rule of a reversal at {@code position} of the split or expiry {@code reversed}, from version 3 on. */
public record ReversalPlan(Reversal reversal, BookedAction<?> reversed, long position, Catalogs catalogs) {
    /** Adds the negation of a recorded change to {@code changes}, whose own units are those of the reversed action. */
    public void negateChange(DatedChange dated, ActionChanges changes) {
        RowChange negation = dated.change().negate();
        Instrument instrument = CorporateActionPlan.requireInstrument(catalogs, negation.instrumentId());
        if (dated.getEpochDay() > reversal.id().getEpochDay()) {
            changes.addLaterChange(
                    new DatedChange(dated.booking(), dated.unitsEpochDay(), position, negation), instrument);
        } else if (dated.unitsEpochDay() != reversed.getEpochDay()) {
            changes.addLaterChange(new DatedChange(reversal, dated.unitsEpochDay(), position, negation), instrument);
        } else {
            changes.addChange(negation, instrument);
        }
    }
}
