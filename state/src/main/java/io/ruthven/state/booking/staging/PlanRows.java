package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowChangeSink;
import io.ruthven.rows.position.RowDates;
import io.ruthven.rows.position.RowTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A private copy of the rows of a plan's instruments, which follows the history and notes the accounts that change. */
final class PlanRows extends RowChangeSink {
    private final PagePool pool = new PagePool();

    /** Shard servers report slice after slice. With a table per bucket, that appends instead of inserting into every page. */
    private final @Nullable RowTable[] tables = new RowTable[Slices.BUCKET_COUNT];

    private final int instrumentId;
    private final int otherInstrumentId;
    private AccountIds changedAccountIds = new AccountIds();
    private int lastEpochDay = -1;

    /** {@code instrumentIds} are that of the action, and at most one more. */
    PlanRows(List<Integer> instrumentIds) {
        instrumentId = instrumentIds.get(0);
        otherInstrumentId = instrumentIds.get(instrumentIds.size() - 1);
    }

    /** Requires that the table lacks the row. */
    void addRow(RowValue row) {
        addDelta(row.key(), row.firstTradeDate(), 0, row.quantity(), row.cashHigh(), row.cashLow());
        if (row.lastTradeDate() != RowDates.getEpochDay(row.firstTradeDate())) {
            addDelta(row.key(), row.lastTradeDate(), 0, 0, 0, 0);
        }
    }

    @Nullable
    Balance findBalance(int accountId, int rowInstrumentId) {
        long key = RowKey.pack(accountId, rowInstrumentId);
        return getTable(key).findBalance(key);
    }

    /** Returns a date that no row of the action's instrument exceeds. */
    int getLastEpochDay() {
        return lastEpochDay;
    }

    /** Returns in ascending order the accounts whose rows were added or changed since the previous call. */
    int[] takeChangedAccountIds() {
        int[] accountIds = changedAccountIds.toSortedArray();
        changedAccountIds = new AccountIds();
        return accountIds;
    }

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        if (selectRow(key)) {
            getTable(key).addDelta(key, tradeDate, 0, quantity, cashHigh, cashLow);
            if (RowKey.getInstrumentId(key) == instrumentId) {
                lastEpochDay = Math.max(lastEpochDay, RowDates.getEpochDay(tradeDate));
            }
        }
    }

    @Override
    public void removeRow(long key) {
        if (selectRow(key)) {
            getTable(key).removeRow(key);
        }
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        if (selectRow(key)) {
            getTable(key).clearOpening(key, epochDay);
        }
    }

    private RowTable getTable(long key) {
        int bucket = Slices.getBucket(RowKey.getAccountId(key));
        RowTable table = tables[bucket];
        if (table == null) {
            table = new RowTable(pool);
            tables[bucket] = table;
        }
        return table;
    }

    /** Returns whether the plan has the row's instrument, and if so notes the account as changed. */
    private boolean selectRow(long key) {
        int id = RowKey.getInstrumentId(key);
        boolean isSelected = id == instrumentId || id == otherInstrumentId;
        if (isSelected) {
            changedAccountIds.addId(RowKey.getAccountId(key));
        }
        return isSelected;
    }
}
