package io.ruthven.state.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard in key order: a B+ tree of fixed height (root, directories, pages). Rows are never deleted.
 * Only pages are copy-on-write; a snapshot copies the list of pages, 16 bytes for each. Not thread-safe.
 */
final class PositionTable {
    /** The words of a queued delta: key, trade date, quantity, high half of cash, low half of cash. */
    static final int DELTA_LENGTH = 5;

    static final int MAX_GROUP_SIZE = 32;

    /** Ascending inserts leave this many rows in a page, so that later inserts do not split every page. */
    private static final int ASCENDING_SPLIT_ROW_COUNT = Page.ROW_CAPACITY - 4;

    private final PagePool pool = new PagePool();
    private final InstrumentIndex instrumentIndex = new InstrumentIndex();
    private final int[] groupPageIds = new int[MAX_GROUP_SIZE];
    private final int[] groupSlots = new int[MAX_GROUP_SIZE];
    private long[] lowerBounds = {0};
    private PageDirectory[] directories = {new PageDirectory()};
    private int directoryCount = 1;
    private int pageCount = 1;
    private int rowCount;

    PositionTable() {
        int pageId = pool.allocatePage();
        Page.truncate(pool.getSlab(pageId), Page.getBase(pageId), 0);
        directories[0].insertPage(0, 0, pageId, pool.getEpoch(), 0);
    }

    int getRowCount() {
        return rowCount;
    }

    PagePool getPool() {
        return pool;
    }

    /**
     * Adds {@code count} deltas, creating missing rows. Addition commutes, so each step of the lookup runs for the whole
     * group before the next step does, and the cache misses of different deltas overlap.
     */
    void addDeltas(long[] deltas, int offset, int count) {
        int deferredBits = 0;
        for (int index = 0; index < count; index++) {
            long key = deltas[offset + index * DELTA_LENGTH];
            PageDirectory directory = directories[findDirectory(key)];
            int pageIndex = directory.findPage(key);
            groupPageIds[index] = directory.pageIds[pageIndex];
            deferredBits |= pool.isPinned(directory.allocationEpochs[pageIndex]) ? 1 << index : 0;
        }
        for (int index = 0; index < count; index++) {
            long key = deltas[offset + index * DELTA_LENGTH];
            groupSlots[index] =
                    Page.countKeysBelow(pool.getSlab(groupPageIds[index]), Page.getBase(groupPageIds[index]), key);
        }
        for (int index = 0; index < count; index++) {
            long[] slab = pool.getSlab(groupPageIds[index]);
            int base = Page.getBase(groupPageIds[index]);
            int deltaOffset = offset + index * DELTA_LENGTH;
            if ((deferredBits & (1 << index)) == 0
                    && Page.hasKeyAt(slab, base, groupSlots[index], deltas[deltaOffset])) {
                updateRow(slab, base, groupSlots[index], deltas, deltaOffset);
            } else {
                deferredBits |= 1 << index;
            }
        }
        // Copying a page or inserting a row invalidates the locations above, so these deltas come last.
        for (; deferredBits != 0; deferredBits &= deferredBits - 1) {
            addDelta(deltas, offset + Integer.numberOfTrailingZeros(deferredBits) * DELTA_LENGTH);
        }
    }

