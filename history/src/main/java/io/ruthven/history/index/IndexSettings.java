package io.ruthven.history.index;

/** The sizes of {@link io.ruthven.history.HistorySettings} that concern the index. */
public record IndexSettings(int memtableSlotCount, int chunkBytes, long maxBlockPointerCount) {
    /** Only a slice with very many equal fingerprints needs more than {@code chunkBytes}. */
    byte[] allocateChunk(int minLength) {
        return new byte[Math.max(minLength, chunkBytes)];
    }
}
