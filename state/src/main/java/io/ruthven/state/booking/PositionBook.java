package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.state.collection.IntKeyTable;
import io.ruthven.state.position.Balance;
import io.ruthven.state.position.PositionStore;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guards the position shards, which cannot reject. For each instrument it keeps upper bounds on the absolute quantity
 * and cash of any row, and reads a row only when a bound could overflow. A bound selects the method of the check, never
 * its outcome, so replicas may hold different bounds: a restore recomputes them from the rows.
 */
final class PositionBook {
    private static final int SCALES = 0;
    private static final int MULTIPLIER = 1;
    private static final int QUANTITY_BOUND = 2;

    /** In units of 2^64. Positive if and only if the instrument has a row. */
    private static final int CASH_BOUND = 3;

    private static final int FIELD_COUNT = 4;

    private final PositionStore positions;
    private final IntKeyTable accounts;
    private final IntKeyTable instruments;

    /** Keeps the compiler from removing prefetching loads. */
    private long prefetchSink;

    private record Total(BigInteger quantity, BigInteger cash) {
        Total(long quantity, Int128 cash) {
            this(BigInteger.valueOf(quantity), cash.toBigInteger());
        }

        Total addTotal(Total other) {
            return new Total(quantity.add(other.quantity), cash.add(other.cash));
        }
    }

    PositionBook(PositionStore positions, long hashSeed) {
        this.positions = positions;
        this.accounts = new IntKeyTable(0, hashSeed);
        this.instruments = new IntKeyTable(FIELD_COUNT, hashSeed);
    }

    void defineAccount(Account account) {
        accounts.insertKey(account.id());
    }

    void defineInstrument(Instrument instrument) {
        int slot = instruments.insertKey(instrument.id());
        BigDecimal multiplier = instrument.multiplier();
        instruments.setField(
                slot, SCALES, instrument.quantityScale() | (instrument.priceScale() << 8) | (multiplier.scale() << 16));
        instruments.setField(slot, MULTIPLIER, Decimals.getUnscaledLong(multiplier));
    }

    /** Sets each instrument's bounds to the largest magnitudes among its rows. */
    void recomputeBounds() {
        positions.scanRows(rows -> {
            for (int row = 0; row < rows.getRowCount(); row++) {
                int slot = findInstrumentSlot(rows.getInstrumentId(row));
                if (slot == IntKeyTable.NO_SLOT) {
                    throw new MalformedDataException("row of unknown instrument " + rows.getInstrumentId(row));
                }
                raiseBound(slot, QUANTITY_BOUND, getMagnitude(rows.getQuantity(row)));
                raiseBound(slot, CASH_BOUND, getMagnitude(rows.getCashHigh(row)));
            }
        });
    }

    /** Loads the table slots of the batch's fills in a loop without dependent branches, so that the misses overlap. */
    void prefetchSlots(CommandBatch batch, int commandCount) {
        long sum = prefetchSink;
        for (int index = 0; index < commandCount; index++) {
            if (batch.isFill(index)) {
                FillView fill = batch.getFill(index);
                sum += accounts.prefetchKey(fill.getAccountId()) + instruments.prefetchKey(fill.getInstrumentId());
            }
        }
        prefetchSink = sum;
    }

    boolean hasAccount(int accountId) {
        return accounts.findSlot(accountId) != IntKeyTable.NO_SLOT;
    }

    boolean hasRows(int instrumentId) {
        return instruments.getField(findInstrumentSlot(instrumentId), CASH_BOUND) > 0;
    }

    int findInstrumentSlot(int instrumentId) {
        return instruments.findSlot(instrumentId);
    }

    int getQuantityScale(int slot) {
        return (byte) instruments.getField(slot, SCALES);
    }

    int getPriceScale(int slot) {
        return (byte) (instruments.getField(slot, SCALES) >> 8);
    }

    int getMultiplierScale(int slot) {
        return (byte) (instruments.getField(slot, SCALES) >> 16);
    }

    long getUnscaledMultiplier(int slot) {
        return instruments.getField(slot, MULTIPLIER);
    }

