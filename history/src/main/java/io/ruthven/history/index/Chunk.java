package io.ruthven.history.index;

import io.ruthven.protocol.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The packed entries of consecutive buckets, in one array laid out as a slotted page: entries grow from the start, and
 * the directory of bucket offsets grows from the end. A merge fills a chunk and then publishes it as immutable.
 *
 * <p>A 64-bit directory slot holds the end offset of a bucket and a Bloom filter of its entries, so four in five probes
 * for an absent key end at the directory.
 */
final class Chunk {
    /** The directory's extra slot, and space for an 8-byte store of the last entry. */
    private static final int RESERVED_BYTES = 2 * Long.BYTES;

    private static final int FILTER_BITS = 40;

    static final int MAX_BYTES = 1 << (Long.SIZE - FILTER_BITS);

    private final byte[] data;

    /** Equals {@code data.length}. Array headers at region boundaries share one cache set, so reading one is a miss. */
    private final int directoryEnd;

    private final int remainderBits;
    private final int entryBytes;
    private final PointerMap pointerMap;
    private final long firstBucket;
    private int bucketCount;

    Chunk(byte[] data, Layout layout, PointerMap pointerMap, long firstBucket) {
        if (data.length > MAX_BYTES) {
            throw new IllegalArgumentException("chunk length " + data.length + " exceeds the range of a bucket offset");
        }
        this.data = data;
        this.directoryEnd = data.length;
        this.remainderBits = layout.getRemainderBits();
        this.entryBytes = layout.entryBytes();
        this.pointerMap = pointerMap;
        this.firstBucket = firstBucket;
        setSlot(-1, 0);
    }

    byte[] getData() {
        return data;
    }

    PointerMap getPointerMap() {
        return pointerMap;
    }

    long getLastFingerprint() {
        return ((firstBucket + bucketCount) << remainderBits) - 1;
    }

    void findCandidates(long fingerprint, Candidates candidates) {
        int bucket = getBucket(fingerprint);
        if (!passesFilter(getSlot(bucket), fingerprint)) {
            return;
        }
        long remainderMask = (1L << remainderBits) - 1;
        int end = getBucketOffset(bucket + 1);
        for (int offset = getBucketOffset(bucket); offset < end; offset += entryBytes) {
            long entry = Bytes.getLong(data, offset);
            if (((entry ^ fingerprint) & remainderMask) == 0) {
                pointerMap.addCandidate(decodePointer(entry), candidates);
            }
        }
    }

    /** Returns the index in {@link #getData} of the directory slot for {@code fingerprint}. */
    int locateSlot(long fingerprint) {
        return getSlotIndex(getBucket(fingerprint));
    }

    /** Loads the first and the last cache line of the bucket whose slot is at {@code slotIndex}. */
    static int prefetchBucket(byte[] data, int slotIndex) {
        return data[(int) (Bytes.getLong(data, slotIndex + Long.BYTES) >>> FILTER_BITS)]
                + data[(int) (Bytes.getLong(data, slotIndex) >>> FILTER_BITS)];
    }

    static boolean passesFilter(long slot, long fingerprint) {
        return (getFilterMask(fingerprint) & ~slot) == 0;
    }

    /** Decodes the entries within the range of {@code slice} and adds them to it, with new pointers if given. */
    void decodeInto(Slice slice, int @Nullable [] translatedPointers) {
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
                    int pointer = decodePointer(entry);
                    slice.addEntry(fingerprint, translatedPointers == null ? pointer : translatedPointers[pointer]);
                }
            }
        }
    }

    /** Returns the array length that {@link #appendSlice} needs in an empty chunk. */
    static int getRequiredBytes(Slice slice, @Nullable Chunk previous) {
        int byteCount = RESERVED_BYTES + slice.getBucketCount() * Long.BYTES + slice.getPackedBytes();
        if (previous != null) {
            int bucket = previous.getBucket(slice.getFirstFingerprint());
            byteCount += previous.getBucketOffset(bucket + slice.getBucketCount()) - previous.getBucketOffset(bucket);
        }
        return byteCount;
    }

    int getFreeBytes() {
        return data.length - getBucketOffset(bucketCount) - bucketCount * Long.BYTES;
    }

    /**
     * Appends the buckets of a sorted slice. Each also receives, without decoding, the entries that it has in {@code
     * previous}, a chunk with the same layout that covers the slice.
     */
    void appendSlice(Slice slice, @Nullable Chunk previous) {
        int start = getBucketOffset(bucketCount);
        int previousBucket = previous == null ? 0 : previous.getBucket(slice.getFirstFingerprint());
        int displacement = previous == null ? start : start - previous.getBucketOffset(previousBucket);
        for (int bucket = 0; bucket < slice.getBucketCount(); bucket++) {
            long previousSlot = previous == null ? 0 : previous.getSlot(previousBucket + bucket);
            long offsetChange = displacement + (long) slice.getBucketEnd(bucket) * entryBytes;
            setSlot(bucketCount + bucket, previousSlot + (offsetChange << FILTER_BITS));
        }
        for (int i = 0; i < slice.getEntryCount(); i++) {
            int bucket = bucketCount + slice.getSortedBucket(i);
            setSlot(bucket, getSlot(bucket) | getFilterMask(slice.getSortedEntry(i)));
        }
        if (previous == null) {
            for (int i = 0; i < slice.getEntryCount(); i++) {
                Bytes.putLong(data, start + i * entryBytes, slice.getSortedEntry(i));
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

    private int decodePointer(long entry) {
        int unusedBits = Long.SIZE - entryBytes * Byte.SIZE;
        return (int) ((entry << unusedBits) >>> (unusedBits + remainderBits));
    }

    private int getBucket(long fingerprint) {
        return (int) ((fingerprint >>> remainderBits) - firstBucket);
    }

    /** Returns two filter bits. They depend on the low 16 bits of a fingerprint, which its entry has too. */
    private static long getFilterMask(long bits) {
        return (1L << (((bits & 0xFF) * FILTER_BITS) >>> 8)) | (1L << (((bits & 0xFF00) * FILTER_BITS) >>> 16));
    }

    private int getBucketOffset(int bucket) {
        return (int) (getSlot(bucket - 1) >>> FILTER_BITS);
    }

    private int getSlotIndex(int bucket) {
        return directoryEnd - (bucket + 2) * Long.BYTES;
    }

    private long getSlot(int bucket) {
        return Bytes.getLong(data, getSlotIndex(bucket));
    }

    private void setSlot(int bucket, long slot) {
        Bytes.putLong(data, getSlotIndex(bucket), slot);
    }
}
