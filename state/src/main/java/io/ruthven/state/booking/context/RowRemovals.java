package io.ruthven.state.booking.context;

import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.position.PositionStore;
import java.util.stream.IntStream;

/** The rows that one retirement removes. Removing them together visits the instrument's index only once. Reusable. */
public final class RowRemovals {
    private static final int[] NO_ACCOUNT_IDS = {};

    private IntStream.Builder accountIds = IntStream.builder();
    private int instrumentId;

    /** Requires that the changes since the last flush have one instrument and ascending accounts. */
    public void addRow(RowChange removal) {
        instrumentId = removal.instrumentId();
        accountIds.add(removal.accountId());
    }

    /** Removes the rows, and returns their account IDs. */
    public int[] flushTo(PositionStore positions) {
        if (instrumentId == 0) {
            return NO_ACCOUNT_IDS;
        }
        int[] removedAccountIds = accountIds.build().toArray();
        positions.removeRows(instrumentId, removedAccountIds);
        accountIds = IntStream.builder();
        instrumentId = 0;
        return removedAccountIds;
    }
}
