package io.ruthven.state.history;

/** A set of key hashes in memory, with false positives. These differ between replicas, so no result depends on them. */
public interface KeyFilter {
    /** Loads the memory for the first {@code count} hashes with overlapping cache misses. Best for 32 to 256. */
    void prefetch(long[] hashes, int count);

    /** Returns false if no key in the set has this hash. */
    boolean mayContain(long hash);

    /** Returns the first index from {@code start} on whose hash passes {@link #mayContain}, or else {@code end}. */
    default int skipAbsentKeys(long[] hashes, int start, int end) {
        int index = start;
        while (index < end && !mayContain(hashes[index])) {
            index++;
        }
        return index;
    }
}
