package io.ruthven.rows.position;

/**
 * The pages of one shard at one log position, in key order. Only the single page of an empty shard has no rows.
 *
 * @param rowOffsets the number of rows before each page, followed by the total
 */
record ShardSnapshot(byte[][] slabs, long[] lowerBounds, int[] pageIds, int[] rowOffsets, PagePool.Pin pin) {
    int getRowCount() {
        return rowOffsets[pageIds.length];
    }

    int countPageRows(int pageIndex) {
        return rowOffsets[pageIndex + 1] - rowOffsets[pageIndex];
    }

    int findPage(long key) {
        return SortedKeys.findFloor(lowerBounds, 0, lowerBounds.length, key);
    }

    byte[] getSlab(int pageIndex) {
        return slabs[Page.getSlabIndex(pageIds[pageIndex])];
    }

    int getBase(int pageIndex) {
        return Page.getBase(pageIds[pageIndex]);
    }

    long getLastKey(int pageIndex) {
        return Page.getKey(getSlab(pageIndex), getBase(pageIndex), countPageRows(pageIndex) - 1);
    }
}
