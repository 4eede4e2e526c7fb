package io.ruthven.eod;

import io.ruthven.export.Spool;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;

/** The exact sums of the changes that a view subtracts from one slice. They take 32 bytes per changed row. */
final class SliceChanges {
    /** Unscaled amounts of any size. */
    private record Amounts(BigInteger quantity, BigInteger cash) {
        static Amounts of(long quantity, long cashHigh, long cashLow) {
            return new Amounts(BigInteger.valueOf(quantity), new Int128(cashHigh, cashLow).toBigInteger());
        }

        Amounts subtract(Amounts other) {
            return new Amounts(quantity.subtract(other.quantity), cash.subtract(other.cash));
        }

        Amounts add(Amounts other) {
            return new Amounts(quantity.add(other.quantity), cash.add(other.cash));
        }

        boolean fitsRow() {
            return quantity.bitLength() < Long.SIZE && Int128.canRepresent(cash);
        }
    }

    private static final Amounts ZERO = Amounts.of(0, 0, 0);

    private final long[] keys;
    private final long[] quantities;
    private final long[] cashHighs;
    private final long[] cashLows;

    /** By index, the sums that have exceeded the arrays' range. */
    private final Map<Integer, Amounts> overflowSums = new HashMap<>();

    private final List<CutPart> chunks = new ArrayList<>();
    private final RowBatch chunk = new RowBatch();
    private final ByteWriter writer = new ByteWriter();
    private SliceSummary summary = new SliceSummary(0, 0, 0);

    /** Sums the records that {@link #encodeChange} has written to the partition {@code slice}. */
    SliceChanges(Spool spool, int slice) {
        keys = collectKeys(spool.readPartition(slice));
        quantities = new long[keys.length];
        cashHighs = new long[keys.length];
        cashLows = new long[keys.length];
        spool.readPartition(slice).forEachRemaining(reader -> {
            while (reader.hasRemaining()) {
                addChange(
                        Arrays.binarySearch(keys, reader.readLong()),
                        new Amounts(new BigInteger(reader.readBytes()), new BigInteger(reader.readBytes())));
            }
        });
    }

    static void encodeChange(RowChange change, Instrument instrument, ByteWriter writer) {
        writer.writeLong(RowKey.pack(change.accountId(), change.instrumentId()));
        writer.writeBytes(encodeAmount(change.quantity(), instrument.quantityScale()));
        writer.writeBytes(encodeAmount(change.cash(), instrument.getCashScale()));
    }

    /** Returns the chunks of {@code rows} minus the changes, without the rows that those account for entirely. Call it once. */
    List<CutPart> subtractFrom(RowCursor rows) {
        rows.advance();
        for (int index = 0; index < keys.length; index++) {
            copyRowsBelow(keys[index], rows);
            Amounts amounts = ZERO;
            if (rows.getKey() == keys[index]) {
                amounts = new Amounts(
                        BigInteger.valueOf(rows.getQuantity()), rows.getCash().toBigInteger());
                updateSummary(keys[index], rows.getQuantity(), rows.getCash(), -1);
                rows.advance();
            }
            addChangedRow(keys[index], amounts.subtract(getSum(index)));
        }
        copyRowsBelow(RowCursor.END_KEY, rows);
        if (chunk.getRowCount() > 0) {
            flushChunk();
        }
        return chunks;
    }

    /** Returns the summary of the result of {@link #subtractFrom}, given that of its rows. */
    SliceSummary adjustSummary(SliceSummary original) {
        return new SliceSummary(
                original.rowCount() + summary.rowCount(),
                RowDigest.addTerms(original.rowDigest(), summary.rowDigest()),
                RowDigest.addTerms(original.membershipDigest(), summary.membershipDigest()));
    }

    private static byte[] encodeAmount(BigDecimal amount, int scale) {
        return amount.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue().toByteArray();
    }

    /** Returns the distinct keys in order. The array grows with their number, not with that of the changes. */
    private static long[] collectKeys(Iterator<ByteReader> runs) {
        long[] keys = new long[64];
        int count = 0;
        while (runs.hasNext()) {
            for (ByteReader reader = runs.next(); reader.hasRemaining(); ) {
                if (count == keys.length) {
                    count = sortDistinct(keys, count);
                    keys = Arrays.copyOf(keys, Math.max(keys.length, 2 * count));
                }
                keys[count++] = reader.readLong();
                reader.readBytes();
                reader.readBytes();
            }
        }
        return Arrays.copyOf(keys, sortDistinct(keys, count));
    }

    private static int sortDistinct(long[] keys, int count) {
        Arrays.sort(keys, 0, count);
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (distinctCount == 0 || keys[index] != keys[distinctCount - 1]) {
                keys[distinctCount++] = keys[index];
            }
        }
        return distinctCount;
    }

    private Amounts getSum(int index) {
        Amounts overflowSum = overflowSums.isEmpty() ? null : overflowSums.get(index);
        return overflowSum != null ? overflowSum : Amounts.of(quantities[index], cashHighs[index], cashLows[index]);
    }

    private void addChange(int index, Amounts change) {
        Amounts sum = getSum(index).add(change);
        if (!sum.fitsRow()) {
            overflowSums.put(index, sum);
            return;
        }
        overflowSums.remove(index);
        Int128 cash = Int128.valueOf(sum.cash());
        quantities[index] = sum.quantity().longValue();
        cashHighs[index] = cash.high();
        cashLows[index] = cash.low();
    }

    private void copyRowsBelow(long endKey, RowCursor rows) {
        for (; rows.getKey() < endKey; rows.advance()) {
            addRow(rows.getKey(), rows.getQuantity(), rows.getCash());
        }
    }

    private void addChangedRow(long key, Amounts amounts) {
        if (!amounts.fitsRow()) {
            throw new EndOfDayException("the position by trade date of account " + RowKey.getAccountId(key)
                    + " in instrument " + RowKey.getInstrumentId(key)
                    + " exceeds 64 bits of quantity or 128 bits of cash; book an adjustment and restate");
        }
        if (!amounts.equals(ZERO)) {
            Int128 cash = Int128.valueOf(amounts.cash());
            addRow(key, amounts.quantity().longValue(), cash);
            updateSummary(key, amounts.quantity().longValue(), cash, 1);
        }
    }

    /** {@code sign} is 1 to add the row, and -1 to remove it. */
    private void updateSummary(long key, long quantity, Int128 cash, int sign) {
        LongBinaryOperator operator = sign > 0 ? RowDigest::addTerms : RowDigest::subtractTerm;
        summary = new SliceSummary(
                summary.rowCount() + sign,
                operator.applyAsLong(
                        summary.rowDigest(), RowDigest.computeRowTerm(key, quantity, cash.high(), cash.low())),
                operator.applyAsLong(summary.membershipDigest(), RowDigest.computeMembershipTerm(key)));
    }

    private void addRow(long key, long quantity, Int128 cash) {
        chunk.addRow(key, quantity, cash.high(), cash.low());
        if (chunk.getRowCount() == RowCodec.CHUNK_ROW_COUNT) {
            flushChunk();
        }
    }

    private void flushChunk() {
        writer.clear();
        PieceSection.ROWS.writePrefix(writer, chunk.getRowCount());
        RowCodec.encodeRows(chunk, writer);
        chunks.add(CutPart.of(writer.toByteArray()));
        chunk.clear();
    }
}