    /** Adds the amounts to the row of {@code fill} if the bounds in {@code slot} exclude overflow. */
    boolean tryAddFill(int slot, FillView fill, long quantity, long cashHigh, long cashLow) {
        long quantityBound = instruments.getField(slot, QUANTITY_BOUND) + getMagnitude(quantity);
        long cashBound = instruments.getField(slot, CASH_BOUND) + getMagnitude(cashHigh);
        if ((quantityBound | cashBound) < 0) {
            return false;
        }
        instruments.setField(slot, QUANTITY_BOUND, quantityBound);
        instruments.setField(slot, CASH_BOUND, cashBound);
        positions.addDelta(
                fill.getAccountId(), fill.getInstrumentId(), fill.getEpochDay(), quantity, cashHigh, cashLow);
        return true;
    }

    /** Throws {@link RejectionException} if a row would be out of range after all of {@code deltas}. */
    void checkOverflow(List<Delta> deltas) {
        if (areWithinBounds(deltas)) {
            return;
        }
        Map<Long, Total> totals = new HashMap<>();
        for (Delta delta : deltas) {
            long key = RowKey.pack(delta.accountId(), delta.instrumentId());
            totals.computeIfAbsent(key, unused -> readTotal(delta.accountId(), delta.instrumentId()));
            totals.merge(key, new Total(delta.quantity(), delta.cash()), Total::addTotal);
        }
        for (Total total : totals.values()) {
            rejectIf(total.quantity().bitLength() >= Long.SIZE || !Int128.canRepresent(total.cash()), Reason.OVERFLOW);
        }
    }

    /** Adds a checked delta. Shards add modulo 2^64 and 2^128, so only the net effect of a command must be in range. */
    void addDelta(Delta delta) {
        int slot = findInstrumentSlot(delta.instrumentId());
        Int128 cash = delta.cash();
        increaseBound(slot, QUANTITY_BOUND, getMagnitude(delta.quantity()));
        increaseBound(slot, CASH_BOUND, getMagnitude(cash.high()));
        positions.addDelta(
                delta.accountId(), delta.instrumentId(), delta.epochDay(), delta.quantity(), cash.high(), cash.low());
    }

    @Nullable
    Balance findBalance(int accountId, int instrumentId) {
        return positions.findBalance(accountId, instrumentId);
    }

    int[] findAccounts(int instrumentId) {
        return positions.findAccounts(instrumentId);
    }

    /** Assumes the worst case, in which all deltas hit one row. */
    private boolean areWithinBounds(List<Delta> deltas) {
        long quantitySum = 0;
        long cashSum = 0;
        for (Delta delta : deltas) {
            int slot = findInstrumentSlot(delta.instrumentId());
            quantitySum += getMagnitude(delta.quantity());
            cashSum += getMagnitude(delta.cash().high());
            long quantityBound = instruments.getField(slot, QUANTITY_BOUND) + quantitySum;
            long cashBound = instruments.getField(slot, CASH_BOUND) + cashSum;
            if ((quantitySum | cashSum | quantityBound | cashBound) < 0) {
                return false;
            }
        }
        return true;
    }

    private Total readTotal(int accountId, int instrumentId) {
        Balance balance = findBalance(accountId, instrumentId);
        return balance == null
                ? new Total(0, Int128.ZERO)
                : new Total(balance.quantity(), new Int128(balance.cashHigh(), balance.cashLow()));
    }

    private void increaseBound(int slot, int field, long magnitude) {
        long sum = instruments.getField(slot, field) + magnitude;
        instruments.setField(slot, field, sum < 0 ? Long.MAX_VALUE : sum);
    }

    private void raiseBound(int slot, int field, long magnitude) {
        instruments.setField(slot, field, Math.max(magnitude, instruments.getField(slot, field)));
    }

    /**
     * Returns a bound on the absolute value of {@code word} plus any fraction below 1, saturated. It is never 0, so
     * adding it to a saturated bound always overflows.
     */
    private static long getMagnitude(long word) {
        return Math.min(word ^ (word >> 63), Long.MAX_VALUE - 1) + 1;
    }
}
