package io.ruthven.history.index;

import java.util.Arrays;

/**
 * The unit of a merge: the entries to add to a fixed number of consecutive buckets. It is small enough for a counting
 * sort in the CPU cache, so the cost per entry does not depend on how many runs are merged.
 */
final class Slice {
    private final int bucketCount;
    private final int remainderBits;
    private final int entryBytes;

    /** Holds each bucket's entry count until {@link #sortEntries}, and its end index afterwards. */
    private final int[] bucketEnds;

    private long[] entries = new long[16];
    private int[] buckets = new int[entries.length];
    private long[] sortedEntries = {};
    private int[] sortedBuckets = {};
    private int entryCount;
    private long firstBucket;

    Slice(Layout layout, int chunkBytes, long firstBucket) {
        this.bucketCount = layout.getBucketsPerSlice(chunkBytes);
        this.remainderBits = layout.getRemainderBits();
        this.entryBytes = layout.entryBytes();
        this.firstBucket = firstBucket;
        this.bucketEnds = new int[bucketCount];
    }

    /** Empties the slice and moves it to the following buckets. */
    void advance() {
        firstBucket += bucketCount;
        entryCount = 0;
        Arrays.fill(bucketEnds, 0);
    }

    void addEntry(long fingerprint, int pointer) {
        if (pointer == PointerMap.DROPPED) {
            return;
        }
        if (entryCount == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entryCount);
            buckets = Arrays.copyOf(buckets, 2 * entryCount);
        }
        int bucket = (int) ((fingerprint >>> remainderBits) - firstBucket);
        entries[entryCount] = ((long) pointer << remainderBits) | (fingerprint & ((1L << remainderBits) - 1));
        buckets[entryCount++] = bucket;
        bucketEnds[bucket]++;
    }

    /** Orders the entries by bucket. */
    void sortEntries() {
        if (sortedEntries.length < entryCount) {
            sortedEntries = new long[entries.length];
            sortedBuckets = new int[entries.length];
        }
        int start = 0;
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            int count = bucketEnds[bucket];
            bucketEnds[bucket] = start;
            start += count;
        }
        for (int i = 0; i < entryCount; i++) {
            int target = bucketEnds[buckets[i]]++;
            sortedEntries[target] = entries[i];
            sortedBuckets[target] = buckets[i];
        }
    }

    long getFirstBucket() {
        return firstBucket;
    }

    long getFirstFingerprint() {
        return firstBucket << remainderBits;
    }

    long getLastFingerprint() {
        return ((firstBucket + bucketCount) << remainderBits) - 1;
    }

    int getBucketCount() {
        return bucketCount;
    }

    int getEntryCount() {
        return entryCount;
    }

    int getPackedBytes() {
        return entryCount * entryBytes;
    }

    int getBucketEnd(int bucket) {
        return bucketEnds[bucket];
    }

    long getSortedEntry(int index) {
        return sortedEntries[index];
    }

    int getSortedBucket(int index) {
        return sortedBuckets[index];
    }
}
