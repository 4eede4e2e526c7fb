package io.ruthven.state.booking.context;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.IdHash;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.catalog.BucketDigests;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What {@link OverflowGuard} needs of the rows of one shard, by instrument index. A worker fills it while the instruments
 * do not change. See journal/design/checkpoint-load.md.
 */
final class RestoredRows implements Consumer<DatedRows> {
    /** The magnitude that is assumed for every smaller one. It is 0.05% of the range of a bound. */
    private static final long MIN_MAGNITUDE = 1L << 52;

    private static final int PREFETCH_ROW_COUNT = 64;

    private final KeyIndexer instrumentIds;
    private final @Nullable BucketDigests digests;

    /**
     * An open-addressing map from instrument ID, in the high half, to its element of {@link #openingDays}. Most rows
     * change nothing, and this shows it with one cache miss instead of four.
     */
    private final long[] seenInstruments;

    /** 0 for an instrument without rows, and else 1 plus the epoch day of its latest opening position, if any. */
    private final int[] openingDays;

    /** The magnitudes of quantity and cash for each instrument. Null until one exceeds {@link #MIN_MAGNITUDE}. */
    private long @Nullable [] magnitudes;

    private int unknownInstrumentId;

    RestoredRows(KeyIndexer instrumentIds, boolean computesDigests) {
        this.instrumentIds = instrumentIds;
        digests = computesDigests ? new BucketDigests() : null;
        openingDays = new int[instrumentIds.getIndexCount()];
        seenInstruments = new long[2 * Integer.highestOneBit(openingDays.length + openingDays.length / 2 + 1)];
    }

    @Override
    public void accept(DatedRows datedRows) {
        RowBatch rows = datedRows.getRows();
        for (int start = 0; start < rows.getRowCount(); start += PREFETCH_ROW_COUNT) {
            int end = Math.min(rows.getRowCount(), start + PREFETCH_ROW_COUNT);
            long sum = 0;
            for (int row = start; row < end; row++) {
                sum += seenInstruments[getHomeSlot(rows.getInstrumentId(row))];
            }
            Prefetch.keepLoads(sum);
            for (int row = start; row < end; row++) {
                addRow(rows, row, datedRows.getFirstTradeDate(row));
            }
        }
    }

    /** The scan only records the error, because an exception on a worker would stop the process. */
    void requireKnownInstruments() {
        if (unknownInstrumentId != 0) {
            throw new MalformedDataException("row of unknown instrument " + unknownInstrumentId);
        }
    }

    void addDigestsTo(BucketDigests target) {
        if (digests != null) {
            target.addAll(digests);
        }
    }

    boolean hasRows(int index) {
        return openingDays[index] != 0;
    }

    /** Returns 0 if the instrument has rows but no opening position. */
    int getLatestOpeningDay(int index) {
        return openingDays[index] - 1;
    }

    long getQuantityMagnitude(int index) {
        return getMagnitude(2 * index);
    }

    long getCashMagnitude(int index) {
        return getMagnitude(2 * index + 1);
    }

    private long getMagnitude(int offset) {
        return magnitudes == null ? MIN_MAGNITUDE : Math.max(MIN_MAGNITUDE, magnitudes[offset]);
    }

    private int getHomeSlot(int instrumentId) {
        return IdHash.hash(instrumentId) & (seenInstruments.length - 1);
    }

    private void addRow(RowBatch rows, int row, int firstTradeDate) {
        int instrumentId = rows.getInstrumentId(row);
        int slot = getHomeSlot(instrumentId);
        while (seenInstruments[slot] != 0 && seenInstruments[slot] >>> Integer.SIZE != instrumentId) {
            slot = (slot + 1) & (seenInstruments.length - 1);
        }
        int openingDay = RowDates.opensAfter(firstTradeDate, 0) ? RowDates.getEpochDay(firstTradeDate) : 0;
        long quantityMagnitude = OverflowGuard.getMagnitude(rows.getQuantity(row));
        long cashMagnitude = OverflowGuard.getMagnitude(rows.getCashHigh(row));
        if (openingDay >= (int) seenInstruments[slot] || Math.max(quantityMagnitude, cashMagnitude) > MIN_MAGNITUDE) {
            int index = instrumentIds.findIndex(instrumentId);
            if (index == KeyIndexer.NO_INDEX) {
                unknownInstrumentId = instrumentId;
                return;
            }
            openingDays[index] = Math.max(openingDays[index], 1 + openingDay);
            seenInstruments[slot] = (long) instrumentId << Integer.SIZE | openingDays[index];
            raiseMagnitude(2 * index, quantityMagnitude);
            raiseMagnitude(2 * index + 1, cashMagnitude);
        }
        if (digests != null) {
            digests.addAmounts(
                    rows.getAccountId(row),
                    instrumentId,
                    rows.getQuantity(row),
                    rows.getCashHigh(row),
                    rows.getCashLow(row));
        }
    }

    private void raiseMagnitude(int offset, long magnitude) {
        if (magnitude > MIN_MAGNITUDE) {
            if (magnitudes == null) {
                magnitudes = new long[2 * openingDays.length];
            }
            magnitudes[offset] = Math.max(magnitudes[offset], magnitude);
        }
    }
}
