package io.ruthven.rows.position;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.LongBuffer;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/**
 * All rows at one log position, in key order whatever the shard count. Immutable and thread-safe. While it is open,
 * the first write to each page copies that page, so its owner closes it as soon as the last reader has finished.
 */
public final class PositionSnapshot implements CutRows {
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

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public SliceSummary getSummary(long accountDigest) {
        return sumSummaries(accountDigest, ShardSnapshot::summary);
    }

    /** Like {@link #getSummary}, but reads every row. */
    public SliceSummary recomputeSummary(long accountDigest) {
        SliceSummary summary = sumSummaries(accountDigest, ShardSnapshot::recomputeSummary);
        checkOpen();
        return summary;
    }

    /** Returns the rows of {@code instrumentId}, or all for 0. It reads one word of each page, and the pages that may match. */
    public RowScan scanInstrument(int instrumentId) {
        checkOpen();
        return new RowScan(shards, 0, Page.NO_KEY - 1, instrumentId);
    }

    /** Returns the rows of an account, or only that of {@code instrumentId} if it is not 0. */
    public RowScan scanAccount(int accountId, int instrumentId) {
        checkOpen();
        return new RowScan(
                new ShardSnapshot[] {shards[PositionStore.getShardIndex(accountId, shards.length)]},
                RowKey.pack(accountId, instrumentId),
                RowKey.pack(accountId, instrumentId == 0 ? Integer.MAX_VALUE : instrumentId),
                0);
    }

    /** Returns an upper bound on the memory that writes have copied because this snapshot is open. */
    public long getCopiedBytes() {
        long pageCount = 0;
        for (ShardSnapshot shard : shards) {
            pageCount += shard.pin().countCopiedPages();
        }
        return pageCount * Page.BYTES;
    }

    /** Appends {@code count} rows to {@code output}, starting at index {@code firstRow} of the key order. */
    public void copyRows(long firstRow, int count, RowBatch output) {
        output.reserve(count);
        mergeRows(firstRow, count, (cursor, runLength) -> cursor.decodeRows(runLength, output));
    }

    /** Replaces the contents of {@code output} with the rows of {@link #copyRows}. */
    void readDatedRows(long firstRow, int count, DatedRows output) {
        LongBuffer dates = LongBuffer.wrap(output.dates);
        output.rows.clear();
        mergeRows(firstRow, count, (cursor, runLength) -> {
            cursor.decodeRows(runLength, output.rows);
            cursor.copyDates(runLength, dates);
        });
    }

    /** Appends the same rows as {@link #copyRows}, in the encoding of a cut. */
    @Override
    public void encodeRows(long firstRow, int count, ByteWriter output) {
        ChunkWriter chunk = new ChunkWriter(output, count);
        if (shards.length == 1) {
            Objects.checkFromIndexSize(firstRow, count, rowCount);
            shards[0].writeRows((int) firstRow, count, chunk);
            checkOpen();
        } else {
            mergeRows(firstRow, count, (cursor, runLength) -> cursor.writeRows(runLength, chunk));
        }
    }

    /** Writes the checkpoint form that {@link PositionStore#readFrom} loads. It depends on the rows alone. */
    public void writeTo(OutputStream output, int stateMachineVersion, int firstOpenEpochDay) throws IOException {
        CheckpointRows.write(this, output, stateMachineVersion, firstOpenEpochDay);
    }

    @Override
    public void close() {
        closed = true;
        for (ShardSnapshot shard : shards) {
            shard.pin().release();
        }
    }

    /** Merges the shards. An account lives in one shard, so each step moves a run of rows instead of one row. */
    void mergeRows(long firstRow, int count, ObjIntConsumer<ShardCursor> consumer) {
        Objects.checkFromIndexSize(firstRow, count, rowCount);
        long firstKey = BoundarySearch.findBoundary(shards, firstRow);
        ShardCursor[] cursors = new ShardCursor[shards.length];
        for (int index = 0; index < cursors.length; index++) {
            cursors[index] = new ShardCursor(shards[index], firstKey);
        }
        for (int remaining = count; remaining > 0; ) {
            checkOpen();
            ShardCursor cursor = findLowestCursor(cursors);
            int runLength = Math.min(remaining, cursor.countRunRows());
            consumer.accept(cursor, runLength);
            cursor.advance(runLength);
            remaining -= runLength;
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the position snapshot is closed");
        }
    }

    private SliceSummary sumSummaries(long accountDigest, Function<ShardSnapshot, SliceSummary> summaryFunction) {
        long rowDigest = 0;
        long membershipDigest = accountDigest;
        for (ShardSnapshot shard : shards) {
            SliceSummary summary = summaryFunction.apply(shard);
            rowDigest = RowDigest.addTerms(rowDigest, summary.rowDigest());
            membershipDigest = RowDigest.addTerms(membershipDigest, summary.membershipDigest());
        }
        return new SliceSummary(rowCount, rowDigest, membershipDigest);
    }

    private static ShardCursor findLowestCursor(ShardCursor[] cursors) {
        ShardCursor lowest = cursors[0];
        for (ShardCursor cursor : cursors) {
            if (cursor.getAccountId() < lowest.getAccountId()) {
                lowest = cursor;
            }
        }
        return lowest;
    }
}
