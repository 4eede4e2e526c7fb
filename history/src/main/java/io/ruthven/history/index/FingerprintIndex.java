package io.ruthven.history.index;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The owner's view of the index: an active memtable, frozen memtables that await their merge, and the packed table. */
public final class FingerprintIndex {
    /** The limit of the entries that the packed table lacks, in full memtables. */
    private static final double MAX_UNMERGED_MEMTABLES = 3.5;

    /** Only checkpoints, which freeze a memtable before it is full, can reach this limit. */
    private static final int MAX_FROZEN_MEMTABLES = 8;

    private static final int MAX_SPARE_MEMTABLES = 3;

    private final int memtableSlotCount;
    private final Executor owner;
    private final Executor worker;
    private final Executor allocator;
    private final Supplier<IndexFileWriter> openFile;
    private final TablePrefetcher prefetcher = new TablePrefetcher();
    private final Queue<Memtable> spares = new ArrayDeque<>();
    private final Merger merger;

    private Memtable active;
    private FrozenEntries frozen = new FrozenEntries(new Memtable[0], PackedTable.EMPTY);
    private KeyFilter newKeyFilter = new NewKeyFilter();
    private volatile IndexView view;
    private @Nullable KeyFilter previousKeyFilter;
    private boolean merging;

    /** The entries that the current merge has freed capacity for, in proportion to the fingerprints that it has passed. */
    private long mergedEntryCount;

    private boolean spareRequested;
    private volatile boolean mergeUrgent;
    private volatile int firstOpenDate = Integer.MIN_VALUE;
    private int mergedFirstOpenDate = Integer.MIN_VALUE;

    /**
     * Creates an empty index.
     *
     * @param worker one thread
     * @param allocator creates a memtable while {@code worker} is busy, so that the owner takes no page faults
     * @param openFile returns, on the owner, the writer for the open segment, which only {@code worker} may use
     */
    public FingerprintIndex(
            IndexSettings settings,
            Executor owner,
            Executor worker,
            Executor allocator,
            Supplier<IndexFileWriter> openFile) {
        this.memtableSlotCount = settings.memtableSlotCount();
        this.owner = owner;
        this.worker = worker;
        this.allocator = allocator;
        this.openFile = openFile;

        this.merger = new Merger(settings);
        this.active = new Memtable(memtableSlotCount);
        this.view = new IndexView(frozen, active, newKeyFilter);
        spares.add(new Memtable(memtableSlotCount));
        // A checkpoint can freeze a memtable directly after a full one was frozen.
        spares.add(new Memtable(memtableSlotCount));
    }

    /** Installs what a load has built. A new filter invalidates any probe that another thread made before. */
    void restoreContents(List<Chunk> chunks) {
        merger.restoreTable(chunks);
        newKeyFilter = new NewKeyFilter();
        publishView(frozen.withTable(new PackedTable(chunks)));
        mergedFirstOpenDate = firstOpenDate;
    }

    public void prefetch(long[] hashes, int count) {
        Prefetch.keepLoads(active.prefetch(hashes, count) + frozen.prefetch(prefetcher, hashes, count));
    }

    /** Replaces the contents of {@code candidates} with the blocks and runs that may hold a key with this hash. */
    public void findCandidates(long hash, Candidates candidates) {
        findNewCandidates(hash, candidates);
        frozen.findCandidates(hash, candidates);
    }

    /** Thread-safe. */
    public IndexProber createProber() {
        return new IndexProber(this::getView);
    }

    IndexView getView() {
        return view;
    }

    public void insert(long hash, long block, int tradeDate) {
        if (!active.hasCapacity(block)) {
            freezeMemtable();
        }
        active.addEntry(hash, block, tradeDate);
        if (active.getEntryCount() >= memtableSlotCount / 4 && spares.isEmpty() && !spareRequested) {
            // Half of the capacity is used and the merge has not returned a memtable yet.
            mergeUrgent = merging;
            spareRequested = true;
            allocator.execute(() -> offerSpare(new Memtable(memtableSlotCount)));
        }
    }

    /** Does {@link #insert} for the hashes from {@code start} to {@code end} exclusive. */
    public void insertAll(long[] hashes, int start, int end, long block, int tradeDate) {

        int index = start;
        while (index < end) {
            insert(hashes[index], block, tradeDate);
            index = active.addToLastBlock(hashes, index + 1, end);
        }
    }

