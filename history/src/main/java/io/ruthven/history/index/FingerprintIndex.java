package io.ruthven.history.index;

import io.ruthven.state.history.KeyFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The owner's view of the index: an active memtable, frozen memtables that await their merge, and the packed table. */
public final class FingerprintIndex {
    private static final int MAX_FROZEN_MEMTABLES = 4;
    private static final int MAX_SPARE_MEMTABLES = 3;

    private final int memtableSlotCount;
    private final int chunkBytes;
    private final Executor owner;
    private final Executor worker;
    private final Consumer<Memtable> onFrozen;
    private final TablePrefetcher prefetcher = new TablePrefetcher();
    private final Queue<Memtable> spares = new ArrayDeque<>();
    private Merger merger;
    private Memtable active;
    private volatile FrozenEntries frozen = new FrozenEntries(new Memtable[0], PackedTable.EMPTY);
    private volatile KeyFilter newKeyFilter = new NewKeyFilter();
    private boolean merging;
    private volatile boolean mergeUrgent;
    private int firstOpenDate = Integer.MIN_VALUE;
    private int mergedFirstOpenDate = Integer.MIN_VALUE;

    /** Java has no prefetch instruction; this store keeps the compiler from removing the loads that stand in for it. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * Creates an empty index.
     *
     * @param worker one thread
     * @param onFrozen runs on the owner; the memtable is intact for the tasks that it submits to {@code worker}
     */
    public FingerprintIndex(
            int memtableSlotCount, int chunkBytes, Executor owner, Executor worker, Consumer<Memtable> onFrozen) {
        this.memtableSlotCount = memtableSlotCount;
        this.chunkBytes = chunkBytes;
        this.owner = owner;
        this.worker = worker;
        this.onFrozen = onFrozen;
        this.merger = new Merger(chunkBytes);
        this.active = new Memtable(memtableSlotCount);
        spares.add(new Memtable(memtableSlotCount));
        // A checkpoint can freeze a memtable directly after a full one was frozen.
        spares.add(new Memtable(memtableSlotCount));
    }

    /** Fills an empty index, on the calling thread, from files in block order. A failure leaves it empty. */
    public void loadFiles(List<IndexFileReader> files) {
        List<Run> runs = new ArrayList<>();
        files.forEach(file -> runs.addAll(file.readRuns(firstOpenDate)));
        merger = new Merger(chunkBytes);
        merger.beginMerge(runs, firstOpenDate);
        PackedTable loaded = PackedTable.EMPTY;
        while (!merger.isDone()) {
            loaded = merger.runStep();
        }
        merger.endMerge();
        frozen = frozen.withTable(loaded);
        mergedFirstOpenDate = firstOpenDate;
    }

    public void prefetch(long[] hashes, int count) {
        prefetchSink = active.prefetch(hashes, count) + frozen.prefetch(prefetcher, hashes, count);
    }

    /** Replaces the contents of {@code candidates} with the blocks that may hold a key with this hash. */
    public void findCandidates(long hash, Candidates candidates) {
        candidates.clear();
        active.findCandidates(hash, candidates);
        frozen.findCandidates(hash, candidates);
    }

    /** Returns a filter for the entries of the active memtable and all later ones. */
    public KeyFilter getNewKeyFilter() {
        return newKeyFilter;
    }

    /** Returns a filter for all entries but those of the active memtable, for use by one other thread. */
    public KeyFilter createOldKeyFilter() {
        return new OldKeyFilter(() -> frozen);
    }

    public void insert(long hash, long block, int tradeDate) {
        if (!active.hasCapacity(block)) {
            freezeMemtable();
        }
        active.insert(hash, block, tradeDate);
        if (active.getEntryCount() == memtableSlotCount / 4 && spares.isEmpty()) {
            // Half of the capacity is used and the merge has not returned a memtable yet.
            mergeUrgent = merging;
            worker.execute(() -> offerSpare(new Memtable(memtableSlotCount)));
        }
    }

    /** Hands the active memtable to the worker, unless it is empty. */
    public void freezeMemtable() {
        if (active.getEntryCount() == 0) {
            return;
        }
        onFrozen.accept(active);
        frozen = frozen.withMemtable(active);
        active = spares.isEmpty() ? new Memtable(memtableSlotCount) : spares.remove();
        newKeyFilter = new NewKeyFilter();
        startMergeIfNeeded();
    }

    public void closeDatesBefore(int tradeDate) {
        firstOpenDate = Math.max(firstOpenDate, tradeDate);
        startMergeIfNeeded();
    }

    public int getFirstOpenDate() {
        return firstOpenDate;
    }

    public boolean isBacklogged() {
        return frozen.getMemtableCount() > MAX_FROZEN_MEMTABLES;
    }

    /** Returns true while entries arrive about as fast as the worker merges them. Thread-safe. */
    public boolean isMergeUrgent() {
        return mergeUrgent;
    }

    public long getMemoryBytes() {
        int memtableCount = 1 + frozen.getMemtableCount() + spares.size();
        return frozen.getTable().getMemoryBytes() + (long) memtableCount * memtableSlotCount * Long.BYTES;
    }

    private void startMergeIfNeeded() {
        boolean datesClosed =
                mergedFirstOpenDate != firstOpenDate && !frozen.getTable().isEmpty();
        if (merging || (frozen.getMemtableCount() == 0 && !datesClosed)) {
            return;
        }
        merging = true;
        int closureDate = firstOpenDate;
        mergedFirstOpenDate = closureDate;
        List<Memtable> inputs = frozen.getMemtables();
        worker.execute(() -> {
            merger.beginMerge(inputs.stream().map(Run::fromMemtable).toList(), closureDate);
            runMergeStep(inputs);
        });
    }

    /** Runs on the worker. The round trip through the owner proves that none of its probes still reads a replaced chunk. */
    private void runMergeStep(List<Memtable> inputs) {
        PackedTable updated = merger.runStep();
        boolean done = merger.isDone();
        owner.execute(() -> {
            frozen = frozen.withTable(updated);
            if (done) {
                finishMerge(inputs);
            } else {
                worker.execute(() -> runMergeStep(inputs));
            }
        });
    }

    private void finishMerge(List<Memtable> inputs) {
        frozen = frozen.withoutOldestMemtables(inputs.size());
        merging = false;
        mergeUrgent = frozen.getMemtableCount() > 0;
        worker.execute(() -> {
            merger.endMerge();
            for (Memtable memtable : inputs) {
                memtable.clear();
                offerSpare(memtable);
            }
        });
        startMergeIfNeeded();
    }

    private void offerSpare(Memtable memtable) {
        owner.execute(() -> {
            if (spares.size() < MAX_SPARE_MEMTABLES) {
                spares.add(memtable);
            }
        });
    }

    /** Probes one memtable while that is active, and the whole index afterwards. */
    private final class NewKeyFilter implements KeyFilter {
        private final Candidates candidates = new Candidates();

        @Override
        public void prefetch(long[] hashes, int count) {
            prefetchSink = active.prefetch(hashes, count);
        }

        @Override
        public boolean mayContain(long hash) {
            if (this == newKeyFilter) {
                candidates.clear();
                active.findCandidates(hash, candidates);
            } else {
                findCandidates(hash, candidates);
            }
            return candidates.getCount() > 0;
        }
    }
}
