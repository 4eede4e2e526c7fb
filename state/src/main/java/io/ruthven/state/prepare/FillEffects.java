package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.FillTrailer;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.catalog.BucketDigests;
import io.ruthven.state.history.RecordBatch;
import java.util.Arrays;

/**
 * What consecutive fills of a {@link FillList} do if they apply: the amounts for their rows, and their history records.
 * Both depend only on the fill and its instrument's units, so any thread may compute them. Reusable.
 */
public final class FillEffects implements RecordBatch {
    /** No valid amount has this value, and it propagates through further multiplications by nonzero factors. */
    private static final long OVERFLOW = Long.MIN_VALUE;

    private static final int QUANTITY = 0;
    private static final int CASH_HIGH = 1;
    private static final int CASH_LOW = 2;
    private static final int INSTRUMENT_AND_RECORD_END = 3;
    private static final int FIELD_COUNT = 4;

    private final ByteWriter records = new ByteWriter(0);
    private long[] fields = {};
    private long[] digestTerms = {};
    private long[] changeTerms = {};
    private byte[] buckets = {};
    private FillList fills;
    private int start;
    private int end;

    FillEffects(FillList fills) {
        this.fills = fills;
    }

    /** Empties this instance, whose first fill will be that at index {@code newStart} of {@code newFills}. */
    void reset(FillList newFills, int newStart) {
        fills = newFills;
        start = newStart;
        end = newStart;
        records.clear();
    }

    /** Returns the index of the next fill to add. */
    public int getEnd() {
        return end;
    }

    /**
     * Adds the amounts of the next fill, unless they are zero, inexact or too large for this method. Cash is one 64 x
     * 64-bit product, (quantity x price) x (multiplier x missing price decimals).
     */
    boolean tryAddAmounts(InstrumentView instruments, int instrument) {
        int quantityExponent = instruments.getQuantityScale(instrument) - fills.getQuantityScale(end);
        int priceExponent = instruments.getPriceScale(instrument) - fills.getPriceScale(end);
        if ((quantityExponent | priceExponent) < 0) {
            return false;
        }
        long quantity = multiplyChecked(fills.getUnscaledQuantity(end), Decimals.getPowerOfTen(quantityExponent));
        long notional = multiplyChecked(quantity, fills.getUnscaledPrice(end));
        long factor =
                multiplyChecked(-instruments.getUnscaledMultiplier(instrument), Decimals.getPowerOfTen(priceExponent));
        if (quantity == 0 || quantity == OVERFLOW || notional == OVERFLOW || factor == OVERFLOW) {
            return false;
        }
        int accountId = fills.getAccountId(end);
        int instrumentId = fills.getInstrumentId(end);
        long cashHigh = Math.multiplyHigh(notional, factor);
        long cashLow = notional * factor;
        int offset = (end++ - start) * FIELD_COUNT;
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, Math.max(2 * offset, FIELD_COUNT));
            digestTerms = Arrays.copyOf(digestTerms, fields.length / FIELD_COUNT);
            changeTerms = Arrays.copyOf(changeTerms, digestTerms.length);
            buckets = Arrays.copyOf(buckets, digestTerms.length);
        }
        fields[offset + QUANTITY] = quantity;
        fields[offset + CASH_HIGH] = cashHigh;
        fields[offset + CASH_LOW] = cashLow;
        digestTerms[offset / FIELD_COUNT] =
                RowDigest.computeRowTerm(RowKey.pack(accountId, instrumentId), quantity, cashHigh, cashLow);
        int quantityScale = instruments.getQuantityScale(instrument);
        int cashScale =
                quantityScale + instruments.getPriceScale(instrument) + instruments.getMultiplierScale(instrument);
        changeTerms[offset / FIELD_COUNT] = ChangeDigests.computeDeltaTerm(
                RowKey.pack(accountId, instrumentId),
                fills.getEpochDay(end - 1),
                ChangeSink.packScales(quantityScale, cashScale));
        buckets[offset / FIELD_COUNT] = (byte) Slices.getBucket(accountId);
        fields[offset + INSTRUMENT_AND_RECORD_END] = (long) instrument << Integer.SIZE;
        return true;
    }

    /** Encodes the records once all amounts are added. {@code bodies} is the buffer from which the fills were parsed. */
    void encodeRecords(byte[] bodies, InstrumentView instruments, boolean hasScales) {
        for (int index = start; index < end; index++) {
            int instrument = getInstrumentIndex(index);
            records.reserve(GAP_BYTES);
            records.setLength(records.getLength() + GAP_BYTES);
            records.writeRaw(bodies, fills.getKeyOffset(index), fills.getBodyLength(index));
            int scales = hasScales
                    ? FillTrailer.packScales(
                            instruments.getQuantityScale(instrument), instruments.getPriceScale(instrument))
                    : FillTrailer.NO_SCALES;
            FillTrailer.write(
                    records,
                    instruments.getUnscaledMultiplier(instrument),
                    instruments.getMultiplierScale(instrument),
                    scales,
                    ChangeDates.NO_DAY);
            records.writeLong(0);
            fields[(index - start) * FIELD_COUNT + INSTRUMENT_AND_RECORD_END] |= records.getLength();
        }
    }

    /** The caller must use the result. */
    long prefetchContents() {
        return Prefetch.loadRange(fields, 0, (end - start) * FIELD_COUNT)
                + Prefetch.loadRange(digestTerms, 0, end - start)
                + Prefetch.loadRange(buckets, 0, end - start)
                + Prefetch.loadRange(records.getArray(), 0, records.getLength());
    }

    public int getInstrumentIndex(int index) {
        return (int) (getField(index, INSTRUMENT_AND_RECORD_END) >>> Integer.SIZE);
    }

    public long getQuantity(int index) {
        return getField(index, QUANTITY);
    }

    public long getCashHigh(int index) {
        return getField(index, CASH_HIGH);
    }

    public long getCashLow(int index) {
        return getField(index, CASH_LOW);
    }

    /** Adds the terms of the fills from {@code firstIndex} to {@code endIndex} exclusive. */
    public void addDigestTerms(BucketDigests digests, int firstIndex, int endIndex) {
        for (int index = firstIndex - start; index < endIndex - start; index++) {
            digests.addTerm(Byte.toUnsignedInt(buckets[index]), digestTerms[index]);
        }
    }

    /** Does the same for the change digests. */
    public void addChangeTerms(ChangeDigests digests, int firstIndex, int endIndex) {
        for (int index = firstIndex - start; index < endIndex - start; index++) {
            digests.addTerm(Byte.toUnsignedInt(buckets[index]), changeTerms[index]);
        }
    }

    @Override
    public byte[] getBuffer() {
        return records.getArray();
    }

    @Override
    public int getKeyOffset(int index) {
        return GAP_BYTES + (index == start ? 0 : getEndOffset(index - 1));
    }

    @Override
    public int getEndOffset(int index) {
        return (int) getField(index, INSTRUMENT_AND_RECORD_END);
    }

    @Override
    public int getKeyLength(int index) {
        return fills.getKeyLength(index);
    }

    @Override
    public int getTradeDate(int index) {
        return fills.getEpochDay(index);
    }

    @Override
    public long[] getHashes() {
        return fills.getHashes();
    }

    private long getField(int index, int field) {
        return fields[(index - start) * FIELD_COUNT + field];
    }

    private static long multiplyChecked(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : OVERFLOW;
    }
}
