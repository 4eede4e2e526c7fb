package io.ruthven.state.booking.action;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.booking.context.RowTotal;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Computes the changes of a corporate action from immutable inputs, on any thread. Throws {@link RejectionException}. */
public final class CorporateActionPlan implements CorporateAction.ActionVisitor {
    private record Row(int accountId, long quantity, Int128 cash, int firstTradeDate, int lastTradeDate) {}

    private final CorporateAction action;
    private final long position;
    private final Catalogs catalogs;
    private final ActionCatalog actions;
    private final OpenHistory history;
    private final List<DatedRows> rowsByShard;
    private final Instrument instrument;
    private final BulkChanges changes;
    private final List<RowChange> inexactRows = new ArrayList<>();
    private boolean hasOverflow;

    /** All arguments show the state directly before {@code position}. Each element of {@code rowsByShard} is in key order. */
    CorporateActionPlan(
            CorporateAction action,
            long position,
            Catalogs catalogs,
            OpenHistory history,
            List<DatedRows> rowsByShard) {
        this.action = action;
        this.position = position;
        this.catalogs = catalogs;
        this.actions = catalogs.getReference().getActions();
        this.history = history;
        this.rowsByShard = rowsByShard;
        this.instrument = requireInstrument(catalogs, action.instrumentId());
        this.changes = new BulkChanges(action);
    }

    public static Instrument requireInstrument(Catalogs catalogs, int instrumentId) {
        Instrument found = catalogs.getReference().findInstrument(instrumentId);
        if (found == null) {
            throw new RejectionException(Reason.UNKNOWN_INSTRUMENT, 0);
        }
        return found;
    }

    BulkChanges computeChanges() {
        action.acceptAction(this);
        return changes;
    }

    @Override
    public void visitExpiry(Expiry expiry) {
        rejectIf(expiry.settlementPrice().scale() > instrument.priceScale(), Reason.EXCESS_DECIMALS);
        RejectionException.rejectIfAny(
                actions.getExpiries(instrument.id()).stream()
                        .filter(earlier -> !earlier.action().hasSameTerms(expiry))
                        .toList(),
                Reason.ALREADY_EXPIRED);
        rejectIfSplitAfter(instrument, expiry.id().getEpochDay());
        Expiry.Delivery delivery = expiry.delivery();
        if (delivery != null) {
            Instrument delivered = requireInstrument(catalogs, delivery.instrumentId());
            rejectIf(delivery.price().scale() > delivered.priceScale(), Reason.EXCESS_DECIMALS);
            rejectIfSplitAfter(delivered, expiry.id().getEpochDay());
        }
        int unitsEpochDay = isAtLeastVersion3()
                ? actions.getTermsEpochDay(expiry)
                : expiry.id().getEpochDay();
        changes.setUnitsEpochDay(unitsEpochDay);
        LaterQuantities later =
                isAtLeastVersion3() ? history.findLaterQuantities(expiry, findLastEpochDay()) : new LaterQuantities();
        changeRows(Reason.EXCESS_DECIMALS, row -> {
            if (isAffected(row)) {
                changeQuantities(
                        row,
                        later,
                        (booking, quantity) -> settleQuantity(row, booking, quantity, expiry, unitsEpochDay));
            }
        });
    }

