package io.ruthven.rows.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Gives int keys consecutive indexes from 0, and reuses those of removed keys. It uses extendible hashing: growth
 * splits one page of 256 slots, never the whole table.
 *
 * <p>One thread adds and removes keys. A lookup on another thread may miss a key, or find one that is being removed.
 */
public final class KeyIndexer {
    public static final int NO_INDEX = -1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int SLOT_BITS = 8;
    private static final int PAGE_SLOTS = 1 << SLOT_BITS;
    private static final int SLOT_MASK = PAGE_SLOTS - 1;
    private static final int MAX_KEYS_PER_PAGE = PAGE_SLOTS * 5 / 8;

    // A slot holds a key in its high half and the index plus 1 in its low half. These two values follow the slots.
    private static final int PAGE_KEY_COUNT = PAGE_SLOTS;
    private static final int PAGE_DEPTH = PAGE_SLOTS + 1;

    private final long seed;

    /** Indexed by the hash bits above the slot bits. A page of depth d appears at every 2^d-th index. */
    private volatile long[][] directory = {createPage(0)};

    private int indexCount;
    private final Deque<Integer> freeIndexes = new ArrayDeque<>();

    /** Creates a table whose layout cannot be predicted without {@code seed}. */
    public KeyIndexer(long seed) {
        this.seed = seed;
    }

    /** Returns the index of {@code key}, or {@link #NO_INDEX}. */
    public int findIndex(int key) {
        int hash = hashKey(key);
        long[] page = getPage(hash);
        for (int slot = hash; ; slot++) {
            long entry = (long) SLOT.getOpaque(page, slot & SLOT_MASK);
            if (entry == 0 || getKey(entry) == key) {
                return (int) entry - 1;
            }
        }
    }

    /** Loads the first slot that a lookup of {@code key} probes. The caller must use the result to keep the load. */
    public long prefetchKey(int key) {
        int hash = hashKey(key);
        return getPage(hash)[hash & SLOT_MASK];
    }

    /** Returns the index of {@code key}, which is the next unused one if the key is new. */
    public int addKey(int key) {
        int index = findIndex(key);
        if (index != NO_INDEX) {
            return index;
        }
        int hash = hashKey(key);
        while (getPage(hash)[PAGE_KEY_COUNT] == MAX_KEYS_PER_PAGE) {
            splitPage(hash);
        }
        index = freeIndexes.isEmpty() ? indexCount++ : freeIndexes.pop();
        insertEntry(((long) key << Integer.SIZE) | (index + 1));
        return index;
    }

    /** Returns one more than the highest index that a key has ever had. */
    public int getIndexCount() {
        return indexCount;
    }

    /** Returns the key of each index, or 0 for a free index. It reads the pages sequentially. */
    public int[] copyKeysByIndex() {
        int[] keys = new int[indexCount];
        long[][] pages = directory;
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            long[] page = pages[pageIndex];
            for (int slot = 0; slot < PAGE_SLOTS && pageIndex >>> page[PAGE_DEPTH] == 0; slot++) {
                if (page[slot] != 0) {
                    keys[(int) page[slot] - 1] = getKey(page[slot]);
                }
            }
        }
        return keys;
    }

    /** Requires that {@code key} is present. */
    public void removeKey(int key) {
        freeIndexes.push(findIndex(key));
        int hash = hashKey(key);
        long[] page = getPage(hash);
        int slot = hash & SLOT_MASK;
        while (getKey(page[slot]) != key) {
            slot = (slot + 1) & SLOT_MASK;
        }
        LinearProbing.clearSlot(page, SLOT_MASK, slot, entry -> hashKey(getKey(entry)));
        page[PAGE_KEY_COUNT]--;
    }

    private void insertEntry(long entry) {
        int hash = hashKey(getKey(entry));
        long[] page = getPage(hash);
        int slot = hash;
        while (page[slot & SLOT_MASK] != 0) {
            slot++;
        }
        SLOT.setOpaque(page, slot & SLOT_MASK, entry);
        page[PAGE_KEY_COUNT]++;
    }

    private void splitPage(int hash) {
        long[] page = getPage(hash);
        int depth = (int) page[PAGE_DEPTH];
        int step = 1 << depth;
        long[][] pages = directory;
        if (step == pages.length) {
            pages = Arrays.copyOf(pages, 2 * step);
            System.arraycopy(pages, 0, pages, step, step);
            directory = pages;
        }
        long[][] halves = {createPage(depth + 1), createPage(depth + 1)};
        for (int index = (hash >>> SLOT_BITS) & (step - 1); index < pages.length; index += step) {
            pages[index] = halves[(index >>> depth) & 1];
        }
        for (int slot = 0; slot < PAGE_SLOTS; slot++) {
            if (page[slot] != 0) {
                insertEntry(page[slot]);
            }
        }
    }

    private long[] getPage(int hash) {
        long[][] pages = directory;
        return pages[(hash >>> SLOT_BITS) & (pages.length - 1)];
    }

    private int hashKey(int key) {
        long mixed = (key ^ seed) * 0xBF58476D1CE4E5B9L;
        return (int) (((mixed ^ (mixed >>> 32)) * 0x94D049BB133111EBL) >>> 32);
    }

    private static long[] createPage(int depth) {
        long[] page = new long[PAGE_DEPTH + 1];
        page[PAGE_DEPTH] = depth;
        return page;
    }

    private static int getKey(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
