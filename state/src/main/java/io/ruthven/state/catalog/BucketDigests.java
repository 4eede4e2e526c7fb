package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;

/** The row digest of each bucket, or the change that some deltas make to it. One thread uses an instance at a time. */
public final class BucketDigests {
    private final long[] digests = new long[Slices.BUCKET_COUNT];

    /** Adds a {@link RowDigest#computeRowTerm} of one of the bucket's rows. */
    public void addTerm(int bucket, long term) {
        digests[bucket] = RowDigest.addTerms(digests[bucket], term);
    }

    /** Adds a row, or a change of one, in unscaled units. */
    public void addAmounts(int accountId, int instrumentId, long quantity, long cashHigh, long cashLow) {
        addTerm(
                Slices.getBucket(accountId),
                RowDigest.computeRowTerm(RowKey.pack(accountId, instrumentId), quantity, cashHigh, cashLow));
    }

    public void addAll(BucketDigests changes) {
        Arrays.setAll(digests, bucket -> RowDigest.addTerms(digests[bucket], changes.digests[bucket]));
    }

    /** Returns a copy, indexed by bucket. */
    public long[] toArray() {
        return digests.clone();
    }

    public long getSliceDigest(int slice, int sliceCount) {
        return RowDigest.sumBuckets(digests, slice, sliceCount);
    }

    void encode(ByteWriter writer) {
        Arrays.stream(digests).forEach(writer::writeVarLong);
    }

    void decode(ByteReader reader) {
        Arrays.setAll(digests, bucket -> reader.readVarLong());
    }
}
