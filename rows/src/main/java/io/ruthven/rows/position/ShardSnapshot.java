package io.ruthven.rows.position;

import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.collection.Prefetch;
import java.util.Arrays;

/**
 * The pages of one shard at one log position, in key order. Only the single page of an empty shard has no rows.
 *
 * @param rowOffsets the number of rows before each page, followed by the total
 */
record ShardSnapshot(
        byte[][] slabs, long[] lowerBounds, int[] pageIds, int[] rowOffsets, SliceSummary summary, PagePool.Pin pin) {
    private static final int PREFETCH_PAGE_COUNT = 8;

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

    /** Appends {@code count} rows from index {@code firstRow}, with two copies per page. */
    void writeRows(int firstRow, int count, ChunkWriter output) {
        int searchResult = Arrays.binarySearch(rowOffsets, firstRow);
        int pageIndex = searchResult >= 0 ? searchResult : ~searchResult - 1;
        long previousKey = 0;
        int prefetchEnd = 0;
        for (int row = firstRow; row < firstRow + count; row = rowOffsets[++pageIndex]) {
            if (pageIndex >= prefetchEnd) {
                prefetchEnd = prefetchPages(pageIndex, PREFETCH_PAGE_COUNT);
            }
            byte[] slab = getSlab(pageIndex);
            int base = getBase(pageIndex);
            int slot = row - rowOffsets[pageIndex];
            int endSlot = Math.min(firstRow + count, rowOffsets[pageIndex + 1]) - rowOffsets[pageIndex];
            boolean startsAccount =
                    RowKey.getAccountId(Page.getKey(slab, base, slot)) != RowKey.getAccountId(previousKey);
            if (startsAccount != Page.startsAccount(slab, base, slot)) {
                Page.encodeRow(slab, base, slot++, previousKey, output);
            }
            Page.copyEncodedRows(slab, base, slot, endSlot, output);
            previousKey = Page.getKey(slab, base, endSlot - 1);
        }
    }

    /** Prefetches the encoded rows of up to {@code pageCount} pages from {@code firstIndex}, and returns the index after the last. */
    int prefetchPages(int firstIndex, int pageCount) {
        int endIndex = Math.min(firstIndex + pageCount, pageIds.length);
        for (int index = firstIndex; index < endIndex; index++) {
            Prefetch.keepLoads(Page.touchEncodedRows(getSlab(index), getBase(index), countPageRows(index)));
        }
        return endIndex;
    }

    SliceSummary recomputeSummary() {
        long rowDigest = 0;
        long membershipDigest = 0;
        for (int pageIndex = 0; pageIndex < pageIds.length; pageIndex++) {
            byte[] slab = getSlab(pageIndex);
            int base = getBase(pageIndex);
            for (int slot = 0; slot < countPageRows(pageIndex); slot++) {
                rowDigest = RowDigest.addTerms(rowDigest, Page.computeRowTerm(slab, base, slot));
                membershipDigest = RowDigest.addTerms(
                        membershipDigest, RowDigest.computeMembershipTerm(Page.getKey(slab, base, slot)));
            }
        }
        return new SliceSummary(getRowCount(), rowDigest, membershipDigest);
    }
}
