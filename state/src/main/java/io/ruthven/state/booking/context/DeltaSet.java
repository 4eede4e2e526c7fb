package io.ruthven.state.booking.context;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.state.catalog.BucketDigests;
import java.util.List;
import java.util.stream.IntStream;

/** Any number of deltas of one instrument and trade date, without an object for each. Any thread may build one. */
public final class DeltaSet {
    private final int instrumentId;
    private final int epochDay;
    private final RowBatch rows = new RowBatch();
    private final BucketDigests digests = new BucketDigests();
    private long quantityMagnitude;
    private long cashMagnitude;

    public DeltaSet(int instrumentId, int epochDay) {
        this.instrumentId = instrumentId;
        this.epochDay = epochDay;
    }

    public void addDelta(Delta delta) {
        Int128 cash = delta.cash();
        rows.addRow(RowKey.pack(delta.accountId(), instrumentId), delta.quantity(), cash.high(), cash.low());
        digests.addAmounts(delta.accountId(), instrumentId, delta.quantity(), cash.high(), cash.low());
        quantityMagnitude = OverflowGuard.addSaturated(quantityMagnitude, OverflowGuard.getMagnitude(delta.quantity()));
        cashMagnitude = OverflowGuard.addSaturated(cashMagnitude, OverflowGuard.getMagnitude(cash.high()));
    }

    public int getInstrumentId() {
        return instrumentId;
    }

    public int getEpochDay() {
        return epochDay;
    }

    public RowBatch getRows() {
        return rows;
    }

    BucketDigests getDigests() {
        return digests;
    }

    /** Returns a bound on the quantity that the set adds to any one row. */
    long getQuantityMagnitude() {
        return quantityMagnitude;
    }

    /** Returns a bound on the cash that the set adds to any one row, in units of 2^64. */
    long getCashMagnitude() {
        return cashMagnitude;
    }

    public List<Delta> toList() {
        return IntStream.range(0, rows.getRowCount())
                .mapToObj(row -> new Delta(
                        rows.getAccountId(row),
                        instrumentId,
                        epochDay,
                        rows.getQuantity(row),
                        new Int128(rows.getCashHigh(row), rows.getCashLow(row))))
                .toList();
    }
}
