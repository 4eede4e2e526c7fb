package io.ruthven.history.index;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a range of buckets, which combines old chunks and new runs into new chunks. It copies old entries as
 * bytes, unless the layout or the meaning of their pointers has changed.
 */
final class ChunkBuilder {
    private final PointerMap pointerMap;
    private final Layout layout;
    private final List<RunCursor> cursors;
    private final Deque<Chunk> oldChunks;
    private final int @Nullable [] translatedPointers;
    private final boolean decoding;
    private final long endBucket;

    /** The next slice to append, filled and sorted. */
    private final Slice slice;

    /** Starts at the empty {@code firstSlice}. The {@code oldChunks} are none, or all those of one earlier pass. */
    ChunkBuilder(
            PointerMap pointerMap, List<RunCursor> cursors, List<Chunk> oldChunks, Slice firstSlice, long endBucket) {
        PointerMap oldPointerMap =
                oldChunks.isEmpty() ? pointerMap : oldChunks.get(0).getPointerMap();
        this.pointerMap = pointerMap;
        this.layout = pointerMap.chooseLayout();
        this.cursors = cursors;
        this.oldChunks = new ArrayDeque<>(oldChunks);
        this.translatedPointers = pointerMap.translatePointers(oldPointerMap);
        this.decoding = translatedPointers != null || !layout.equals(oldPointerMap.chooseLayout());
        this.endBucket = endBucket;
        this.slice = firstSlice;
        fillSlice();
    }

    boolean isDone() {
        return slice.getFirstBucket() == endBucket;
    }

    /** Returns the old chunks that the new ones do not yet cover completely. */
    Collection<Chunk> getOldChunks() {
        return oldChunks;
    }

    /** Builds the next chunk. {@code allocator} returns an array of at least the given length. */
    Chunk buildChunk(IntFunction<byte[]> allocator) {
        byte[] data = allocator.apply(Chunk.getRequiredBytes(slice, getChunkToCopy()));
        Chunk chunk = new Chunk(data, layout, pointerMap, slice.getFirstBucket());
        do {
            chunk.appendSlice(slice, getChunkToCopy());
            while (!oldChunks.isEmpty() && oldChunks.getFirst().getLastFingerprint() <= slice.getLastFingerprint()) {
                oldChunks.removeFirst();
            }
            slice.advance();
            if (isDone()) {
                break;
            }
            fillSlice();
        } while (Chunk.getRequiredBytes(slice, getChunkToCopy()) <= chunk.getFreeBytes());
        return chunk;
    }

    private @Nullable Chunk getChunkToCopy() {
        return decoding ? null : oldChunks.peekFirst();
    }

    private void fillSlice() {
        if (decoding) {
            for (Chunk chunk : oldChunks) {
                chunk.decodeInto(slice, translatedPointers);
                if (chunk.getLastFingerprint() >= slice.getLastFingerprint()) {
                    break;
                }
            }
        }
        for (int i = 0; i < cursors.size(); i++) {
            cursors.get(i).drainInto(slice);
        }
        slice.sortEntries();
    }
}
