package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.RowDates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The rows of one shard that the voters of a sharded cluster must know of: the large ones, and those opened after a date.
 * They are a function of the rows alone. Each replica's own bounds only tell whether a scan can find any.
 */
final class ExceptionalRows implements Consumer<DatedRows> {
    private final int minEpochDay;
    private final List<Long> largeKeys = new ArrayList<>();
    private final Map<Integer, Integer> openingDaysByInstrument = new HashMap<>();

    /** For each bucket, the latest date of its openings after {@link #minEpochDay}, and one of its accounts. */
    private final int[] bucketOpeningDays = new int[Slices.BUCKET_COUNT];

    private final int[] bucketAccountIds = new int[Slices.BUCKET_COUNT];

    ExceptionalRows(int minEpochDay) {
        this.minEpochDay = minEpochDay;
    }

    @Override
    public void accept(DatedRows datedRows) {
        RowBatch rows = datedRows.getRows();
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (RowValue.isLarge(rows.getQuantity(row), rows.getCashHigh(row))) {
                largeKeys.add(rows.getKey(row));
            }
            if (RowDates.opensAfter(datedRows.getFirstTradeDate(row), minEpochDay)) {
                int epochDay = RowDates.getEpochDay(datedRows.getFirstTradeDate(row));
                int bucket = Slices.getBucket(rows.getAccountId(row));
                openingDaysByInstrument.merge(rows.getInstrumentId(row), epochDay, Math::max);
                bucketOpeningDays[bucket] = Math.max(bucketOpeningDays[bucket], epochDay);
                bucketAccountIds[bucket] = rows.getAccountId(row);
            }
        }
    }

    /** The effect of several calls does not depend on their order, or on how the rows were divided. */
    void addTo(OverflowGuard book, RemoteRows remote) {
        largeKeys.forEach(remote::markLarge);
        openingDaysByInstrument.forEach(book::raiseBoundaryDate);
        for (int bucket = 0; bucket < Slices.BUCKET_COUNT; bucket++) {
            remote.getOpeningDates().raiseSliceDate(bucketAccountIds[bucket], bucketOpeningDays[bucket]);
        }
    }
}
