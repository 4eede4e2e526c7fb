package io.ruthven.rows.position;

import java.util.Arrays;

/** Finds where a chunk starts in the merged key order of several shards, so that chunks render independently. */
final class BoundarySearch {
    private final ShardSnapshot[] shards;

    /** For each shard, the inclusive range of pages that can still hold the boundary. */
    private final int[] firstPages;

    private final int[] lastPages;
    private final int[] probedPages;

    private BoundarySearch(ShardSnapshot[] shards) {
        this.shards = shards;
        firstPages = new int[shards.length];
        lastPages = new int[shards.length];
        probedPages = new int[shards.length];
        Arrays.setAll(lastPages, index -> shards[index].pageIds().length - 1);
    }

    /** Returns a key with exactly {@code rowIndex} rows below it. */
    static long findBoundary(ShardSnapshot[] shards, long rowIndex) {
        return new BoundarySearch(shards).bisectKeys(rowIndex);
    }

    private long bisectKeys(long rowIndex) {
        long low = 0;
        long high = Page.NO_KEY;
        while (low < high) {
            long middle = (low + high) >>> 1;
            int comparison = compareRank(middle, rowIndex);
            if (comparison == 0) {
                return middle;
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
            System.arraycopy(probedPages, 0, comparison < 0 ? firstPages : lastPages, 0, shards.length);
        }
        return low;
    }

    /** Compares the number of rows below {@code key} with {@code rowIndex}. Reads pages only if the two are close. */
    private int compareRank(long key, long rowIndex) {
        long rank = 0;
        for (int index = 0; index < shards.length; index++) {
            probedPages[index] =
                    SortedKeys.findFloor(shards[index].lowerBounds(), firstPages[index], lastPages[index] + 1, key);
            rank += shards[index].rowOffsets()[probedPages[index]];
        }
        if (rank <= rowIndex && rowIndex <= rank + (long) shards.length * Page.ROW_CAPACITY) {
            for (int index = 0; index < shards.length; index++) {
                int pageIndex = probedPages[index];
                rank += Page.countKeysBelow(shards[index].getSlab(pageIndex), shards[index].getBase(pageIndex), key);
            }
        }
        return Long.compare(rank, rowIndex);
    }
}
