package io.ruthven.history.index;

import io.ruthven.state.history.KeyFilter;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;

/**
 * Probes the frozen entries from a thread other than the owner, without a lock. As in a seqlock, a probe is valid if
 * they were not replaced meanwhile. Otherwise it may have read a recycled array, and counts as a false positive.
 */
final class OldKeyFilter implements KeyFilter {
    private final Supplier<FrozenEntries> current;
    private final TablePrefetcher prefetcher = new TablePrefetcher();
    private final Candidates candidates = new Candidates();

    /** Keeps the compiler from removing prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    OldKeyFilter(Supplier<FrozenEntries> current) {
        this.current = current;
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        FrozenEntries entries = current.get();
        try {
            prefetchSink = entries.prefetch(prefetcher, hashes, count);
        } catch (IndexOutOfBoundsException e) {
            rethrowUnlessReplaced(entries, e);
        }
    }

    @Override
    public boolean mayContain(long hash) {
        FrozenEntries entries = current.get();
        candidates.clear();
        try {
            entries.findCandidates(hash, candidates);
        } catch (IndexOutOfBoundsException e) {
            rethrowUnlessReplaced(entries, e);
        }
        return !candidates.isEmpty() || isReplaced(entries);
    }

    private void rethrowUnlessReplaced(FrozenEntries entries, IndexOutOfBoundsException failure) {
        if (!isReplaced(entries)) {
            throw failure;
        }
    }

    private boolean isReplaced(FrozenEntries entries) {
        VarHandle.loadLoadFence();
        return current.get() != entries;
    }
}
