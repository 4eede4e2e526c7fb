package io.ruthven.state.position;

/** Iterates over a {@link ShardSnapshot} in runs of rows that are adjacent in one page. */
final class ShardCursor {
    /** Receives {@code rowCount} rows from {@code slot} of the page at {@code base}. */
    @FunctionalInterface
    interface RunConsumer {
        void acceptRun(long[] slab, int base, int slot, int rowCount);
    }

    private static final int PREFETCH_PAGE_COUNT = 8;

    private final ShardSnapshot snapshot;
    private int pageIndex;
    private long[] slab;
    private int base;
    private int pageRowCount;
    private int slot;
    private long key;
    private int prefetchEnd;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the prefetching loads.
    private long prefetchSink;

    ShardCursor(ShardSnapshot snapshot, long firstKey) {
        this.snapshot = snapshot;
        openPage(snapshot.findPage(firstKey));
        advance(Page.countKeysBelow(slab, base, firstKey));
    }

    /** Returns the key of the next row, or {@link Page#NO_KEY} after the last row. */
    long getKey() {
        return key;
    }

    /** Emits up to {@code maxRowCount} rows of the current page with keys below {@code endKey}; returns their count. */
    int emitRun(long endKey, int maxRowCount, RunConsumer consumer) {
        int rowCount = Math.min(maxRowCount, Page.countKeysBelow(slab, base, endKey) - slot);
        consumer.acceptRun(slab, base, slot, rowCount);
        advance(rowCount);
        return rowCount;
    }

    private void advance(int rowCount) {
        slot += rowCount;
        if (slot == pageRowCount && pageIndex + 1 < snapshot.pageIds().length) {
            openPage(pageIndex + 1);
        }
        key = slot < pageRowCount ? slab[base + slot] : Page.NO_KEY;
    }

    private void openPage(int index) {
        if (index >= prefetchEnd) {
            prefetchEnd = Math.min(index + PREFETCH_PAGE_COUNT, snapshot.pageIds().length);
            for (int next = index; next < prefetchEnd; next++) {
                prefetchSink +=
                        Page.touchRows(snapshot.getSlab(next), snapshot.getBase(next), snapshot.countPageRows(next));
            }
        }
        pageIndex = index;
        slab = snapshot.getSlab(index);
        base = snapshot.getBase(index);
        pageRowCount = snapshot.countPageRows(index);
        slot = 0;
    }
}
