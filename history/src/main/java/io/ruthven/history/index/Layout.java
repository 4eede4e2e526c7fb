package io.ruthven.history.index;

/**
 * The encoding of packed entries. The top {@code bucketBits} of a fingerprint select a bucket and are not stored. An
 * entry holds the other bits and, above them, a pointer of the {@link PointerMap}. Each doubling of the history adds
 * one bit to both the bucket and the pointer, so an entry keeps its size: typically 6 bytes if it points to a block,
 * and 4 if it points to a run.
 */
record Layout(int bucketBits, int entryBytes) {
    static final int FINGERPRINT_BITS = 48;

    /** A bucket averages this many entries to twice as many, which is one or two cache lines. */
    private static final int MIN_BUCKET_LOAD = 8;

    /** Chunks end at slice boundaries, so each leaves at most this share of its bytes unused. */
    private static final int MIN_SLICES_PER_CHUNK = 64;

    /** Returns the smallest layout for {@code entryCount} entries with pointers below {@code pointerCount}. */
    static Layout choose(long entryCount, int pointerCount) {
        int pointerBits = countBits(pointerCount);
        int bucketBits =
                Math.max(countBits(entryCount / (2 * MIN_BUCKET_LOAD)), FINGERPRINT_BITS + pointerBits - Long.SIZE);
        int entryBits = FINGERPRINT_BITS - bucketBits + pointerBits;
        return new Layout(bucketBits, (entryBits + Byte.SIZE - 1) / Byte.SIZE);
    }

    int getRemainderBits() {
        return FINGERPRINT_BITS - bucketBits;
    }

    long getBucketCount() {
        return 1L << bucketBits;
    }

    /** Returns a power of two that divides the bucket count. */
    int getBucketsPerSlice(int chunkBytes) {
        int maxBucketBytes = 2 * MIN_BUCKET_LOAD * Long.BYTES;
        int bucketCount = Integer.highestOneBit(chunkBytes / maxBucketBytes / MIN_SLICES_PER_CHUNK);
        return (int) Math.min(Math.max(1, bucketCount), getBucketCount());
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
