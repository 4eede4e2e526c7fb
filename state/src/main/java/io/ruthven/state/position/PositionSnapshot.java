package io.ruthven.state.position;

import io.ruthven.protocol.cut.RowBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;

/**
 * All rows at one log position, in key order whatever the shard count. Immutable and thread-safe. While it is open,
 * the first write to each page copies that page, so its owner closes it as soon as the last reader has finished.
 */
public final class PositionSnapshot implements AutoCloseable {
    private final ShardSnapshot[] shards;
    private final long rowCount;
    private volatile boolean closed;

    PositionSnapshot(ShardSnapshot[] shards) {
        this.shards = shards;
        long total = 0;
        for (ShardSnapshot shard : shards) {
            total += shard.getRowCount();
        }
        rowCount = total;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Appends {@code count} rows to {@code output}, starting at index {@code firstRow} of the key order. */
    public void copyRows(long firstRow, int count, RowBatch output) {
        output.reserve(count);
        mergeRows(
                firstRow,
                count,
                (slab, base, slot, runLength) ->
                        output.addRows(slab, base + slot, Page.getValueOffset(base, slot), runLength));
    }

    /** Writes the checkpoint form that {@link PositionStore#readFrom} loads. It depends on the rows alone. */
    public void writeTo(OutputStream output) throws IOException {
        CheckpointRows.write(this, output);
    }

    @Override
    public void close() {
        closed = true;
        for (ShardSnapshot shard : shards) {
            shard.pin().release();
        }
    }

    /** Merges the shards. An account lives in one shard, so each step moves a run of rows instead of one row. */
    void mergeRows(long firstRow, int count, ShardCursor.RunConsumer consumer) {
        Objects.checkFromIndexSize(firstRow, count, rowCount);
        long firstKey = findBoundary(firstRow);
        ShardCursor[] cursors = new ShardCursor[shards.length];
        for (int index = 0; index < cursors.length; index++) {
            cursors[index] = new ShardCursor(shards[index], firstKey);
        }
        for (int remaining = count; remaining > 0; ) {
            if (closed) {
                throw new IllegalStateException("the position snapshot is closed");
            }
            remaining -= emitLowestRun(cursors, remaining, consumer);
        }
    }

    private static int emitLowestRun(ShardCursor[] cursors, int maxRowCount, ShardCursor.RunConsumer consumer) {
        ShardCursor lowest = cursors[0];
        long secondLowestKey = Page.NO_KEY;
        for (int index = 1; index < cursors.length; index++) {
            ShardCursor cursor = cursors[index];
            secondLowestKey = Math.min(secondLowestKey, Math.max(cursor.getKey(), lowest.getKey()));
            if (cursor.getKey() < lowest.getKey()) {
                lowest = cursor;
            }
        }
        return lowest.emitRun(secondLowestKey, maxRowCount, consumer);
    }

    /** Bisects the key space for a key with exactly {@code rowIndex} rows below it, so chunks render independently. */
    private long findBoundary(long rowIndex) {
        long low = 0;
        long high = Page.NO_KEY;
        while (low < high) {
            long middle = (low + high) >>> 1;
            long countBelow = 0;
            for (ShardSnapshot shard : shards) {
                countBelow += shard.countRowsBelow(middle);
            }
            if (countBelow == rowIndex) {
                return middle;
            } else if (countBelow < rowIndex) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