    private void addDelta(long[] deltas, int deltaOffset) {
        long key = deltas[deltaOffset];
        int directoryIndex = findDirectory(key);
        PageDirectory directory = directories[directoryIndex];
        int pageIndex = directory.findPage(key);
        if (pool.isPinned(directory.allocationEpochs[pageIndex])) {
            copyPage(directory, pageIndex);
        }
        int pageId = directory.pageIds[pageIndex];
        long[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        if (!Page.hasKeyAt(slab, base, slot, key)) {
            if (directory.rowCounts[pageIndex] == Page.ROW_CAPACITY) {
                splitPage(directoryIndex, pageIndex, slot);
                addDelta(deltas, deltaOffset);
                return;
            }
            insertRow(slab, base, slot, directory.rowCounts[pageIndex]++, key);
        }
        updateRow(slab, base, slot, deltas, deltaOffset);
    }

    /** Wraps on overflow. The state machine has checked the net result of each command. */
    private static void updateRow(long[] slab, int base, int slot, long[] deltas, int deltaOffset) {
        int valueOffset = Page.getValueOffset(base, slot);
        long oldLow = slab[valueOffset + 1];
        long addedLow = deltas[deltaOffset + 4];
        long newLow = oldLow + addedLow;
        long carry = ((oldLow & addedLow) | ((oldLow | addedLow) & ~newLow)) >>> 63;
        slab[valueOffset] += deltas[deltaOffset + 2];
        slab[valueOffset + 1] = newLow;
        slab[valueOffset + 2] += deltas[deltaOffset + 3] + carry;
        int dateOffset = Page.getDateOffset(base, slot);
        if (deltas[deltaOffset + 1] < slab[dateOffset]) {
            slab[dateOffset] = deltas[deltaOffset + 1];
        }
    }

    @Nullable
    Balance findBalance(long key) {
        PageDirectory directory = directories[findDirectory(key)];
        int pageId = directory.pageIds[directory.findPage(key)];
        long[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        if (!Page.hasKeyAt(slab, base, slot, key)) {
            return null;
        }
        int offset = Page.getValueOffset(base, slot);
        return new Balance(
                slab[offset], slab[offset + 2], slab[offset + 1], (int) slab[Page.getDateOffset(base, slot)]);
    }

    /** Appends the rows with keys from {@code firstKey} to {@code lastKey} inclusive. */
    void copyRange(long firstKey, long lastKey, RowBatch output) {
        for (int directoryIndex = findDirectory(firstKey); directoryIndex < directoryCount; directoryIndex++) {
            PageDirectory directory = directories[directoryIndex];
            for (int pageIndex = directory.findPage(firstKey); pageIndex < directory.pageCount; pageIndex++) {
                if (directory.lowerBounds[pageIndex] > lastKey) {
                    return;
                }
                long[] slab = pool.getSlab(directory.pageIds[pageIndex]);
                int base = Page.getBase(directory.pageIds[pageIndex]);
                int startSlot = Page.countKeysBelow(slab, base, firstKey);
                int endSlot = Page.countKeysBelow(slab, base, lastKey + 1);
                output.addRows(slab, base + startSlot, Page.getValueOffset(base, startSlot), endSlot - startSlot);
            }
        }
    }

    /** Returns the accounts that have a row in {@code instrumentId}, in no particular order. */
    int[] findAccounts(int instrumentId) {
        return instrumentIndex.findAccounts(instrumentId);
    }

    ShardSnapshot takeSnapshot() {
        long[] pageBounds = new long[pageCount];
        int[] pageIds = new int[pageCount];
        int[] rowOffsets = new int[pageCount + 1];
        int next = 0;
        for (int directoryIndex = 0; directoryIndex < directoryCount; directoryIndex++) {
            PageDirectory directory = directories[directoryIndex];
            directory.exportPages(pageBounds, pageIds, rowOffsets, next);
            next += directory.pageCount;
        }
        return new ShardSnapshot(pool.getSlabs(), pageBounds, pageIds, rowOffsets, pool.pinPages());
    }

    private int findDirectory(long key) {
        return SortedKeys.findFloor(lowerBounds, directoryCount, key);
    }

    private void copyPage(PageDirectory directory, int pageIndex) {
        int original = directory.pageIds[pageIndex];
        int copy = pool.allocatePage();
        System.arraycopy(
                pool.getSlab(original), Page.getBase(original), pool.getSlab(copy), Page.getBase(copy), Page.LENGTH);
        pool.retirePage(original, directory.allocationEpochs[pageIndex]);
        directory.pageIds[pageIndex] = copy;
        directory.allocationEpochs[pageIndex] = pool.getEpoch();
    }

    private void insertRow(long[] slab, int base, int slot, int pageRowCount, long key) {
        Page.copyRows(slab, base, slot, slab, base, slot + 1, pageRowCount - slot);
        slab[base + slot] = key;
        Arrays.fill(slab, Page.getValueOffset(base, slot), Page.getValueOffset(base, slot + 1), 0);
        slab[Page.getDateOffset(base, slot)] = Long.MAX_VALUE;
        instrumentIndex.addRow(RowKey.getAccountId(key), RowKey.getInstrumentId(key));
        rowCount++;
    }

    private void splitPage(int directoryIndex, int pageIndex, int insertSlot) {
        PageDirectory directory = directories[directoryIndex];
        boolean ascending = insertSlot == Page.ROW_CAPACITY;
        int keptCount = ascending ? ASCENDING_SPLIT_ROW_COUNT : Page.ROW_CAPACITY / 2;
        int movedCount = Page.ROW_CAPACITY - keptCount;
        int upperId = pool.allocatePage();
        long[] upperSlab = pool.getSlab(upperId);
        int upperBase = Page.getBase(upperId);
        long[] lowerSlab = pool.getSlab(directory.pageIds[pageIndex]);
        int lowerBase = Page.getBase(directory.pageIds[pageIndex]);
        Page.copyRows(lowerSlab, lowerBase, keptCount, upperSlab, upperBase, 0, movedCount);
        Page.truncate(lowerSlab, lowerBase, keptCount);
        Page.truncate(upperSlab, upperBase, movedCount);
        directory.rowCounts[pageIndex] = (byte) keptCount;
        directory.insertPage(pageIndex + 1, upperSlab[upperBase], upperId, pool.getEpoch(), movedCount);
        pageCount++;
        if (directory.pageCount == PageDirectory.CAPACITY) {
            insertDirectory(directoryIndex + 1, directory.split());
        }
    }

    private void insertDirectory(int index, PageDirectory directory) {
        if (directoryCount == directories.length) {
            directories = Arrays.copyOf(directories, directoryCount * 2);
            lowerBounds = Arrays.copyOf(lowerBounds, directoryCount * 2);
        }
        System.arraycopy(directories, index, directories, index + 1, directoryCount - index);
        System.arraycopy(lowerBounds, index, lowerBounds, index + 1, directoryCount - index);
        directories[index] = directory;
        lowerBounds[index] = directory.lowerBounds[0];
        directoryCount++;
    }
}
