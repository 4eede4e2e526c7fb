package io.ruthven.runtime;

/**
 * Sizes large arrays for the regions of {@code bin/jvm/server.options}. G1 writes the header of such an array, and a
 * filler into the rest of its last region, under the lock that all allocation needs. Each write may take a page fault.
 */
public final class HeapRegions {
    private static final int REGION_BYTES = 4 << 20;
    private static final int ARRAY_HEADER_BYTES = 16;

    private HeapRegions() {}

    /** Returns the length of a byte array that fills {@code regionCount} regions and so needs no filler. */
    public static int getArrayLength(int regionCount) {
        return regionCount * REGION_BYTES - ARRAY_HEADER_BYTES;
    }

    /** Extends {@code byteCount} to the end of its last region, if an array of that length gets regions of its own. */
    public static int roundUpArrayLength(int byteCount) {
        return byteCount <= REGION_BYTES / 2
                ? byteCount
                : Math.max(byteCount, getArrayLength((byteCount + REGION_BYTES - 1) / REGION_BYTES));
    }
}
