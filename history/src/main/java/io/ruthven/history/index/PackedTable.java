package io.ruthven.history.index;

import static io.ruthven.history.index.Entries.BLOCK_BITS;

import java.util.List;

/**
 * An immutable sequence of chunks that covers all fingerprints, or none. A fingerprint belongs to the first chunk that
 * ends at or after it. A probe costs one cache miss at any size, and a second if it passes the filter.
 */
final class PackedTable {
    static final PackedTable EMPTY = new PackedTable(List.of());

    /** With 8 to 16 routes per chunk, few routes span two chunks. */
    private static final int EXTRA_ROUTE_BITS = 3;

    private final Chunk[] chunks;
    private final long[] lastFingerprints;

    /** Maps the top bits of a fingerprint to the first chunk that may own it. */
    private final int[] routes;

    private final int routeShift;

    PackedTable(List<Chunk> chunkList) {
        chunks = chunkList.toArray(new Chunk[0]);
        lastFingerprints = new long[chunks.length];
        int routeBits = Integer.SIZE - Integer.numberOfLeadingZeros(chunks.length) + EXTRA_ROUTE_BITS;
        routes = new int[1 << routeBits];
        routeShift = Layout.FINGERPRINT_BITS - routeBits;
        int route = 0;
        for (int i = 0; i < chunks.length; i++) {
            lastFingerprints[i] = chunks[i].getLastFingerprint();
            while (route <= lastFingerprints[i] >>> routeShift) {
                routes[route++] = i;
            }
        }
    }

    boolean isEmpty() {
        return chunks.length == 0;
    }

    void findCandidates(long hash, Candidates candidates) {
        if (!isEmpty()) {
            chunks[findChunkIndex(hash >>> BLOCK_BITS)].findCandidates(hash >>> BLOCK_BITS, candidates);
        }
    }

    long getMemoryBytes() {
        long byteCount = 0;
        for (Chunk chunk : chunks) {
            byteCount += chunk.getData().length;
        }
        return byteCount;
    }

    Chunk getChunk(int index) {
        return chunks[index];
    }

    int findChunkIndex(long fingerprint) {
        int index = routes[(int) (fingerprint >>> routeShift)];
        while (fingerprint > lastFingerprints[index]) {
            index++;
        }
        return index;
    }
}
