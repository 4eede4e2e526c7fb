package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.rows.collection.IdBitmap;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a replay, apart from the rows of its checkpoint, which are streamed past them at the end. The table then
 * holds only the changed rows. Amounts add modulo 2^64 and 2^128, so a difference may exceed the range of a row. One
 * thread at a time uses an instance.
 */
public final class RowOverlay {
    private final IdBitmap instrumentsWithRemovals = new IdBitmap();

    /** By instrument, the sorted accounts of each removal. */
    private final Map<Integer, List<int[]>> removals = new HashMap<>();

    /** From now on {@code emptyTable} skips the rows of a checkpoint, and sums the changes. */
    public RowOverlay(PositionStore emptyTable) {
        emptyTable.setOverlay(this);
    }

    /**
     * Returns the rows of the checkpoint with the changes. It blocks for {@code checkpointRows}.
     *
     * @param checkpointRows what {@link PositionSnapshot#writeTo} wrote, or null for the empty state
     * @param changes a snapshot of the table
     * @param growthCheck receives the growing row count, and may throw to end the merge
     */
    public PackedRows mergeRows(
            @Nullable InputStream checkpointRows, PositionSnapshot changes, LongConsumer growthCheck)
            throws IOException {
        PackedRows result = new PackedRows(growthCheck);
        Merge merge = new Merge(changes, result);
        if (checkpointRows != null) {
            CheckpointRows.readRows(
                    checkpointRows,
                    (rows, row, dates) -> {
                        if (!isRemoved(rows.getAccountId(row), rows.getInstrumentId(row))) {
                            merge.addBaseRow(rows, row);
                        }
                    },
                    () -> {});
        }
        merge.addChangesBelow(Long.MAX_VALUE);
        result.endChunk();
        return result;
    }

    void addRemoval(int instrumentId, int[] sortedAccountIds) {
        instrumentsWithRemovals.addId(instrumentId);
        removals.computeIfAbsent(instrumentId, id -> new ArrayList<>()).add(sortedAccountIds);
    }

    private boolean isRemoved(int accountId, int instrumentId) {
        return instrumentsWithRemovals.containsId(instrumentId)
                && Objects.requireNonNull(removals.get(instrumentId)).stream()
                        .anyMatch(accountIds -> Arrays.binarySearch(accountIds, accountId) >= 0);
    }

    /** A cursor over the changes that follows the rows of the checkpoint. */
    private static final class Merge {
        private final PositionSnapshot changes;
        private final PackedRows result;
        private final RowBatch batch = new RowBatch();
        private long readCount;
        private int index = -1;

        /** That of the change at {@link #index}, or {@link Long#MAX_VALUE} after the last. */
        private long nextKey;

        Merge(PositionSnapshot changes, PackedRows result) {
            this.changes = changes;
            this.result = result;
            advance();
        }

        void addBaseRow(RowBatch rows, int row) {
            long key = rows.getKey(row);
            addChangesBelow(key);
            if (nextKey != key) {
                result.addRow(key, rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
                return;
            }
            long cashLow = rows.getCashLow(row) + batch.getCashLow(index);
            long carry = Long.compareUnsigned(cashLow, rows.getCashLow(row)) < 0 ? 1 : 0;
            result.addRow(
                    key,
                    rows.getQuantity(row) + batch.getQuantity(index),
                    rows.getCashHigh(row) + batch.getCashHigh(index) + carry,
                    cashLow);
            advance();
        }

        void addChangesBelow(long endKey) {
            while (nextKey < endKey) {
                result.addRow(nextKey, batch.getQuantity(index), batch.getCashHigh(index), batch.getCashLow(index));
                advance();
            }
        }

        private void advance() {
            if (++index == batch.getRowCount() && readCount < changes.getRowCount()) {
                int count = (int) Math.min(RowCodec.CHUNK_ROW_COUNT, changes.getRowCount() - readCount);
                batch.clear();
                changes.copyRows(readCount, count, batch);
                readCount += count;
                index = 0;
            }
            nextKey = index < batch.getRowCount() ? batch.getKey(index) : Long.MAX_VALUE;
        }
    }
}
