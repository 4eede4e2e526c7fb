package io.ruthven.history.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs into the packed table in fingerprint order, one chunk per step. Each step yields a usable table and frees
 * the old chunks that it has passed, so a merge needs a few spare arrays rather than a second copy of the index. Most
 * merges copy old entries as bytes; only a change of layout or closed dates make them decode every entry.
 */
final class Merger {
    /** Chunks end at slice boundaries, so each leaves at most this share of its bytes unused. */
    private static final int MIN_SLICES_PER_CHUNK = 64;

    private static final int MAX_FREE_ARRAYS = 2;

    private final int chunkBytes;
    private final int maxBucketsPerSlice;
    private final List<BlockRange> blockRanges = new ArrayList<>();
    private final Deque<byte[]> freeArrays = new ArrayDeque<>();
    private final Deque<Chunk> oldChunks = new ArrayDeque<>();
    private final List<Chunk> newChunks = new ArrayList<>();

    /** Chunks that this step has passed. The owner may read them until it has installed the step's table. */
    private final List<Chunk> retiredChunks = new ArrayList<>();

    private Layout layout = Layout.choose(0, 0, 1);
    private List<Run> runs = List.of();
    private boolean decoding;

    /** The next slice to append, filled and sorted; null between merges. */
    private @Nullable Slice nextSlice;

    Merger(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        int maxBucketBytes = 2 * Layout.MIN_BUCKET_LOAD * Long.BYTES;
        this.maxBucketsPerSlice =
                Math.max(1, Integer.highestOneBit(chunkBytes / maxBucketBytes / MIN_SLICES_PER_CHUNK));
    }

    /** Starts to add {@code newRuns}, in block order, and to drop the blocks without a date from firstOpenDate on. */
    void beginMerge(List<Run> newRuns, int firstOpenDate) {
        newRuns.forEach(run -> blockRanges.add(run.getBlockRange()));
        boolean pruning = false;
        for (BlockRange range : blockRanges) {
            pruning |= range.markClosedBlocks(firstOpenDate);
        }
        runs = newRuns;
        if (pruning) {
            blockRanges.removeIf(range -> range.estimateLiveEntries() == 0);
            runs = newRuns.stream()
                    .filter(run -> run.getBlockRange().estimateLiveEntries() > 0)
                    .toList();
        }
        if (!blockRanges.isEmpty()) {
            oldChunks.addAll(newChunks);
            nextSlice = createFirstSlice(pruning);
        }
        newChunks.clear();
    }

    boolean isDone() {
        return nextSlice == null;
    }

    /** Builds one chunk and returns the table with it. The previous step's table must have replaced older ones. */
    PackedTable runStep() {
        recycleRetiredChunks();
        Slice slice = nextSlice;
        if (slice != null) {
            newChunks.add(buildChunk(slice));
        }
        if (oldChunks.isEmpty() && !isDone()) {
            // A merge into an empty table has no old chunks that cover the remaining fingerprints.
            return PackedTable.EMPTY;
        }
        List<Chunk> chunks = new ArrayList<>(newChunks);
        chunks.addAll(oldChunks);
        return new PackedTable(chunks);
    }

    /** Releases what the merge used. The last step's table must have replaced older ones. */
    void endMerge() {
        recycleRetiredChunks();
        runs = List.of();
    }

    private Slice createFirstSlice(boolean pruning) {
        Layout previous = layout;
        layout = Layout.choose(
                blockRanges.stream().mapToLong(BlockRange::estimateLiveEntries).sum(),
                blockRanges.get(0).firstBlock(),
                blockRanges.get(blockRanges.size() - 1).getEndBlock());
        decoding = pruning || !layout.equals(previous);
        int bucketCount = (int) Math.min(maxBucketsPerSlice, 1L << layout.bucketBits());
        Slice slice = new Slice(layout, bucketCount, pruning ? new LiveBlocks(blockRanges) : null);
        fillSlice(slice);
        return slice;
    }

    private Chunk buildChunk(Slice slice) {
        byte[] data = allocateArray(Chunk.getRequiredBytes(slice, getChunkToCopy()));
        Chunk chunk = new Chunk(data, layout, slice.getFirstBucket());
        do {
            chunk.appendSlice(slice, getChunkToCopy());
            while (!oldChunks.isEmpty() && oldChunks.getFirst().getLastFingerprint() <= slice.getLastFingerprint()) {
                retiredChunks.add(oldChunks.removeFirst());
            }
            if (slice.getLastFingerprint() == Layout.MAX_FINGERPRINT) {
                nextSlice = null;
                break;
            }
            slice.advance();
            fillSlice(slice);
        } while (Chunk.getRequiredBytes(slice, getChunkToCopy()) <= chunk.getFreeBytes());
        return chunk;
    }

    private @Nullable Chunk getChunkToCopy() {
        return decoding ? null : oldChunks.peekFirst();
    }

    private void fillSlice(Slice slice) {
        if (decoding) {
            for (Chunk chunk : oldChunks) {
                chunk.decodeInto(slice);
                if (chunk.getLastFingerprint() >= slice.getLastFingerprint()) {
                    break;
                }
            }
        }
        for (int i = 0; i < runs.size(); i++) {
            runs.get(i).drainInto(slice);
        }
        slice.sortEntries();
    }

    private byte[] allocateArray(int minLength) {
        return minLength <= chunkBytes && !freeArrays.isEmpty()
                ? freeArrays.pop()
                : new byte[Math.max(minLength, chunkBytes)];
    }

    private void recycleRetiredChunks() {
        for (Chunk chunk : retiredChunks) {
            if (freeArrays.size() < MAX_FREE_ARRAYS) {
                freeArrays.push(chunk.getData());
            }
        }
        retiredChunks.clear();
    }
}
