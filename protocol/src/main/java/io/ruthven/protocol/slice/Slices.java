package io.ruthven.protocol.slice;

/** Maps an account to its bucket, and a bucket to its slice. */
public final class Slices {
    /** Also the highest slice count. */
    public static final int BUCKET_COUNT = 256;

    /** The number of shard servers that hold each slice. */
    public static final int COPY_COUNT = 3;

    private Slices() {}

    /** The finalizer of SplitMix64. */
    public static long mixBits(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }

    public static int getBucket(int accountId) {
        return (int) mixBits(accountId) & (BUCKET_COUNT - 1);
    }

    public static int getSlice(int accountId, int sliceCount) {
        return getBucket(accountId) & (sliceCount - 1);
    }

    public static boolean isValidCount(int sliceCount) {
        return Integer.bitCount(sliceCount) == 1 && sliceCount > 0 && sliceCount <= BUCKET_COUNT;
    }
}
