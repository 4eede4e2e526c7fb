package io.ruthven.state.booking.context;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.ReferenceView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guards the position shards, which cannot reject. For each instrument it keeps upper bounds on the absolute quantity
 * and cash of any row, and reads a row only when a bound could overflow. A bound selects the method of the check, never
 * its outcome, so replicas may hold different bounds: a restore recomputes them from the rows.
 */
public final class OverflowGuard {
    private static final int MIN_FAILURES_PER_RECOMPUTE = 64;

    private final PositionStore positions;
    private final KeyIndexer accountIds;
    private final InstrumentTable instruments;
    private final KeyIndexer instrumentIds;
    private final ReferenceView reference;
    private int maxOpeningEpochDay;

    /** For each instrument whose bounds have failed, how many more failures pay for reading all of its rows. */
    private final Map<Integer, Integer> failuresUntilRecompute = new HashMap<>();

    public OverflowGuard(PositionStore positions, long hashSeed) {
        this.positions = positions;
        this.accountIds = new KeyIndexer(hashSeed);
        this.instruments = new InstrumentTable(hashSeed);
        this.instrumentIds = instruments.getIds();
        this.reference = new ReferenceView(accountIds, instruments);
    }

    public ReferenceView getReference() {
        return reference;
    }

    public InstrumentTable getInstruments() {
        return instruments;
    }

    public void defineAccount(Account account) {
        accountIds.addKey(account.id());
    }

    /** Sets each instrument's bounds to the largest magnitudes among its rows. */
    public void recomputeBounds() {
        positions.scanRows(this::includeRows);
    }

    public void removeInstrument(int instrumentId) {
        instruments.removeInstrument(instrumentId);
        failuresUntilRecompute.remove(instrumentId);
    }

    /** Keeps the instrument's fills from before an opening position or a split off the fast path. */
    public void raiseBoundaryDate(int instrumentId, int epochDay) {
        instruments.raiseBoundaryDate(instrumentIds.findIndex(instrumentId), epochDay);
    }

    public void raiseOpeningDate(int instrumentId, int epochDay) {
        raiseBoundaryDate(instrumentId, epochDay);
        maxOpeningEpochDay = Math.max(maxOpeningEpochDay, epochDay);
    }

    /** Returns false if no row of the instrument has an opening position after {@code epochDay}. */
    boolean mayPrecedeOpening(int instrumentId, int epochDay) {
        return epochDay < maxOpeningEpochDay && mayPrecedeBoundary(instrumentId, epochDay);
    }

    public boolean mayPrecedeBoundary(int instrumentId, int epochDay) {
        return instruments.mayPrecedeBoundary(instrumentIds.findIndex(instrumentId), epochDay);
    }

    boolean hasAccount(int accountId) {
        return accountIds.findIndex(accountId) != KeyIndexer.NO_INDEX;
    }

    public boolean hasRows(int instrumentId) {
        return instruments.hasRows(instrumentIds.findIndex(instrumentId));
    }

    /** Adds the amounts to the bounds of an instrument, unless these would then no longer exclude overflow. */
    public boolean tryRaiseBounds(int instrumentIndex, long quantity, long cashHigh) {
        return instruments.tryRaiseBounds(instrumentIndex, getMagnitude(quantity), getMagnitude(cashHigh));
    }

    /** Adds amounts that {@link #tryRaiseBounds} has accepted to the row of the fill at {@code index}. */
    public void addFill(FillList fills, int index, long quantity, long cashHigh, long cashLow) {
        positions.addDelta(
                fills.getAccountId(index),
                fills.getInstrumentId(index),
                fills.getEpochDay(index),
                quantity,
                cashHigh,
                cashLow);
    }

    /** Throws {@link RejectionException} if a row would be out of range after all of {@code deltas}. */
    public void checkOverflow(List<Delta> deltas) {
        if (!areWithinBounds(deltas)) {
            sumDeltas(deltas, Map.of()).values().forEach(RowTotal::rejectIfOutOfRange);
        }
    }

    /** Returns by key the totals of the rows of {@code deltas}. Reads the rows that {@code baseTotals} lacks. */
    public Map<Long, RowTotal> sumDeltas(List<Delta> deltas, Map<Long, RowTotal> baseTotals) {
        Map<Long, RowTotal> totals = new HashMap<>();
        for (Delta delta : deltas) {
            long key = RowKey.pack(delta.accountId(), delta.instrumentId());
            RowTotal total = totals.getOrDefault(key, baseTotals.get(key));
            totals.put(key, (total != null ? total : readTotal(delta)).addDelta(delta));
        }
        return totals;
    }

