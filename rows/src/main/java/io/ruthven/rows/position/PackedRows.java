package io.ruthven.rows.position;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Rows that are kept only as the encoded parts of a cut, each until it is rendered. One thread adds them all first. */
public final class PackedRows implements CutRows {
    private final List<byte @Nullable []> chunks = new ArrayList<>();
    private final RowBatch pendingRows = new RowBatch();
    private final ByteWriter writer = new ByteWriter();
    private final long[] bucketDigests = new long[Slices.BUCKET_COUNT];
    private final LongConsumer growthCheck;
    private long membershipDigest;
    private long rowCount;

    PackedRows(LongConsumer growthCheck) {
        this.growthCheck = growthCheck;
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    /** The caller must not modify the result. */
    public long[] getBucketDigests() {
        return bucketDigests;
    }

    @Override
    public SliceSummary getSummary(long accountDigest) {
        return new SliceSummary(
                rowCount,
                RowDigest.sumBuckets(bucketDigests, 0, 1),
                RowDigest.addTerms(membershipDigest, accountDigest));
    }

    @Override
    public void encodeRows(long firstRow, int count, ByteWriter output) {
        if (firstRow % RowCodec.CHUNK_ROW_COUNT != 0
                || count != Math.min(RowCodec.CHUNK_ROW_COUNT, rowCount - firstRow)) {
            throw new IllegalArgumentException(
                    "firstRow " + firstRow + " and count " + count + " are not one part of " + rowCount + " rows");
        }
        byte[] chunk = Objects.requireNonNull(takeChunk((int) (firstRow / RowCodec.CHUNK_ROW_COUNT)));
        output.writeRaw(chunk, 0, chunk.length);
    }

    @Override
    public synchronized void close() {
        chunks.clear();
    }

    /** Requires ascending keys. */
    void addRow(long key, long quantity, long cashHigh, long cashLow) {
        int bucket = Slices.getBucket(RowKey.getAccountId(key));
        bucketDigests[bucket] =
                RowDigest.addTerms(bucketDigests[bucket], RowDigest.computeRowTerm(key, quantity, cashHigh, cashLow));
        membershipDigest = RowDigest.addTerms(membershipDigest, RowDigest.computeMembershipTerm(key));
        pendingRows.addRow(key, quantity, cashHigh, cashLow);
        if (pendingRows.getRowCount() == RowCodec.CHUNK_ROW_COUNT) {
            endChunk();
        }
    }

    /** Must also follow the last row. */
    synchronized void endChunk() {
        if (pendingRows.getRowCount() > 0) {
            rowCount += pendingRows.getRowCount();
            growthCheck.accept(rowCount);
            writer.clear();
            RowCodec.encodeRows(pendingRows, writer);
            chunks.add(writer.toByteArray());
            pendingRows.clear();
        }
    }

    private synchronized byte @Nullable [] takeChunk(int index) {
        return chunks.set(index, null);
    }
}
