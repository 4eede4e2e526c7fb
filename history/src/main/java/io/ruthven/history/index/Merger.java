package io.ruthven.history.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges memtables into the packed table, one chunk per step. Each step yields a usable table and frees the old chunks
 * that it has passed, so a merge needs a few spare arrays rather than a second copy of the index. Belongs to the worker.
 */
final class Merger {
    private static final int MAX_FREE_ARRAYS = 2;

    private record Input(Memtable memtable, Run run) {}

    private final IndexSettings settings;
    private final List<Input> inputs = new ArrayList<>();
    private final Deque<byte[]> freeArrays = new ArrayDeque<>();
    private final List<Chunk> newChunks = new ArrayList<>();

    /** Chunks that this step has passed. The owner may read them until it has installed the step's table. */
    private List<Chunk> retiredChunks = List.of();

    private PointerMap pointerMap = PointerMap.EMPTY;

    /** Null between merges. */
    private @Nullable ChunkBuilder builder;

    /** Whether this merge closes dates. After any other the table grows again, so it keeps the arrays that it frees. */
    private boolean releasingMemory;

    private int firstOpenDate = Integer.MIN_VALUE;

    Merger(IndexSettings settings) {
        this.settings = settings;
    }

    /** Continues from the chunks of a loaded table. */
    void restoreTable(List<Chunk> chunks) {
        newChunks.addAll(chunks);
        pointerMap = chunks.isEmpty() ? PointerMap.EMPTY : chunks.get(0).getPointerMap();
    }

    /** Adds a memtable, which was written as {@code run}, to the next merge. */
    void addInput(Memtable memtable, Run run) {
        inputs.add(new Input(memtable, run));
    }

    /** Starts to add the inputs and to drop the blocks without a date from {@code openDate} on. */
    void beginMerge(int openDate) {
        releasingMemory = openDate != firstOpenDate;
        firstOpenDate = openDate;
        List<Run> runs = inputs.stream().map(Input::run).toList();
        pointerMap = pointerMap.addRuns(runs, firstOpenDate, settings.maxBlockPointerCount());
        if (!pointerMap.isEmpty()) {
            Layout layout = pointerMap.chooseLayout();
            List<RunCursor> cursors = inputs.stream().map(this::openCursor).toList();
            Slice firstSlice = new Slice(layout, settings.chunkBytes(), 0);
            builder = new ChunkBuilder(pointerMap, cursors, newChunks, firstSlice, layout.getBucketCount());
        }
        inputs.clear();
        newChunks.clear();
    }

    boolean isDone() {
        return builder == null;
    }

    /** Returns the fraction of the fingerprints that the merge has passed. Follows {@link #runStep}. */
    double getProgress() {
        return isDone()
                ? 1
                : Math.scalb(
                        (double) newChunks.get(newChunks.size() - 1).getLastFingerprint(), -Layout.FINGERPRINT_BITS);
    }

    /** Builds one chunk and returns the table with it. The previous step's table must have replaced older ones. */
    PackedTable runStep() {
        recycleRetiredChunks();
        ChunkBuilder current = builder;
        if (current == null) {
            return PackedTable.EMPTY;
        }
        List<Chunk> oldChunks = List.copyOf(current.getOldChunks());
        newChunks.add(current.buildChunk(this::allocateArray));
        retiredChunks =
                oldChunks.subList(0, oldChunks.size() - current.getOldChunks().size());
        if (current.isDone()) {
            builder = null;
        } else if (oldChunks.isEmpty()) {
            // A merge into an empty table has no old chunks that cover the remaining fingerprints.
            return PackedTable.EMPTY;
        }
        List<Chunk> chunks = new ArrayList<>(newChunks);
        chunks.addAll(current.getOldChunks());
        return new PackedTable(chunks);
    }

    /** Reuses the arrays that the last step has passed. Its table must have replaced older ones. */
    void recycleRetiredChunks() {
        retiredChunks.forEach(chunk -> freeArrays.push(chunk.getData()));
        retiredChunks = List.of();
        while (releasingMemory && freeArrays.size() > MAX_FREE_ARRAYS) {
            freeArrays.pop();
        }
    }

    private RunCursor openCursor(Input input) {
        long[] slots = input.memtable().getSlots();
        return new RunCursor(pointerMap.translateBlocks(input.run()), slots, slots.length, () -> 0);
    }

    private byte[] allocateArray(int minLength) {
        return minLength <= settings.chunkBytes() && !freeArrays.isEmpty()
                ? freeArrays.pop()
                : settings.allocateChunk(minLength);
    }
}
