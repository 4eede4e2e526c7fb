package io.ruthven.state.position;

/** Branch-free search in ascending, non-negative keys. */
final class SortedKeys {
    private SortedKeys() {}

    /** Returns the highest index below {@code count} whose key is at most {@code key}, or 0 if there is none. */
    static int findFloor(long[] keys, int count, long key) {
        int index = 0;
        for (int remaining = count; remaining > 1; ) {
            int half = remaining >>> 1;
            index += half & ~(int) ((key - keys[index + half]) >> 63);
            remaining -= half;
        }
        return index;
    }
}
