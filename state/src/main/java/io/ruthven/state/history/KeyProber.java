package io.ruthven.state.history;

import org.jspecify.annotations.Nullable;

/** Looks up the keys of a history without a lock, while its owner goes on appending. One thread uses it at a time. */
public interface KeyProber {
    /**
     * Stores in {@code mayBeOld} whether each of the first {@code count} hashes may be that of any but the newest keys.
     * Returns a filter, for the owner, that covers every key with which they were not compared.
     */
    KeyFilter probeKeys(long[] hashes, int count, boolean[] mayBeOld);

    /** Stores in {@code mayBeNew} whether each hash seems to be that of one of the newest keys. It may miss some. */
    void probeNewKeys(long[] hashes, int count, boolean[] mayBeNew);

    /** Returns false if no key that was appended before this call has this hash. */
    boolean mayContain(long hash);

    /** Announces lookups of the first {@code count} hashes, so that {@link #find} can combine their reads. */
    default void planReads(long[] hashes, int count) {}

    /** Returns whether {@link #find} would probably read from disk. */
    boolean needsRead(long hash);

    /**
     * Returns the record of an open trade date with this key, which is valid until the next call. Null does not imply
     * that the key is absent: a read may have failed, or not been allowed.
     *
     * @param maxReadBlockCount 0 searches memory only; more than 1 allows reading ahead for the following lookups
     */
    @Nullable
    HistoryRecord find(long hash, byte[] key, int offset, int length, int maxReadBlockCount);
}
