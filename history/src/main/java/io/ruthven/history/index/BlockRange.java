package io.ruthven.history.index;

/**
 * The blocks that one run points to, with the latest trade date in each. Entries hold no date, so the index drops the
 * entries of a block together, once that date is closed.
 */
record BlockRange(long firstBlock, int[] maxDates, int entryCount) {
    /** Replaces the date of a block that has no live entry. */
    static final int NO_ENTRIES = Integer.MIN_VALUE;

    boolean isLive(int blockIndex) {
        return maxDates[blockIndex] != NO_ENTRIES;
    }

    /** Marks the blocks without an open date. Returns whether that changed any. */
    boolean markClosedBlocks(int firstOpenDate) {
        boolean changed = false;
        for (int i = 0; i < maxDates.length; i++) {
            if (maxDates[i] < firstOpenDate && isLive(i)) {
                maxDates[i] = NO_ENTRIES;
                changed = true;
            }
        }
        return changed;
    }

    /** Assumes that all blocks have equally many entries. Returns 0 only if no block is live. */
    long estimateLiveEntries() {
        long liveCount = 0;
        for (int i = 0; i < maxDates.length; i++) {
            liveCount += isLive(i) ? 1 : 0;
        }
        return liveCount == 0 ? 0 : Math.max(1, liveCount * entryCount / maxDates.length);
    }

    long getEndBlock() {
        return firstBlock + maxDates.length;
    }
}