    /** Hands the active memtable to the worker, unless it is empty. */
    public void freezeMemtable() {
        if (active.isEmpty()) {
            return;
        }
        Memtable memtable = active;
        IndexFileWriter file = openFile.get();
        worker.execute(() -> merger.addInput(memtable, file.writeRun(memtable)));
        spareRequested = false;
        active = spares.isEmpty() ? new Memtable(memtableSlotCount) : spares.remove();
        previousKeyFilter = newKeyFilter;
        newKeyFilter = new NewKeyFilter();
        publishView(frozen.withMemtable(memtable));
        startMergeIfNeeded();
    }

    public void closeDatesBefore(int tradeDate) {
        firstOpenDate = Math.max(firstOpenDate, tradeDate);

        startMergeIfNeeded();
    }

    public int getFirstOpenDate() {
        return firstOpenDate;
    }

    /**
     * Returns whether the owner must wait for the worker. Each merge step frees capacity, so a wait does not last for a
     * whole merge, whose duration grows with the table.
     */
    public boolean isBacklogged() {
        long unmergedCount = frozen.getMemtableEntryCount() + active.getEntryCount() - mergedEntryCount;
        return merging
                && (unmergedCount > MAX_UNMERGED_MEMTABLES * active.getCapacity()
                        || frozen.getMemtableCount() > MAX_FROZEN_MEMTABLES);
    }

    /** Returns true while entries arrive about as fast as the worker merges them. Thread-safe. */
    public boolean isMergeUrgent() {
        return mergeUrgent;
    }

    public long getMemoryBytes() {
        int memtableCount = 1 + frozen.getMemtableCount() + spares.size();
        return frozen.getTable().getMemoryBytes() + (long) memtableCount * memtableSlotCount * Long.BYTES;
    }

    private void publishView(FrozenEntries entries) {
        frozen = entries;
        view = new IndexView(entries, active, newKeyFilter);
    }

    private void findNewCandidates(long hash, Candidates candidates) {
        candidates.clear();
        active.findCandidates(hash, candidates);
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
        recordMergeProgress(inputs, 0);
        worker.execute(() -> {
            merger.beginMerge(closureDate);
            runMergeStep(inputs);
        });
    }

    /** Runs on the worker. The round trip through the owner proves that none of its probes still reads a replaced chunk. */
    private void runMergeStep(List<Memtable> inputs) {
        PackedTable updated = merger.runStep();
        boolean done = merger.isDone();
        double progress = merger.getProgress();
        owner.execute(() -> {
            publishView(frozen.withTable(updated));
            if (done) {
                finishMerge(inputs);
            } else {
                recordMergeProgress(inputs, progress);
                worker.execute(() -> runMergeStep(inputs));
            }
        });
    }

    /** A merge that only closes dates takes as long as any other, so each holds back at least one memtable's capacity. */
    private void recordMergeProgress(List<Memtable> inputs, double progress) {
        long inputCount = inputs.stream().mapToLong(Memtable::getEntryCount).sum();
        mergedEntryCount = inputCount - (long) (Math.max(inputCount, active.getCapacity()) * (1 - progress));
    }

    private void finishMerge(List<Memtable> inputs) {
        publishView(frozen.withoutOldestMemtables(inputs.size()));
        merging = false;
        mergedEntryCount = 0;
        mergeUrgent = frozen.getMemtableCount() > 0;
        worker.execute(() -> {
            merger.recycleRetiredChunks();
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

    /** Probes its memtable. After that has frozen it probes the next too, or else everything. */
    private final class NewKeyFilter implements KeyFilter {
        private final Candidates candidates = new Candidates();

        @Override
        public void prefetch(long[] hashes, int count) {
            if (this == newKeyFilter) {
                Prefetch.keepLoads(active.prefetch(hashes, count));
            } else if (isNewestFrozen()) {
                Prefetch.keepLoads(active.prefetch(hashes, count)
                        + frozen.getNewestMemtable().prefetch(hashes, count));
            } else {
                FingerprintIndex.this.prefetch(hashes, count);
            }
        }

        @Override
        public boolean mayContain(long hash) {
            if (this == newKeyFilter) {
                findNewCandidates(hash, candidates);
            } else if (isNewestFrozen()) {
                findNewCandidates(hash, candidates);
                frozen.getNewestMemtable().findCandidates(hash, candidates);
            } else {
                findCandidates(hash, candidates);
            }
            return !candidates.isEmpty();
        }

        @Override
        public int skipAbsentKeys(long[] hashes, int start, int end) {
            int index = start;
            boolean isCurrent = this == newKeyFilter;
            while (index < end && ((isCurrent && !active.mayContain(hashes[index])) || !mayContain(hashes[index]))) {
                index++;
            }
            return index;
        }

        /** Memtables are merged oldest first, so the one that froze last remains while any does. */
        private boolean isNewestFrozen() {
            return this == previousKeyFilter && frozen.getMemtableCount() > 0;
        }
    }
}
