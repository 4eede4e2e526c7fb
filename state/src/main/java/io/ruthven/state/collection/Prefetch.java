package io.ruthven.state.collection;

/**
 * Java has no prefetch instruction, so these methods load one element of each cache line. The loops do nothing else,
 * which lets the most misses overlap. The caller must store the result, or the compiler removes the loads.
 */
public final class Prefetch {
    private static final int CACHE_LINE_BYTES = 64;

    private Prefetch() {}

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
