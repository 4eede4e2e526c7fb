package io.ruthven.state.booking.action;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.RowTotal;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rule of a corporate action for each row of its instrument. Any thread may use it. Throws {@link RejectionException}. */
public final class CorporateActionPlan {
    /** A row of the action's instrument. */
    public record Row(int accountId, long quantity, Int128 cash, int firstTradeDate, int lastTradeDate) {}

    private final CorporateAction action;
    private final long position;
    private final Catalogs catalogs;
    private final ActionCatalog actions;
    private final Instrument instrument;

    /** Receives the deliveries of an expiry, or the cash of a retirement. Otherwise it is {@link #instrument}. */
    private final Instrument receivingInstrument;

    private final int unitsEpochDay;

    /** Makes the checks that depend on no row. {@code catalogs} shows the state directly before {@code position}. */
    public CorporateActionPlan(CorporateAction action, long position, Catalogs catalogs) {
        this.action = action;
        this.position = position;
        this.catalogs = catalogs;
        actions = catalogs.getReference().getActions();
        instrument = requireInstrument(catalogs, action.instrumentId());
        if (action instanceof Expiry expiry) {
            receivingInstrument = checkExpiry(expiry);
        } else if (action instanceof Retirement retirement) {
            receivingInstrument = checkRetirement(retirement);
        } else {
            RejectionException.rejectIfAny(actions.getExpiries(instrument.id()), Reason.ALREADY_EXPIRED);
            rejectIfSplitAfter(instrument, action.id().getEpochDay() - 1);
            receivingInstrument = instrument;
        }
        unitsEpochDay = action instanceof Expiry expiry && isOrderIndependent()
                ? actions.getTermsEpochDay(expiry)
                : action.id().getEpochDay();
    }

    public static Instrument requireInstrument(Catalogs catalogs, int instrumentId) {
        Instrument found = catalogs.getReference().findInstrument(instrumentId);
        if (found == null) {
            throw new RejectionException(Reason.UNKNOWN_INSTRUMENT, 0);
        }
        return found;
    }

    /** Returns a rejection of {@code action} whose record names the rows of {@code accountIds}. */
    static RejectionException createRejection(
            CorporateAction action, Reason reason, long position, List<Integer> accountIds) {
        return new RejectionException(
                reason,
                position,
                accountIds.stream()
                        .map(id -> new RowChange(id, action.instrumentId(), BigDecimal.ZERO, BigDecimal.ZERO))
                        .toList());
    }

    /** Returns the date in whose units the changes of {@link ActionChanges#addChange} are. */
    public int getUnitsEpochDay() {
        return unitsEpochDay;
    }

    /** Returns the reason for rows of a split or an expiry that {@link #planRow} rejects, other than for an overflow. */
    public Reason getInexactReason() {
        return action instanceof Split ? Reason.INEXACT_SPLIT : Reason.EXCESS_DECIMALS;
    }

    /** Returns whether the action is not retirable if no row changes. */
    public boolean requiresChange() {
        return action instanceof Retirement retirement && !retirement.removesInstrument();
    }

    /** Returns the cash instrument that a retirement must define if it moves cash, or null. */
    public @Nullable Instrument findGeneratedInstrument() {
        return catalogs.getReference().hasInstrument(receivingInstrument.id()) ? null : receivingInstrument;
    }

    public void planRow(Row row, LaterQuantities later, ActionChanges changes) {
        if (action instanceof Retirement retirement) {
            if (row.quantity() == 0 && catalogs.getClosedDates().isClosed(row.lastTradeDate())) {
                moveCash(row, changes);
            } else {
                rejectIf(retirement.removesInstrument(), Reason.NOT_RETIRABLE);
            }
        } else if (isAffected(row)) {
            changeQuantity(row, action, getQuantity(row).subtract(later.getTotal(row.accountId())), changes);
            later.getParts(row.accountId())
                    .forEach(part -> changeQuantity(row, part.booking(), part.quantity(), changes));
        }
    }

    /** Returns the instrument that receives the deliveries, or else the expired one. */
    private Instrument checkExpiry(Expiry expiry) {
        rejectIf(expiry.settlementPrice().scale() > instrument.priceScale(), Reason.EXCESS_DECIMALS);
        RejectionException.rejectIfAny(
                actions.getExpiries(instrument.id()).stream()
                        .filter(earlier -> !earlier.action().hasSameTerms(expiry))
                        .toList(),
                Reason.ALREADY_EXPIRED);
        rejectIfSplitAfter(instrument, expiry.id().getEpochDay());
        Expiry.Delivery delivery = expiry.delivery();
        if (delivery == null) {
            return instrument;
        }
        Instrument delivered = requireInstrument(catalogs, delivery.instrumentId());
        rejectIf(delivery.price().scale() > delivered.priceScale(), Reason.EXCESS_DECIMALS);
        rejectIfSplitAfter(delivered, expiry.id().getEpochDay());
        return delivered;
    }

