package io.ruthven.state.history;

/** A set of key hashes in memory, with false positives. These differ between replicas, so no result depends on them. */
public interface KeyFilter {
    /** Loads the memory for the first {@code count} hashes with overlapping cache misses. Best for 32 to 256. */
    void prefetch(long[] hashes, int count);

    /** Returns false if no key in the set has this hash. */
    boolean mayContain(long hash);
}
