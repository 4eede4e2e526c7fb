package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.catalog.ActionCatalog;
import java.math.BigDecimal;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Converts a change by the splits after its units. Each split adds its difference under its ex-date or, from version 3 on,
 * under the later date of the change's booking. So every trade date's positions are in its own units.
 */
public record SplitConversion(
        ActionCatalog actions, IntFunction<InstrumentUnits> unitsById, boolean isAtLeastVersion3) {
    /** Passes each difference to {@code consumer}, or throws {@link RejectionException}. */
    public void convertChange(DatedChange dated, BiConsumer<BookedAction<Split>, DatedChange> consumer) {
        RowChange change = dated.change();
        BigDecimal quantity = change.quantity();
        for (BookedAction<Split> split : actions.getSplitsAfter(change.instrumentId(), dated.unitsEpochDay())) {
            BigDecimal converted = split.action()
                    .convertQuantity(
                            quantity, unitsById.apply(change.instrumentId()).quantityScale());
            if (converted == null) {
                throw new RejectionException(Reason.INEXACT_SPLIT, split.position());
            }
            if (quantity.signum() != 0) {
                RowChange difference = new RowChange(
                        change.accountId(), change.instrumentId(), converted.subtract(quantity), BigDecimal.ZERO);
                consumer.accept(
                        split,
                        isAtLeastVersion3 && dated.getEpochDay() > split.getEpochDay()
                                ? new DatedChange(dated.booking(), dated.unitsEpochDay(), split.position(), difference)
                                : new DatedChange(split.action(), split.getEpochDay(), 0, difference));
            }
            quantity = converted;
        }
    }
}
