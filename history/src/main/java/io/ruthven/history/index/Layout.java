package io.ruthven.history.index;

/**
 * The encoding of packed entries. The top {@code bucketBits} of a fingerprint select a bucket and are not stored. An
 * entry holds the other bits and, above them, its block number minus {@code baseBlock}. Each doubling of the history
 * adds one bit to both the bucket and the block number, so an entry keeps its size, which is typically 6 bytes.
 */
record Layout(int bucketBits, int entryBytes, long baseBlock) {
    static final int FINGERPRINT_BITS = 48;
    static final long MAX_FINGERPRINT = (1L << FINGERPRINT_BITS) - 1;

    /** A bucket averages this many entries to twice as many, which is one or two cache lines. */
    static final int MIN_BUCKET_LOAD = 8;

    /** Returns the smallest layout for {@code entryCount} entries that point from baseBlock to before endBlock. */
    static Layout choose(long entryCount, long baseBlock, long endBlock) {
        int blockBits = countBits(endBlock - baseBlock);
        int bucketBits =
                Math.max(countBits(entryCount / (2 * MIN_BUCKET_LOAD)), FINGERPRINT_BITS + blockBits - Long.SIZE);
        int entryBits = FINGERPRINT_BITS - bucketBits + blockBits;
        return new Layout(bucketBits, (entryBits + Byte.SIZE - 1) / Byte.SIZE, baseBlock);
    }

    int getRemainderBits() {
        return FINGERPRINT_BITS - bucketBits;
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
