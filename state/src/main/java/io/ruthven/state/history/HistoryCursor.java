package io.ruthven.state.history;

import org.jspecify.annotations.Nullable;

/** Iterates over history records in append order. It holds no resource and needs no closing. */
@FunctionalInterface
public interface HistoryCursor {
    /**
     * Returns the next record, which is valid until the next call, or null at the end of the range.
     *
     * @throws HistoryDeletedException if the next record may be in a segment that is no longer retained
     */
    @Nullable
    HistoryRecord readNext();
}
