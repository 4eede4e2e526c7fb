package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowKey;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * {@link AccountChanges} that one shard has yet to apply. Deltas commute, so the shard applies them in steps between later
 * ones, and a read of one account first applies only that account's. Only the shard's consumer uses an instance.
 */
final class PendingChanges extends RowChangeSink {
    private final PositionTable table;
    private final AccountChanges changes;
    private final IntPredicate accountFilter;
    private final AccountChanges.Reader reader;

    /** The accounts after {@link #lastAccountId} that a read has needed. */
    private final NavigableSet<Integer> appliedAccountIds = new TreeSet<>();

    private final long[] deltas = new long[GroupLookup.MAX_KEY_COUNT * PositionTable.DELTA_LENGTH];
    private final IntStream.Builder removedAccountIds = IntStream.builder();
    private int removedInstrumentId;
    private int deltaCount;
    private int lastAccountId;

    /** Removals must be of one instrument, and take effect only at the end. */
    PendingChanges(PositionTable table, AccountChanges changes, IntPredicate accountFilter) {
        this.table = table;
        this.changes = changes;
        this.accountFilter = accountFilter;
        reader = changes.openReader(0);
    }

    /** Reads up to {@code maxAccountCount} further accounts. Returns whether all changes are applied. */
    boolean applyStep(int maxAccountCount) {
        for (int count = 0; count < maxAccountCount; count++) {
            lastAccountId = reader.advanceAccount();
            if (lastAccountId == 0) {
                flushDeltas();
                table.removeRows(removedInstrumentId, removedAccountIds.build().toArray());
                return true;
            }
            if (!appliedAccountIds.isEmpty() && appliedAccountIds.first() == lastAccountId) {
                appliedAccountIds.pollFirst();
            } else if (accountFilter.test(lastAccountId)) {
                reader.readChanges(this);
            }
        }
        flushDeltas();
        return false;
    }

    /** Requires an account of this shard. */
    void applyAccount(int accountId) {
        if (accountId > lastAccountId && !appliedAccountIds.contains(accountId)) {
            AccountChanges.Reader single = changes.openReader(accountId);
            if (single.advanceAccount() == accountId) {
                appliedAccountIds.add(accountId);
                single.readChanges(this);
                flushDeltas();
            }
        }
    }

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        int offset = deltaCount * PositionTable.DELTA_LENGTH;
        Shard.writeDelta(deltas, offset, key, RowDates.pack(tradeDate, tradeDate), quantity, cashHigh, cashLow);
        if (++deltaCount == GroupLookup.MAX_KEY_COUNT) {
            flushDeltas();
        }
    }

    @Override
    public void removeRow(long key) {
        removedInstrumentId = RowKey.getInstrumentId(key);
        removedAccountIds.add(RowKey.getAccountId(key));
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        throw new UnsupportedOperationException("pending changes cannot clear the opening of row " + key);
    }

    private void flushDeltas() {
        table.addDeltas(deltas, 0, deltaCount);
        deltaCount = 0;
    }
}
