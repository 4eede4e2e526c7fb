package io.ruthven.rows.collection;

/**
 * Java has no prefetch instruction, so these methods load one element of each cache line. The loops do nothing else,
 * which lets the most misses overlap. The caller must pass the result to {@link #keepLoads}.
 */
public final class Prefetch {
    private static final int CACHE_LINE_BYTES = 64;

    /** Not a constant, so the compiler cannot prove from the range of a sum that the two differ. */
    private static long improbableSum = 0x9E3779B97F4A7C15L;

    private Prefetch() {}

    /** Keeps the compiler from removing the loads that {@code sum} depends on. Threads contend for no store. */
    public static void keepLoads(long sum) {
        if (sum == improbableSum) {
            improbableSum++;
        }
    }

    public static long loadRange(byte[] array, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index += CACHE_LINE_BYTES) {
            sum += array[index];
        }
        return sum;
    }

    public static long loadRange(long[] array, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index += CACHE_LINE_BYTES / Long.BYTES) {
            sum += array[index];
        }
        return sum;
    }
}
