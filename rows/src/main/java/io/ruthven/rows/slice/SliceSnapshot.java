package io.ruthven.rows.slice;

import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.section.IdSection;

/** The accounts and rows of a slice at one log position. Immutable and thread-safe. */
public record SliceSnapshot(IdSection accounts, PositionSnapshot rows, ChangeDigests changeDigests)
        implements AutoCloseable {
    /** Returns the incrementally kept summary, also after {@link #close}. */
    public SliceSummary getSummary() {
        return rows.getSummary(accounts.getAccountDigest());
    }

    /** Returns what a report of this snapshot must state. Only the slice's own buckets have had changes. */
    public long getChangeDigest() {
        return changeDigests.getSliceDigest(0, 1);
    }

    /** Computes the summary from every row and account. */
    public SliceSummary recomputeSummary() {
        return rows.recomputeSummary(accounts.recomputeAccountDigest());
    }

    /** Ends the copying of the slice's pages on write. Idempotent. */
    @Override
    public void close() {
        rows.close();
    }
}
