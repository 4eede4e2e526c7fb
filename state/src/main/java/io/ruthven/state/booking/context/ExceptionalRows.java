package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.RowDates;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The rows that the voters of a sharded cluster must know of: the large ones, and those opened after a date. They are a
 * function of the rows alone, however those are ordered or divided among instances. Each replica's own bounds only tell
 * whether a scan can find any.
 */
final class ExceptionalRows implements Consumer<DatedRows> {
    /** Each opening takes the sequencer some microseconds. Beyond this count, the earliest ones raise {@link #getMinEpochDay}. */
    private static final int MAX_OPENING_COUNT = 1 << 14;

    private final List<Long> largeKeys = new ArrayList<>();
    private final NavigableMap<Integer, List<Long>> openedKeysByDay = new TreeMap<>();
    private int openingCount;
    private int minEpochDay;

    ExceptionalRows(int minEpochDay) {
        this.minEpochDay = minEpochDay;
    }

    /** Returns the date up to which every row counts as possibly opened. */
    int getMinEpochDay() {
        return minEpochDay;
    }

    @Override
    public void accept(DatedRows datedRows) {
        RowBatch rows = datedRows.getRows();
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (RowValue.isLarge(rows.getQuantity(row), rows.getCashHigh(row))) {
                largeKeys.add(rows.getKey(row));
            }
            if (RowDates.opensAfter(datedRows.getFirstTradeDate(row), minEpochDay)) {
                addOpening(rows.getKey(row), RowDates.getEpochDay(datedRows.getFirstTradeDate(row)));
            }
        }
    }

    /** Adds the rows of another shard. */
    void addAll(ExceptionalRows other) {
        largeKeys.addAll(other.largeKeys);
        raiseMinEpochDay(other.minEpochDay);
        other.openedKeysByDay.forEach((epochDay, keys) -> keys.forEach(key -> addOpening(key, epochDay)));
    }

    /** Requires that {@code book} has no local rows, and the date of {@link #getMinEpochDay}. */
    void addTo(OverflowGuard book) {
        largeKeys.forEach(Objects.requireNonNull(book.findRemoteRows())::markLarge);
        openedKeysByDay.forEach((epochDay, keys) -> keys.forEach(
                key -> book.raiseOpeningDate(RowKey.getAccountId(key), RowKey.getInstrumentId(key), epochDay)));
    }

    private void addOpening(long key, int epochDay) {
        if (epochDay > minEpochDay) {
            openedKeysByDay.computeIfAbsent(epochDay, day -> new ArrayList<>()).add(key);
            if (++openingCount > MAX_OPENING_COUNT) {
                raiseMinEpochDay(openedKeysByDay.firstKey());
            }
        }
    }

    private void raiseMinEpochDay(int epochDay) {
        minEpochDay = Math.max(minEpochDay, epochDay);
        openedKeysByDay.headMap(minEpochDay, true).clear();
        openingCount = openedKeysByDay.values().stream().mapToInt(List::size).sum();
    }
}
