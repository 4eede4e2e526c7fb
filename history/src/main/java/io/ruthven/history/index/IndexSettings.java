package io.ruthven.history.index;

import io.ruthven.protocol.Slabs;

/** The sizes of {@link io.ruthven.history.HistorySettings} that concern the index. */
public record IndexSettings(int memtableSlotCount, int chunkBytes, long maxBlockPointerCount) {
    int getLargeChunkBytes() {
        return Math.min(Slabs.roundUpLength(2 * chunkBytes), Chunk.MAX_BYTES);
    }

    /** Only a slice with very many equal fingerprints needs more than {@code chunkBytes}. */
    byte[] allocateChunk(int minLength) {
        return new byte[Math.max(minLength, chunkBytes)];
    }
}
