package io.ruthven.state.collection;

import java.util.Arrays;

/**
 * Maps int keys to a fixed number of long fields by extendible hashing: growth splits one page of 256 slots, never the
 * whole table. A slot number is valid until the next {@link #insertKey}. Not thread-safe.
 */
public final class IntKeyTable {
    public static final int NO_SLOT = -1;

    private static final int SLOT_BITS = 8;
    private static final int PAGE_SLOTS = 1 << SLOT_BITS;
    private static final int SLOT_MASK = PAGE_SLOTS - 1;
    private static final int MAX_KEYS_PER_PAGE = PAGE_SLOTS * 5 / 8;
    private static final long OCCUPIED = 1L << Integer.SIZE;

    /** Longs per slot: the key, then the fields. A page ends with its key count and its depth. */
    private final int stride;

    private final int countIndex;
    private final int depthIndex;
    private final long seed;

    /** Indexed by the hash bits above the slot bits. A page of depth d appears at every 2^d-th index. */
    private long[][] directory;

    /** Creates a table whose layout cannot be predicted without {@code seed}. */
    public IntKeyTable(int fieldCount, long seed) {
        this.stride = 1 + fieldCount;
        this.countIndex = PAGE_SLOTS * stride;
        this.depthIndex = countIndex + 1;
        this.seed = seed;
        this.directory = new long[][] {createPage(0)};
    }

    /** Returns the slot of {@code key}, or {@link #NO_SLOT}. */
    public int findSlot(int key) {
        int hash = hashKey(key);
        int pageIndex = getPageIndex(hash);
        long[] page = directory[pageIndex];
        int index = probePage(page, hash, key);
        return page[index * stride] == 0 ? NO_SLOT : (pageIndex << SLOT_BITS) | index;
    }

    /** Loads the first slot that a lookup of {@code key} probes. The caller must use the result to keep the load. */
    public long prefetchKey(int key) {
        int hash = hashKey(key);
        return directory[getPageIndex(hash)][(hash & SLOT_MASK) * stride];
    }

    /** Returns the slot of {@code key}, adding the key with zero fields if it is absent. */
    public int insertKey(int key) {
        int hash = hashKey(key);
        while (directory[getPageIndex(hash)][countIndex] == MAX_KEYS_PER_PAGE) {
            splitPage(getPageIndex(hash));
        }
        int pageIndex = getPageIndex(hash);
        long[] page = directory[pageIndex];
        int index = probePage(page, hash, key);
        if (page[index * stride] == 0) {
            page[index * stride] = OCCUPIED | Integer.toUnsignedLong(key);
            page[countIndex]++;
        }
        return (pageIndex << SLOT_BITS) | index;
    }

    public long getField(int slot, int field) {
        return directory[slot >>> SLOT_BITS][(slot & SLOT_MASK) * stride + 1 + field];
    }

    public void setField(int slot, int field, long value) {
        directory[slot >>> SLOT_BITS][(slot & SLOT_MASK) * stride + 1 + field] = value;
    }

    /** Returns the index in {@code page} that holds {@code key}, or else the free one that would. */
    private int probePage(long[] page, int hash, int key) {
        long expected = OCCUPIED | Integer.toUnsignedLong(key);
        int index = hash & SLOT_MASK;
        while (page[index * stride] != expected && page[index * stride] != 0) {
            index = (index + 1) & SLOT_MASK;
        }
        return index;
    }

    private void splitPage(int pageIndex) {
        long[] page = directory[pageIndex];
        int depth = (int) page[depthIndex];
        int step = 1 << depth;
        if (step == directory.length) {
            directory = Arrays.copyOf(directory, 2 * step);
            System.arraycopy(directory, 0, directory, step, step);
        }
        long[][] halves = {createPage(depth + 1), createPage(depth + 1)};
        for (int index = pageIndex & (step - 1); index < directory.length; index += step) {
            directory[index] = halves[(index >>> depth) & 1];
        }
        for (int offset = 0; offset < countIndex; offset += stride) {
            if (page[offset] != 0) {
                int key = (int) page[offset];
                int hash = hashKey(key);
                long[] half = directory[getPageIndex(hash)];
                System.arraycopy(page, offset, half, probePage(half, hash, key) * stride, stride);
                half[countIndex]++;
            }
        }
    }

    private long[] createPage(int depth) {
        long[] page = new long[depthIndex + 1];
        page[depthIndex] = depth;
        return page;
    }

    private int getPageIndex(int hash) {
        return (hash >>> SLOT_BITS) & (directory.length - 1);
    }

    private int hashKey(int key) {
        long mixed = (key ^ seed) * 0xBF58476D1CE4E5B9L;
        return (int) (((mixed ^ (mixed >>> 32)) * 0x94D049BB133111EBL) >>> 32);
    }
}
