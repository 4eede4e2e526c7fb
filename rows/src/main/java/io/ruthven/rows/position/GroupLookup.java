package io.ruthven.rows.position;

import io.ruthven.rows.collection.Prefetch;

/**
 * Locates the rows of a group of deltas. Each step of each binary search runs for the whole group before the next step
 * does, so the cache misses of different keys overlap.
 */
final class GroupLookup {
    static final int MAX_KEY_COUNT = Long.SIZE;
    private static final int MAX_HINT_COUNT = 1 << 20;

    private final PagePool pool;
    private final long[] keys = new long[MAX_KEY_COUNT];
    private final int[] directoryIndexes = new int[MAX_KEY_COUNT];
    private final int[] pageIndexes = new int[MAX_KEY_COUNT];
    private final int[] pageIds = new int[MAX_KEY_COUNT];
    private final int[] slots = new int[MAX_KEY_COUNT];
    private final int[] missedIndexes = new int[MAX_KEY_COUNT];
    /** By the hash of a key: the slot in which such a key was last found. */
    private byte[] slotHints = new byte[MAX_KEY_COUNT];

    private int keyCount;

    GroupLookup(PagePool pool) {
        this.pool = pool;
    }

    void reserveHints(int rowCount) {
        while (slotHints.length / 2 < rowCount && slotHints.length < MAX_HINT_COUNT) {
            slotHints = new byte[4 * slotHints.length];
        }
    }

    void setKeys(long[] deltas, int offset, int count) {
        keyCount = count;
        for (int index = 0; index < count; index++) {
            keys[index] = deltas[offset + index * PositionTable.DELTA_LENGTH];
            directoryIndexes[index] = 0;
            pageIndexes[index] = 0;
            slots[index] = 0;
        }
    }

    /** Finds the page of each key, and prefetches the slot that holds it if any does. */
    void locateRows(long[] lowerBounds, PageDirectory[] directories, int directoryCount) {
        for (int remaining = directoryCount; remaining > 1; remaining -= remaining >>> 1) {
            probeRoot(lowerBounds, remaining >>> 1);
        }
        for (int step = PageDirectory.CAPACITY / 2; step > 0; step /= 2) {
            probeDirectories(directories, step);
        }
        for (int index = 0; index < keyCount; index++) {
            pageIds[index] = directories[directoryIndexes[index]].pageIds[pageIndexes[index]];
        }
        findSlots();
        int sum = 0;
        for (int index = 0; index < keyCount; index++) {
            sum += Page.touchColumns(pool.getSlab(pageIds[index]), Page.getBase(pageIds[index]), slots[index]);
        }
        for (int index = 0; index < keyCount; index++) {
            sum += Page.touchFields(pool.getSlab(pageIds[index]), Page.getBase(pageIds[index]), slots[index]);
        }
        Prefetch.keepLoads(sum);
    }

    int getDirectoryIndex(int index) {
        return directoryIndexes[index];
    }

    int getPageIndex(int index) {
        return pageIndexes[index];
    }

    int getSlot(int index) {
        return slots[index];
    }

    private void probeRoot(long[] lowerBounds, int step) {
        for (int index = 0; index < keyCount; index++) {
            long probedKey = lowerBounds[directoryIndexes[index] + step];
            directoryIndexes[index] += SortedKeys.selectStep(step, probedKey, keys[index]);
        }
    }

    private void probeDirectories(PageDirectory[] directories, int step) {
        for (int index = 0; index < keyCount; index++) {
            long probedKey = directories[directoryIndexes[index]].lowerBounds[pageIndexes[index] + step];
            pageIndexes[index] += SortedKeys.selectStep(step, probedKey, keys[index]);
        }
    }

    /** A binary search of a page takes five cache misses, and the check of a hint only one. */
    private void findSlots() {
        for (int index = 0; index < keyCount; index++) {
            slots[index] = slotHints[getHintIndex(index)] & 0xFF;
        }
        int missCount = 0;
        for (int index = 0; index < keyCount; index++) {
            long difference = getPageKey(index, slots[index]) ^ keys[index];
            int missMask = (int) ((difference | -difference) >> 63);
            missedIndexes[missCount] = index;
            missCount -= missMask;
            slots[index] &= ~missMask;
        }
        for (int step = Page.ROW_CAPACITY / 2; step > 0; step /= 2) {
            probePages(missCount, step);
        }
        for (int miss = 0; miss < missCount; miss++) {
            slotHints[getHintIndex(missedIndexes[miss])] = (byte) slots[missedIndexes[miss]];
        }
    }

    private void probePages(int missCount, int step) {
        for (int miss = 0; miss < missCount; miss++) {
            int index = missedIndexes[miss];
            slots[index] += SortedKeys.selectStep(step, getPageKey(index, slots[index] + step), keys[index]);
        }
    }

    private long getPageKey(int index, int slot) {
        return Page.getKey(pool.getSlab(pageIds[index]), Page.getBase(pageIds[index]), slot);
    }

    private int getHintIndex(int index) {
        return IdHash.hash(keys[index]) & (slotHints.length - 1);
    }
}
