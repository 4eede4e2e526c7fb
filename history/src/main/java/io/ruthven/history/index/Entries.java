package io.ruthven.history.index;

/**
 * The 64-bit entries of memtables and index files: a fingerprint, then one more than the index of a block within its
 * run. No entry is 0, and their unsigned order is that of their fingerprints.
 */
final class Entries {
    static final int BLOCK_BITS = Long.SIZE - Layout.FINGERPRINT_BITS;
    static final int BLOCK_FIELD_BYTES = BLOCK_BITS / Byte.SIZE;
    static final int MAX_BLOCK_COUNT = (1 << BLOCK_BITS) - 1;

    private Entries() {}

    static long encodeEntry(long hash, int blockIndex) {
        return (hash & ~(long) MAX_BLOCK_COUNT) | (blockIndex + 1);
    }

    static long getFingerprint(long entryOrHash) {
        return entryOrHash >>> BLOCK_BITS;
    }

    static int getBlockIndex(long entry) {
        return ((int) entry & MAX_BLOCK_COUNT) - 1;
    }
}
