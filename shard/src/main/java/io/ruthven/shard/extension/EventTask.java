package io.ruthven.shard.extension;

import io.ruthven.rows.slice.Slice;

/** The work of a {@link ShardExtension} at one event of the feed. */
public interface EventTask {
    /**
     * Runs on the row thread of {@code slice}, concurrently with other slices, when {@code copy} is exactly at the event.
     * It skips a copy that is loading or has diverged, such as one that differs from the digest of this marker. Later
     * changes wait, so long work belongs on a snapshot. {@code copy} is valid only during the call.
     */
    void visitCopy(int slice, Slice copy);

    /** Runs on the loop after the last {@link #visitCopy}, whose effects it sees, in log order. */
    void finishEvent();
}
