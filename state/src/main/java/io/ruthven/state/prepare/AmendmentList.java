package io.ruthven.state.prepare;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import org.jspecify.annotations.Nullable;

/** The output of {@link AmendmentResolver} for one batch. */
final class AmendmentList {
    private static final int KEYS_PER_AMENDMENT = 3;

    private final @Nullable PreparedAmendment[] byCommandIndex;
    private final KeyFilter uncheckedKeys;

    /** The hashes of the keys that apply probes and inserts. */
    private final long[] hashes;

    private int hashCount;

    AmendmentList(int commandCount, int maxAmendmentCount, KeyFilter uncheckedKeys) {
        this.byCommandIndex = new PreparedAmendment[commandCount];
        this.hashes = new long[KEYS_PER_AMENDMENT * maxAmendmentCount];
        this.uncheckedKeys = uncheckedKeys;
    }

    void addAmendment(int commandIndex, PreparedAmendment amendment) {
        byCommandIndex[commandIndex] = amendment;
        hashes[hashCount++] = amendment.getIdHash();
        hashes[hashCount++] = amendment.getLinkHash();
        hashes[hashCount++] = amendment.getRevisionHash();
    }

    @Nullable
    PreparedAmendment findAmendment(int commandIndex) {
        return byCommandIndex[commandIndex];
    }

    /** Loads the amendments and the index memory of their keys, with overlapping cache misses. */
    void prefetchContents() {
        uncheckedKeys.prefetch(hashes, hashCount);
        long sum = 0;
        for (PreparedAmendment amendment : byCommandIndex) {
            sum += amendment == null ? 0 : amendment.prefetchContents();
        }
        Prefetch.keepLoads(sum);
    }
}
