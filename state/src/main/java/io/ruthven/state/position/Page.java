package io.ruthven.state.position;

import io.ruthven.protocol.cut.RowBatch;
import java.util.Arrays;

/**
 * The layout of one page inside a slab: sorted keys, then values, then first trade dates. Unused key slots hold {@link
 * #NO_KEY}, so a search needs no row count. A page ID is a slab index and the page's index in that slab.
 */
final class Page {
    static final int ROW_CAPACITY = 64;
    static final long NO_KEY = Long.MAX_VALUE;
    static final int LENGTH = ROW_CAPACITY * (RowBatch.VALUE_STRIDE + 2);

    private static final int INDEX_BITS = 11;
    private static final int KEYS_PER_CACHE_LINE = 8;

    private Page() {}

    static int getId(int slabIndex, int indexInSlab) {
        return slabIndex << INDEX_BITS | indexInSlab;
    }

    static int getSlabIndex(int pageId) {
        return pageId >>> INDEX_BITS;
    }

    /** Returns the offset of the page, and of its first key, in its slab. */
    static int getBase(int pageId) {
        return (pageId & ((1 << INDEX_BITS) - 1)) * LENGTH;
    }

    static int getValueOffset(int base, int slot) {
        return base + ROW_CAPACITY + slot * RowBatch.VALUE_STRIDE;
    }

    static int getDateOffset(int base, int slot) {
        return base + LENGTH - ROW_CAPACITY + slot;
    }

    /**
     * Returns the number of keys below {@code key}. Unlike those of a binary search, the loads of the first pass do not
     * depend on each other, so their cache misses overlap.
     */
    static int countKeysBelow(long[] slab, int base, long key) {
        int lineStart = 0;
        for (int slot = KEYS_PER_CACHE_LINE - 1; slot < ROW_CAPACITY - 1; slot += KEYS_PER_CACHE_LINE) {
            lineStart += (int) ((slab[base + slot] - key) >>> 63) * KEYS_PER_CACHE_LINE;
        }
        int count = lineStart;
        for (int slot = 0; slot < KEYS_PER_CACHE_LINE; slot++) {
            count += (int) ((slab[base + lineStart + slot] - key) >>> 63);
        }
        return count;
    }

    static boolean hasKeyAt(long[] slab, int base, int slot, long key) {
        return slot < ROW_CAPACITY && slab[base + slot] == key;
    }

    /** Prefetches keys and values by loading one word of each cache line. The caller must use the result. */
    static long touchRows(long[] slab, int base, int rowCount) {
        long sum = 0;
        for (int offset = base; offset < getValueOffset(base, rowCount); offset += KEYS_PER_CACHE_LINE) {
            sum += slab[offset];
        }
        return sum;
    }

    static void copyRows(long[] from, int fromBase, int fromSlot, long[] to, int toBase, int toSlot, int count) {
        System.arraycopy(from, fromBase + fromSlot, to, toBase + toSlot, count);
        System.arraycopy(
                from,
                getValueOffset(fromBase, fromSlot),
                to,
                getValueOffset(toBase, toSlot),
                count * RowBatch.VALUE_STRIDE);
        System.arraycopy(from, getDateOffset(fromBase, fromSlot), to, getDateOffset(toBase, toSlot), count);
    }

    static void truncate(long[] slab, int base, int rowCount) {
        Arrays.fill(slab, base + rowCount, base + ROW_CAPACITY, NO_KEY);
    }
}
