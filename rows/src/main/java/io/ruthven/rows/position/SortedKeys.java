package io.ruthven.rows.position;

/** Branch-free search in ascending, non-negative keys. */
final class SortedKeys {
    private SortedKeys() {}

    /** Returns the highest index below {@code end} whose key is at most {@code key}, but at least {@code start}. */
    static int findFloor(long[] keys, int start, int end, long key) {
        int index = start;
        for (int remaining = end - start; remaining > 1; remaining -= remaining >>> 1) {
            int half = remaining >>> 1;
            index += selectStep(half, keys[index + half], key);
        }
        return index;
    }

    /** Returns {@code step} if {@code probedKey} is at most {@code key}, and otherwise 0. */
    static int selectStep(int step, long probedKey, long key) {
        return step & ~(int) ((key - probedKey) >> 63);
    }
}
