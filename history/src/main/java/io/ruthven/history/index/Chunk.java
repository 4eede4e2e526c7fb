package io.ruthven.history.index;

import io.ruthven.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The packed entries of consecutive buckets, in one array laid out as a slotted page: entries grow from the start, and
 * the directory of bucket offsets grows from the end. A merge fills a chunk and then publishes it as immutable.
 */
final class Chunk {
    /** The directory's extra offset, and space for an 8-byte store of the last entry. */
    private static final int RESERVED_BYTES = Integer.BYTES + Long.BYTES;

    private final byte[] data;
    private final int remainderBits;
    private final int entryBytes;
    private final long baseBlock;
    private final long firstBucket;
    private int bucketCount;

    Chunk(byte[] data, Layout layout, long firstBucket) {
        this.data = data;
        this.remainderBits = layout.getRemainderBits();
        this.entryBytes = layout.entryBytes();
        this.baseBlock = layout.baseBlock();
        this.firstBucket = firstBucket;
        setBucketOffset(0, 0);
    }

    byte[] getData() {
        return data;
    }

    long getLastFingerprint() {
        return ((firstBucket + bucketCount) << remainderBits) - 1;
    }

    void findCandidates(long fingerprint, Candidates candidates) {
        int bucket = getBucket(fingerprint);
        long remainderMask = (1L << remainderBits) - 1;
        int end = getBucketOffset(bucket + 1);
        for (int offset = getBucketOffset(bucket); offset < end; offset += entryBytes) {
            long entry = Bytes.getLong(data, offset);
            if (((entry ^ fingerprint) & remainderMask) == 0) {
                candidates.addBlock(decodeBlock(entry));
            }
        }
    }

    int prefetchDirectory(long fingerprint) {
        return getBucketOffset(getBucket(fingerprint));
    }

    int prefetchEntries(long fingerprint) {
        int bucket = getBucket(fingerprint);
        int start = getBucketOffset(bucket);
        int end = getBucketOffset(bucket + 1);
        return data[start] + data[(start + end) >>> 1] + data[end];
    }

    /** Decodes the entries within the range of {@code slice} and adds them to it. */
    void decodeInto(Slice slice) {
        long first = slice.getFirstFingerprint();
        long last = slice.getLastFingerprint();
        long remainderMask = (1L << remainderBits) - 1;
        int lastBucket = getBucket(Math.min(last, getLastFingerprint()));
        for (int bucket = getBucket(Math.max(first, firstBucket << remainderBits)); bucket <= lastBucket; bucket++) {
            long prefix = (firstBucket + bucket) << remainderBits;
            int end = getBucketOffset(bucket + 1);
            for (int offset = getBucketOffset(bucket); offset < end; offset += entryBytes) {
                long entry = Bytes.getLong(data, offset);
                long fingerprint = prefix | (entry & remainderMask);
                if (fingerprint >= first && fingerprint <= last) {
                    slice.addEntry(fingerprint, decodeBlock(entry));
                }
            }
        }
    }

    /** Returns the array length that {@link #appendSlice} needs in an empty chunk. */
    static int getRequiredBytes(Slice slice, @Nullable Chunk previous) {
        int byteCount = RESERVED_BYTES + slice.getBucketCount() * Integer.BYTES + slice.getPackedBytes();
        if (previous != null) {
            int bucket = previous.getBucket(slice.getFirstFingerprint());
            byteCount += previous.getBucketOffset(bucket + slice.getBucketCount()) - previous.getBucketOffset(bucket);
        }
        return byteCount;
    }

    int getFreeBytes() {
        return data.length - getBucketOffset(bucketCount) - bucketCount * Integer.BYTES;
    }

    /**
     * Appends the buckets of a sorted slice. Each also receives, without decoding, the entries that it has in {@code
     * previous}, a chunk with the same layout that covers the slice.
     */
    void appendSlice(Slice slice, @Nullable Chunk previous) {
        int start = getBucketOffset(bucketCount);
        if (previous == null) {
            for (int i = 0; i < slice.getEntryCount(); i++) {
                Bytes.putLong(data, start + i * entryBytes, slice.getSortedEntry(i));
            }
            for (int bucket = 0; bucket < slice.getBucketCount(); bucket++) {
                setBucketOffset(bucketCount + bucket + 1, start + slice.getBucketEnd(bucket) * entryBytes);
            }
        } else {
            interleaveEntries(slice, previous, start);
        }
        bucketCount += slice.getBucketCount();
    }

    private void interleaveEntries(Slice slice, Chunk previous, int start) {
        int previousBucket = previous.getBucket(slice.getFirstFingerprint());
        int copiedEnd = previous.getBucketOffset(previousBucket);
        int displacement = start - copiedEnd;
        for (int bucket = 0; bucket < slice.getBucketCount(); bucket++) {
            int end = previous.getBucketOffset(previousBucket + bucket + 1);
            setBucketOffset(bucketCount + bucket + 1, end + displacement + slice.getBucketEnd(bucket) * entryBytes);
        }
        for (int i = 0; i < slice.getEntryCount(); i++) {
            int end = previous.getBucketOffset(previousBucket + slice.getSortedBucket(i) + 1);
            System.arraycopy(previous.data, copiedEnd, data, copiedEnd + displacement, end - copiedEnd);
            Bytes.putLong(data, end + displacement, slice.getSortedEntry(i));
            displacement += entryBytes;
            copiedEnd = end;
        }
        int end = previous.getBucketOffset(previousBucket + slice.getBucketCount());
        System.arraycopy(previous.data, copiedEnd, data, copiedEnd + displacement, end - copiedEnd);
    }

    private long decodeBlock(long entry) {
        int unusedBits = Long.SIZE - entryBytes * Byte.SIZE;
        return baseBlock + ((entry << unusedBits) >>> (unusedBits + remainderBits));
    }

    private int getBucket(long fingerprint) {
        return (int) ((fingerprint >>> remainderBits) - firstBucket);
    }

    private int getBucketOffset(int bucket) {
        return Bytes.getInt(data, data.length - (bucket + 1) * Integer.BYTES);
    }

    private void setBucketOffset(int bucket, int offset) {
        Bytes.putInt(data, data.length - (bucket + 1) * Integer.BYTES, offset);
    }
}
