package io.ruthven.eod;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The rows of a cut, from which changes are subtracted exactly. It takes 32 bytes per row, however many changes there are. */
final class RowTable {
    /** Unscaled amounts of any size. */
    private record Amounts(BigInteger quantity, BigInteger cash) {
        Amounts add(Amounts other) {
            return new Amounts(quantity.add(other.quantity), cash.add(other.cash));
        }

        boolean fitsRow() {
            return quantity.bitLength() < Long.SIZE && Int128.canRepresent(cash);
        }
    }

    private final Map<Integer, Instrument> instruments = new HashMap<>();
    private final long[] keys;
    private final long[] quantities;
    private final long[] cashHighs;
    private final long[] cashLows;
    private final BitSet changedRows = new BitSet();

    /** The rows that the cut lacks, and those whose amounts have exceeded the arrays' range. */
    private final NavigableMap<Long, Amounts> overflowRows = new TreeMap<>();

    RowTable(Cut cut) {
        cut.decodeInstruments().forEach(instrument -> instruments.put(instrument.id(), instrument));
        int rowCount = Math.toIntExact(cut.getRowCount());
        keys = new long[rowCount];
        quantities = new long[rowCount];
        cashHighs = new long[rowCount];
        cashLows = new long[rowCount];
        RowCursor rows = cut.openCursor();
        for (int index = 0; rows.advance(); index++) {
            keys[index] = rows.getKey();
            setRow(index, rows.getQuantity(), rows.getCash());
        }
    }

    void subtractChange(RowChange change) {
        Instrument instrument = instruments.get(change.instrumentId());
        if (instrument == null) {
            throw new EndOfDayException("cannot compute positions by trade date: instrument " + change.instrumentId()
                    + " was retired on a later date");
        }
        Amounts amounts = new Amounts(
                change.quantity()
                        .negate()
                        .setScale(instrument.quantityScale(), RoundingMode.UNNECESSARY)
                        .unscaledValue(),
                change.cash()
                        .negate()
                        .setScale(instrument.getCashScale(), RoundingMode.UNNECESSARY)
                        .unscaledValue());
        long key = RowKey.pack(change.accountId(), change.instrumentId());
        int index = Arrays.binarySearch(keys, key);
        if (index >= 0 && !overflowRows.containsKey(key)) {
            changedRows.set(index);
            amounts = amounts.add(new Amounts(
                    BigInteger.valueOf(quantities[index]),
                    new Int128(cashHighs[index], cashLows[index]).toBigInteger()));
            if (amounts.fitsRow()) {
                setRow(index, amounts.quantity().longValue(), Int128.valueOf(amounts.cash()));
                return;
            }
            setRow(index, 0, Int128.ZERO);
        }
        overflowRows.merge(key, amounts, Amounts::add);
    }

    /** Passes the rows to {@code builder} in key order, except those that the subtracted changes account for entirely. */
    void drainTo(CutBuilder builder) {
        for (int index = 0; index < keys.length; index++) {
            drainOverflowRowsBelow(keys[index], builder);
            if (!changedRows.get(index) || (quantities[index] | cashHighs[index] | cashLows[index]) != 0) {
                builder.addRow(keys[index], quantities[index], new Int128(cashHighs[index], cashLows[index]));
            }
        }
        drainOverflowRowsBelow(RowCursor.END_KEY, builder);
    }

    private void drainOverflowRowsBelow(long endKey, CutBuilder builder) {
        while (!overflowRows.isEmpty() && overflowRows.firstKey() < endKey) {
            Map.Entry<Long, Amounts> row = Objects.requireNonNull(overflowRows.pollFirstEntry());
            Amounts amounts = row.getValue();
            if (!amounts.fitsRow()) {
                throw new EndOfDayException("the position by trade date of account " + RowKey.getAccountId(row.getKey())
                        + " in instrument " + RowKey.getInstrumentId(row.getKey())
                        + " exceeds 64 bits of quantity or 128 bits of cash; book an adjustment and restate");
            }
            if (amounts.quantity().signum() != 0 || amounts.cash().signum() != 0) {
                builder.addRow(row.getKey(), amounts.quantity().longValue(), Int128.valueOf(amounts.cash()));
            }
        }
    }

    private void setRow(int index, long quantity, Int128 cash) {
        quantities[index] = quantity;
        cashHighs[index] = cash.high();
        cashLows[index] = cash.low();
    }
}