    /** The closed quantity is in the units of the date of {@code booking}, and the delivery in those of {@code unitsEpochDay}. */
    private void settleQuantity(Row row, Booking booking, BigDecimal quantity, Expiry expiry, int unitsEpochDay) {
        addRowChange(
                row,
                booking,
                booking.id().getEpochDay(),
                RowChange.ofPurchase(
                        row.accountId(),
                        instrument.id(),
                        quantity.negate(),
                        expiry.settlementPrice(),
                        instrument.multiplier()));
        Expiry.Delivery delivery = expiry.delivery();
        if (delivery != null) {
            Instrument delivered = requireInstrument(catalogs, delivery.instrumentId());
            DatedChange purchase = new DatedChange(
                    booking,
                    unitsEpochDay,
                    position,
                    RowChange.ofPurchase(
                            row.accountId(),
                            delivered.id(),
                            quantity.multiply(delivery.quantity()),
                            delivery.price(),
                            delivered.multiplier()));
            if (isLater(booking)) {
                changes.addLaterChange(purchase, delivered);
            } else {
                changes.addChange(purchase.change(), delivered);
            }
            if (isLater(booking)
                    || !actions.getSplitsAfter(delivered.id(), unitsEpochDay).isEmpty()) {
                changes.addDelivery(purchase);
            }
        }
    }

    @Override
    public void visitSplit(Split split) {
        int exEpochDay = split.id().getEpochDay();
        RejectionException.rejectIfAny(actions.getExpiries(instrument.id()), Reason.ALREADY_EXPIRED);
        rejectIfSplitAfter(instrument, exEpochDay - 1);
        int lastEpochDay = findLastEpochDay();
        LaterQuantities later;
        if (isAtLeastVersion3()) {
            later = history.findLaterQuantities(split, lastEpochDay);
        } else {
            later = isVersion1() || lastEpochDay < exEpochDay
                    ? new LaterQuantities()
                    : history.sumNewUnits(split, lastEpochDay);
        }
        changeRows(Reason.INEXACT_SPLIT, row -> {
            if (isAffected(row)) {
                changeQuantities(row, later, (booking, quantity) -> convertQuantity(row, booking, quantity, split));
            }
        });
    }

    private void convertQuantity(Row row, Booking booking, BigDecimal quantity, Split split) {
        BigDecimal converted = split.convertQuantity(quantity, instrument.quantityScale());
        if (converted == null) {
            throw new RejectionException(Reason.EXCESS_DECIMALS, 0);
        }
        addRowChange(
                row,
                booking,
                split.id().getEpochDay() - 1,
                new RowChange(row.accountId(), instrument.id(), converted.subtract(quantity), BigDecimal.ZERO));
    }

    /** Passes each non-zero quantity that the action changes to {@code planner}, with a booking of its trade date. */
    private void changeQuantities(Row row, LaterQuantities later, BiConsumer<Booking, BigDecimal> planner) {
        BigDecimal quantity = getQuantity(row).subtract(later.getTotal(row.accountId()));
        if (quantity.signum() != 0) {
            planner.accept(action, quantity);
        }
        for (LaterQuantities.Part part : later.getParts(row.accountId())) {
            if (part.quantity().signum() != 0) {
                planner.accept(part.booking(), part.quantity());
            }
        }
    }

    @Override
    public void visitRetirement(Retirement retirement) {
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
        mergeRows(row -> {
            if (row.quantity() == 0 && closedDates.isClosed(row.lastTradeDate())) {
                moveCash(row, cashInstrument);
            } else {
                rejectIf(retirement.removesInstrument(), Reason.NOT_RETIRABLE);
            }
        });
        rejectIf(changes.isEmpty() && !retirement.removesInstrument(), Reason.NOT_RETIRABLE);
    }