    /** Adds a checked delta. Shards add modulo 2^64 and 2^128, so only the net effect of a command must be in range. */
    public void addDelta(Delta delta) {
        Int128 cash = delta.cash();
        raiseBounds(delta.instrumentId(), getMagnitude(delta.quantity()), getMagnitude(cash.high()));
        positions.addDelta(
                delta.accountId(), delta.instrumentId(), delta.tradeDate(), delta.quantity(), cash.high(), cash.low());
    }

    /** Does {@link #checkOverflow}, normally in constant time. */
    public void checkSetOverflow(DeltaSet deltas) {
        if (!isWithinBounds(deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude())) {
            checkOverflow(deltas.toList());
        }
    }

    /** Adds checked deltas, in constant time. They must not change afterwards. */
    public void addDeltas(DeltaSet deltas) {
        raiseBounds(deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude());
        positions.addDeltas(deltas.getRows(), deltas.getEpochDay());
    }

    public @Nullable Balance findBalance(int accountId, int instrumentId) {
        return positions.findBalance(accountId, instrumentId);
    }

    /** Assumes the worst case, in which all deltas hit one row. */
    private boolean areWithinBounds(List<Delta> deltas) {
        long quantitySum = 0;
        long cashSum = 0;
        for (Delta delta : deltas) {
            quantitySum = addSaturated(quantitySum, getMagnitude(delta.quantity()));
            cashSum = addSaturated(cashSum, getMagnitude(delta.cash().high()));
            if (!isWithinBounds(delta.instrumentId(), quantitySum, cashSum)) {
                countBoundFailure(delta.instrumentId());
                return false;
            }
        }
        return true;
    }

    private boolean isWithinBounds(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int index = instrumentIds.findIndex(instrumentId);
        return addSaturated(instruments.getQuantityBound(index), quantityMagnitude) < Long.MAX_VALUE
                && addSaturated(instruments.getCashBound(index), cashMagnitude) < Long.MAX_VALUE;
    }

    /** Turnover only raises bounds, so they are recomputed, at an amortized cost of one row for each failure. */
    private void countBoundFailure(int instrumentId) {
        int remainingCount = failuresUntilRecompute.getOrDefault(instrumentId, MIN_FAILURES_PER_RECOMPUTE) - 1;
        if (remainingCount == 0) {
            instruments.resetBounds(instrumentIds.findIndex(instrumentId));
            remainingCount = MIN_FAILURES_PER_RECOMPUTE;
            for (DatedRows rows : positions.findInstrumentRows(instrumentId)) {
                includeRows(rows);
                remainingCount += rows.getRowCount();
            }
        }
        failuresUntilRecompute.put(instrumentId, remainingCount);
    }

    private void includeRows(DatedRows datedRows) {
        RowBatch rows = datedRows.getRows();
        for (int row = 0; row < rows.getRowCount(); row++) {
            int index = instrumentIds.findIndex(rows.getInstrumentId(row));
            if (index == KeyIndexer.NO_INDEX) {
                throw new MalformedDataException("row of unknown instrument " + rows.getInstrumentId(row));
            }
            instruments.markHasRows(index);
            instruments.setBounds(
                    index,
                    Math.max(instruments.getQuantityBound(index), computeInitialBound(rows.getQuantity(row))),
                    Math.max(instruments.getCashBound(index), computeInitialBound(rows.getCashHigh(row))));
            if (RowDates.opensAfter(datedRows.getFirstTradeDate(row), 0)) {
                raiseOpeningDate(rows.getInstrumentId(row), RowDates.getEpochDay(datedRows.getFirstTradeDate(row)));
            }
        }
    }

    private RowTotal readTotal(Delta delta) {
        Balance balance = findBalance(delta.accountId(), delta.instrumentId());
        return balance == null
                ? new RowTotal(0, Int128.ZERO)
                : new RowTotal(balance.quantity(), new Int128(balance.cashHigh(), balance.cashLow()));
    }

    private void raiseBounds(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int index = instrumentIds.findIndex(instrumentId);
        instruments.markHasRows(index);
        instruments.setBounds(
                index,
                addSaturated(instruments.getQuantityBound(index), quantityMagnitude),
                addSaturated(instruments.getCashBound(index), cashMagnitude));
    }

    private long computeInitialBound(long word) {
        return addSaturated(instruments.getAllowance(), getMagnitude(word));
    }

    static long addSaturated(long bound, long magnitude) {
        long sum = bound + magnitude;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }

    /**
     * Returns a bound on the absolute value of {@code word} plus any fraction below 1, saturated. It is never 0, so
     * adding it to a saturated bound always overflows.
     */
    static long getMagnitude(long word) {
        return Math.min(word ^ (word >> 63), Long.MAX_VALUE - 1) + 1;
    }
}
