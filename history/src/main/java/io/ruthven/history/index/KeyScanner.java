package io.ruthven.history.index;

/** Reads the keys of a sealed history segment. Thread-safe. */
@FunctionalInterface
public interface KeyScanner {
    /** Receives the keys of one block. The arrays are valid only during the call. */
    @FunctionalInterface
    interface BlockHandler {
        void onBlock(long blockIndex, long[] hashes, int[] tradeDates, int keyCount);
    }

    /** Passes the blocks of the file {@code name} to {@code handler}, in order. */
    void scanKeys(String name, BlockHandler handler);
}