    /** Returns the instrument that receives the cash. */
    private Instrument checkRetirement(Retirement retirement) {
        ClosedDates closedDates = catalogs.getClosedDates();
        Instrument cashInstrument = findCashInstrument(catalogs, instrument);
        rejectIf(cashInstrument.id() == instrument.id(), Reason.NOT_RETIRABLE);
        if (retirement.removesInstrument()) {
            List<BookedAction<Expiry>> expiries = actions.getExpiries(instrument.id());
            rejectIf(
                    expiries.isEmpty()
                            || !expiries.stream().allMatch(expiry -> closedDates.isClosed(expiry.getEpochDay()))
                            || catalogs.getPending().namesInstrument(instrument.id()),
                    Reason.NOT_RETIRABLE);
        }
        return cashInstrument;
    }

    /** {@code quantity} is the part of the row that belongs to the trade date of {@code booking}. */
    private void changeQuantity(Row row, Booking booking, BigDecimal quantity, ActionChanges changes) {
        if (quantity.signum() != 0 && action instanceof Split split) {
            convertQuantity(row, booking, quantity, split, changes);
        } else if (quantity.signum() != 0 && action instanceof Expiry expiry) {
            settleQuantity(row, booking, quantity, expiry, changes);
        }
    }

    /** The closed quantity is in the units of the date of {@code booking}, and the delivery in those of {@link #unitsEpochDay}. */
    private void settleQuantity(Row row, Booking booking, BigDecimal quantity, Expiry expiry, ActionChanges changes) {
        RowChange closing = RowChange.ofPurchase(
                row.accountId(), instrument.id(), quantity.negate(), expiry.settlementPrice(), instrument.multiplier());
        addRowChange(row, new DatedChange(booking, booking.id().getEpochDay(), position, closing), changes);
        Expiry.Delivery delivery = expiry.delivery();
        if (delivery != null) {
            DatedChange purchase = new DatedChange(
                    booking,
                    unitsEpochDay,
                    position,
                    RowChange.ofPurchase(
                            row.accountId(),
                            receivingInstrument.id(),
                            quantity.multiply(delivery.quantity()),
                            delivery.price(),
                            receivingInstrument.multiplier()));
            if (isLater(booking)) {
                changes.addLaterChange(purchase, receivingInstrument);
            } else {
                changes.addChange(purchase.change(), receivingInstrument);
            }
            if (isLater(booking)
                    || !actions.getSplitsAfter(receivingInstrument.id(), unitsEpochDay)
                            .isEmpty()) {
                changes.addDelivery(purchase);
            }
        }
    }

    private void convertQuantity(Row row, Booking booking, BigDecimal quantity, Split split, ActionChanges changes) {
        BigDecimal converted = split.convertQuantity(quantity, instrument.quantityScale());
        if (converted == null) {
            throw new RejectionException(Reason.EXCESS_DECIMALS, 0);
        }
        RowChange difference =
                new RowChange(row.accountId(), instrument.id(), converted.subtract(quantity), BigDecimal.ZERO);
        addRowChange(row, new DatedChange(booking, split.id().getEpochDay() - 1, position, difference), changes);
    }

    private void moveCash(Row row, ActionChanges changes) {
        BigDecimal cash = row.cash().toBigDecimal(instrument.getCashScale());
        changes.addChange(
                new RowChange(row.accountId(), instrument.id(), BigDecimal.ZERO, cash.negate(), true), instrument);
        if (cash.signum() != 0) {
            changes.addChange(
                    new RowChange(row.accountId(), receivingInstrument.id(), BigDecimal.ZERO, cash),
                    receivingInstrument);
        }
    }

    /** Returns the cash instrument with the highest ID that either is free or already has that definition. */
    public static Instrument findCashInstrument(Catalogs catalogs, Instrument instrument) {
        int cashScale = instrument.getCashScale();
        int priceScale = Math.min(cashScale, Decimals.MAX_SCALE);
        String symbol = Instrument.CASH_SYMBOL_PREFIX + instrument.currency() + "." + cashScale;
        for (int id = Integer.MAX_VALUE; ; id--) {
            Instrument candidate = new Instrument(
                    id, symbol, instrument.currency(), BigDecimal.ONE, priceScale, cashScale - priceScale);
            Instrument existing = catalogs.getReference().findInstrument(id);
            if (existing == null ? !catalogs.getReference().isRetired(id) : existing.equals(candidate)) {
                return candidate;
            }
        }
    }

    /** The units of {@code dated} apply only if its booking has a later date than the action. */
    private void addRowChange(Row row, DatedChange dated, ActionChanges changes) {
        if (isLater(dated.booking())) {
            changes.addLaterChange(dated, instrument);
            return;
        }
        new RowTotal(row.quantity(), row.cash())
                .addDelta(changes.addChange(dated.change(), instrument))
                .rejectIfOutOfRange();
    }

    private void rejectIfSplitAfter(Instrument changed, int epochDay) {
        RejectionException.rejectIfAny(actions.getSplitsAfter(changed.id(), epochDay), Reason.LATER_SPLIT_BOOKED);
    }

    private BigDecimal getQuantity(Row row) {
        return BigDecimal.valueOf(row.quantity(), instrument.quantityScale());
    }

    /** Before version 3, an action skips a row whose opening position has a later date. */
    private boolean isAffected(Row row) {
        return isOrderIndependent()
                || !RowDates.opensAfter(row.firstTradeDate(), action.id().getEpochDay());
    }

    private boolean isLater(Booking booking) {
        return booking.id().getEpochDay() > action.id().getEpochDay();
    }

    private boolean isOrderIndependent() {
        return catalogs.getLog().hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS);
    }
}
