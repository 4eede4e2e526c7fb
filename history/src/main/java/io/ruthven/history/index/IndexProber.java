package io.ruthven.history.index;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import java.lang.invoke.VarHandle;
import java.util.function.Supplier;

/**
 * Probes the index from a thread other than the owner, without a lock. As in a seqlock, a probe is valid if its {@link
 * IndexView} was not replaced meanwhile. Otherwise it may have read a recycled array, and is repeated.
 */
public final class IndexProber {
    private final Supplier<IndexView> currentView;
    private final TablePrefetcher prefetcher = new TablePrefetcher();
    private final Candidates candidates = new Candidates();

    IndexProber(Supplier<IndexView> currentView) {
        this.currentView = currentView;
    }

    /** Implements {@link io.ruthven.state.history.KeyProber#probeKeys}. */
    public KeyFilter probeKeys(long[] hashes, int count, boolean[] mayBeOld) {
        IndexView view;
        do {
            view = currentView.get();
            try {
                probeFrozenEntries(view.frozen(), hashes, count, mayBeOld);
            } catch (IndexOutOfBoundsException e) {
                rethrowUnlessReplaced(view, e);
            }
        } while (isReplaced(view));
        return view.newKeys();
    }

    /** Implements {@link io.ruthven.state.history.KeyProber#probeNewKeys}. */
    public void probeNewKeys(long[] hashes, int count, boolean[] mayBeNew) {
        Memtable active = currentView.get().active();
        if (count > 1) {
            Prefetch.keepLoads(active.prefetch(hashes, count));
        }
        for (int index = 0; index < count; index++) {
            candidates.clear();
            active.findCandidates(hashes[index], candidates);
            mayBeNew[index] = !candidates.isEmpty();
        }
    }

    /** Returns the blocks and runs that may hold a key with this hash. They are valid until the next call. */
    public Candidates findCandidates(long hash) {
        IndexView view;
        do {
            view = currentView.get();
            candidates.clear();
            try {
                view.active().scanSlots(hash, candidates);
                view.frozen().findCandidates(hash, candidates);
            } catch (IndexOutOfBoundsException e) {
                rethrowUnlessReplaced(view, e);
            }
        } while (isReplaced(view));
        return candidates;
    }

    private void probeFrozenEntries(FrozenEntries frozen, long[] hashes, int count, boolean[] mayBeOld) {
        if (count > 1) {
            Prefetch.keepLoads(frozen.prefetch(prefetcher, hashes, count));
        }
        for (int index = 0; index < count; index++) {
            candidates.clear();
            frozen.findCandidates(hashes[index], candidates);
            mayBeOld[index] = !candidates.isEmpty();
        }
    }

    private void rethrowUnlessReplaced(IndexView view, IndexOutOfBoundsException failure) {
        if (!isReplaced(view)) {
            throw failure;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each publication is a new instance.
    private boolean isReplaced(IndexView view) {
        VarHandle.loadLoadFence();
        return currentView.get() != view;
    }
}
