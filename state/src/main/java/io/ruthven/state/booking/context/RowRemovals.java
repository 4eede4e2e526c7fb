package io.ruthven.state.booking.context;

import io.ruthven.protocol.number.Int128;
import io.ruthven.state.catalog.BucketDigests;
import java.util.stream.IntStream;

/** The rows that one retirement removes. Removing them together visits the instrument's index only once. Reusable. */
public final class RowRemovals {
    private static final int[] NO_ACCOUNT_IDS = {};

    private IntStream.Builder accountIds = IntStream.builder();
    private BucketDigests digestChanges = new BucketDigests();
    private int instrumentId;

    /** {@code removal} has the negated amounts of the row. Requires that the changes since the last flush have one instrument and ascending accounts. */
    public void addRow(Delta removal) {
        Int128 cash = removal.cash();
        digestChanges.addAmounts(
                removal.accountId(), removal.instrumentId(), removal.quantity(), cash.high(), cash.low());
        instrumentId = removal.instrumentId();
        accountIds.add(removal.accountId());
    }

    /** Removes the rows, and returns their account IDs. */
    public int[] flushTo(OverflowGuard book) {
        if (instrumentId == 0) {
            return NO_ACCOUNT_IDS;
        }
        int[] removedAccountIds = accountIds.build().toArray();
        book.removeRows(instrumentId, removedAccountIds, digestChanges);
        digestChanges = new BucketDigests();
        accountIds = IntStream.builder();
        instrumentId = 0;
        return removedAccountIds;
    }
}
