package io.ruthven.rows.position;

import java.util.Arrays;

/** An inner node of a {@link PositionTable}: up to {@link #CAPACITY} consecutive pages, as parallel arrays. */
final class PageDirectory {
    static final int CAPACITY = 128;

    /** The lowest key that belongs to each page. Unused entries hold {@link Page#NO_KEY}. */
    final long[] lowerBounds = new long[CAPACITY];

    final int[] pageIds = new int[CAPACITY];
    final long[] allocationEpochs = new long[CAPACITY];
    final short[] rowCounts = new short[CAPACITY];
    int pageCount;

    PageDirectory() {
        Arrays.fill(lowerBounds, Page.NO_KEY);
    }

    int findPage(long key) {
        return SortedKeys.findFloor(lowerBounds, 0, pageCount, key);
    }

    void insertPage(int index, long lowerBound, int pageId, long allocationEpoch, int rowCount) {
        copyEntries(index, this, index + 1);
        lowerBounds[index] = lowerBound;
        pageIds[index] = pageId;
        allocationEpochs[index] = allocationEpoch;
        rowCounts[index] = (short) rowCount;
        pageCount++;
    }

    void removePage(int index) {
        copyEntries(index + 1, this, index);
        lowerBounds[--pageCount] = Page.NO_KEY;
    }

    /** Moves the upper half of the pages to a new directory. */
    PageDirectory split() {
        PageDirectory upper = new PageDirectory();
        int keptCount = pageCount / 2;
        copyEntries(keptCount, upper, 0);
        upper.pageCount = pageCount - keptCount;
        pageCount = keptCount;
        Arrays.fill(lowerBounds, keptCount, CAPACITY, Page.NO_KEY);
        return upper;
    }

    /** Stores the pages in the arrays of a {@link ShardSnapshot}, from index {@code start}. */
    void exportPages(long[] targetBounds, int[] targetIds, int[] rowOffsets, int start) {
        System.arraycopy(lowerBounds, 0, targetBounds, start, pageCount);
        System.arraycopy(pageIds, 0, targetIds, start, pageCount);
        int rowOffset = rowOffsets[start];
        for (int index = 0; index < pageCount; index++) {
            rowOffset += rowCounts[index];
            rowOffsets[start + index + 1] = rowOffset;
        }
    }

    private void copyEntries(int fromIndex, PageDirectory target, int targetIndex) {
        int count = pageCount - fromIndex;
        System.arraycopy(lowerBounds, fromIndex, target.lowerBounds, targetIndex, count);
        System.arraycopy(pageIds, fromIndex, target.pageIds, targetIndex, count);
        System.arraycopy(allocationEpochs, fromIndex, target.allocationEpochs, targetIndex, count);
        System.arraycopy(rowCounts, fromIndex, target.rowCounts, targetIndex, count);
    }
}