    private void moveCash(Row row, Instrument cashInstrument) {
        BigDecimal cash = row.cash().toBigDecimal(instrument.getCashScale());
        changes.addChange(
                new RowChange(row.accountId(), instrument.id(), BigDecimal.ZERO, cash.negate(), true), instrument);
        if (cash.signum() != 0) {
            changes.addChange(
                    new RowChange(row.accountId(), cashInstrument.id(), BigDecimal.ZERO, cash), cashInstrument);
            if (!catalogs.getReference().hasInstrument(cashInstrument.id())) {
                changes.setGeneratedInstrument(cashInstrument);
            }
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

    /**
     * Runs {@code rowPlanner} for each row. Excess decimals in
     * any row take precedence over an overflow in an earlier one.
     */
    private void changeRows(Reason inexactReason, Consumer<Row> rowPlanner) {
        mergeRows(row -> {
            try {
                rowPlanner.accept(row);
            } catch (RejectionException e) {
                if (e.getResult().reason() == Reason.OVERFLOW) {
                    hasOverflow = true;
                } else if (inexactRows.size() < HistoryEntry.MAX_CHANGE_COUNT) {
                    inexactRows.add(new RowChange(row.accountId(), instrument.id(), BigDecimal.ZERO, BigDecimal.ZERO));
                }
            }
        });
        if (!inexactRows.isEmpty()) {
            rejectIf(isVersion1(), Reason.EXCESS_DECIMALS);
            throw new RejectionException(inexactReason, position, inexactRows);
        }
        rejectIf(hasOverflow, Reason.OVERFLOW);
    }

    /** {@code unitsEpochDay} applies only if {@code booking} has a later date than the action. */
    private void addRowChange(Row row, Booking booking, int unitsEpochDay, RowChange change) {
        if (isLater(booking)) {
            changes.addLaterChange(new DatedChange(booking, unitsEpochDay, position, change), instrument);
            return;
        }
        new RowTotal(row.quantity(), row.cash())
                .addDelta(changes.addChange(change, instrument))
                .rejectIfOutOfRange();
    }

    /** Passes the rows of all shards to {@code consumer} in key order. */
    private void mergeRows(Consumer<Row> consumer) {
        int[] nextRows = new int[rowsByShard.size()];
        for (int remaining =
                        rowsByShard.stream().mapToInt(DatedRows::getRowCount).sum();
                remaining > 0;
                remaining--) {
            int shard = findShardOfLowestKey(nextRows);
            DatedRows datedRows = rowsByShard.get(shard);
            RowBatch rows = datedRows.getRows();
            int row = nextRows[shard]++;
            consumer.accept(new Row(
                    rows.getAccountId(row),
                    rows.getQuantity(row),
                    new Int128(rows.getCashHigh(row), rows.getCashLow(row)),
                    datedRows.getFirstTradeDate(row),
                    datedRows.getLastTradeDate(row)));
        }
    }

    private int findShardOfLowestKey(int[] nextRows) {
        int lowestShard = 0;
        long lowestKey = Long.MAX_VALUE;
        for (int shard = 0; shard < nextRows.length; shard++) {
            RowBatch rows = rowsByShard.get(shard).getRows();
            if (nextRows[shard] < rows.getRowCount() && rows.getKey(nextRows[shard]) < lowestKey) {
                lowestShard = shard;
                lowestKey = rows.getKey(nextRows[shard]);
            }
        }
        return lowestShard;
    }

    private void rejectIfSplitAfter(Instrument changed, int epochDay) {
        RejectionException.rejectIfAny(actions.getSplitsAfter(changed.id(), epochDay), Reason.LATER_SPLIT_BOOKED);
    }

    private BigDecimal getQuantity(Row row) {
        return BigDecimal.valueOf(row.quantity(), instrument.quantityScale());
    }

    private int findLastEpochDay() {
        return rowsByShard.stream()
                .flatMapToInt(rows -> IntStream.range(0, rows.getRowCount()).map(rows::getLastTradeDate))
                .max()
                .orElse(-1);
    }

    /** Before version 3, an action skips a row whose opening position has a later date. */
    private boolean isAffected(Row row) {
        return isAtLeastVersion3()
                || !RowDates.opensAfter(row.firstTradeDate(), action.id().getEpochDay());
    }

    private boolean isLater(Booking booking) {
        return booking.id().getEpochDay() > action.id().getEpochDay();
    }

    private boolean isAtLeastVersion3() {
        return catalogs.getLog().getVersion() >= 3;
    }

    private boolean isVersion1() {
        return catalogs.getLog().getVersion() == 1;
    }
}
