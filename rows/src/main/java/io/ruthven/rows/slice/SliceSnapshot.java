package io.ruthven.rows.slice;

import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.section.IdSection;

/** The accounts and rows of a slice at one log position. Immutable and thread-safe. */
public record SliceSnapshot(IdSection accounts, PositionSnapshot rows) implements AutoCloseable {
    /** Returns the incrementally kept summary, also after {@link #close}. */
    public SliceSummary getSummary() {
        return rows.getSummary(accounts.getAccountDigest());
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
