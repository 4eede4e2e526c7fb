package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowFormat;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard in key order: a B+ tree of fixed height (root, directories, pages).
 * Only pages are copy-on-write; a snapshot copies the list of pages, 16 bytes for each. Not thread-safe.
 */
final class PositionTable {
    /** The words of a queued delta: key, trade dates, quantity, high half of cash, low half of cash. */
    static final int DELTA_LENGTH = 5;

    /** Ascending inserts move this many rows out of a full page, so that later inserts do not split every page. */
    private static final int ASCENDING_SPLIT_ROW_COUNT = 4;

    /** A removal that leaves fewer rows in a page moves them to a neighbor, so that no page is empty or sparse. */
    private static final int MIN_PAGE_ROW_COUNT = 32;

    @FunctionalInterface
    private interface RowDecoder<T> {
        T decodeRow(byte[] slab, int base, int slot);
    }

    @FunctionalInterface
    interface PageVisitor {
        boolean visitSlots(byte[] slab, int base, int startSlot, int endSlot);
    }

    private final PagePool pool;
    private final @Nullable InstrumentIndex instrumentIndex;
    private final GroupLookup lookup;
    private long[] lowerBounds = {0};
    private PageDirectory[] directories = new PageDirectory[1];
    private int directoryCount;
    private int pageCount;
    private int rowCount;

    /** The highest key that a row has had. Higher ones, such as those of a checkpoint, are appended without a search. */
    private long maxKey;

    /** Leaves out the account ID that the first row of each page repeats. */
    private long fieldBytes;

    private long rowDigest;
    private long membershipDigest;

    /** {@code instrumentIndex} is empty. */
    PositionTable(InstrumentIndex instrumentIndex) {
        this(new PagePool(), instrumentIndex);
    }

    /** Creates a table that may share {@code pool}. It cannot find or remove rows by instrument, nor release slabs. */
    PositionTable(PagePool pool) {
        this(pool, null);
    }

    private PositionTable(PagePool pool, @Nullable InstrumentIndex instrumentIndex) {
        this.pool = pool;
        this.instrumentIndex = instrumentIndex;
        lookup = new GroupLookup(pool);
        createFirstPage();
    }

    /** Returns the number of rows that it removed. */
    int removeAllRows() {
        retirePages();
        getInstrumentIndex().clear();
        int removedCount = rowCount;
        createFirstPage();
        return removedCount;
    }

    void retirePages() {
        for (PageDirectory directory : Arrays.copyOf(directories, directoryCount)) {
            for (int index = 0; index < directory.pageCount; index++) {
                pool.retirePage(directory.pageIds[index], directory.allocationEpochs[index]);
            }
        }
    }

    private void createFirstPage() {
        directories[0] = new PageDirectory();
        directoryCount = 1;
        pageCount = 1;
        rowCount = 0;
        maxKey = 0;
        fieldBytes = 0;
        rowDigest = 0;
        membershipDigest = 0;
        int pageId = pool.allocatePage();
        Page.clear(pool.getSlab(pageId), Page.getBase(pageId));
        directories[0].insertPage(0, 0, pageId, pool.getEpoch(), 0);
    }

    int getRowCount() {
        return rowCount;
    }

    int getPageCount() {
        return pageCount;
    }

    /** Covers the rows only, and no accounts. */
    SliceSummary getSummary() {
        return new SliceSummary(rowCount, rowDigest, membershipDigest);
    }

    PagePool getPool() {
        return pool;
    }

    /** Adds up to {@link GroupLookup#MAX_KEY_COUNT} deltas, in any order because addition commutes. Creates missing rows. */
    void addDeltas(long[] deltas, int offset, int count) {
        int appendedCount = 0;
        while (appendedCount < count && deltas[offset + appendedCount * DELTA_LENGTH] > maxKey) {
            appendedCount += appendRows(deltas, offset + appendedCount * DELTA_LENGTH, count - appendedCount);
        }
        if (appendedCount < count) {
            searchAndAddDeltas(deltas, offset + appendedCount * DELTA_LENGTH, count - appendedCount);
        }
    }

    /** Adds to the last page the leading deltas that ascend from {@link #maxKey} and fit. Returns their count, or 0 after a split. */
    private int appendRows(long[] deltas, int offset, int count) {
        PageDirectory directory = directories[directoryCount - 1];
        int pageIndex = directory.pageCount - 1;
        int pageId = getWritablePage(directory, pageIndex);
        byte[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int firstSlot = directory.rowCounts[pageIndex];
        int oldLength = Page.getFieldsLength(slab, base);
        int endSlot = Page.appendRows(slab, base, firstSlot, deltas, offset, count);
        if (endSlot == firstSlot) {
            splitPage(directoryCount - 1, pageIndex, firstSlot);
            return 0;
        }
        directory.rowCounts[pageIndex] = (short) endSlot;
        fieldBytes += Page.getFieldsLength(slab, base) - oldLength;
        if (instrumentIndex != null) {
            instrumentIndex.prefetchHeads(deltas, offset, endSlot - firstSlot);
        }
        for (int slot = firstSlot; slot < endSlot; slot++) {
            rowDigest = RowDigest.addTerms(rowDigest, Page.computeRowTerm(slab, base, slot));
            registerRow(Page.getKey(slab, base, slot));
        }
        return endSlot - firstSlot;
    }

    private void searchAndAddDeltas(long[] deltas, int offset, int count) {
        lookup.reserveHints(rowCount);
        lookup.setKeys(deltas, offset, count);
        lookup.locateRows(lowerBounds, directories, directoryCount);
        long deferredBits = 0;
        for (int index = 0; index < count; index++) {
            if (!tryUpdateInPlace(index, deltas, offset + index * DELTA_LENGTH)) {
                deferredBits |= 1L << index;
            }
        }
        // Copying a page or inserting a row invalidates the locations above, so these deltas come last.
        for (; deferredBits != 0; deferredBits &= deferredBits - 1) {
            int deltaOffset = offset + Long.numberOfTrailingZeros(deferredBits) * DELTA_LENGTH;
            if (addDelta(deltas, deltaOffset)) {
                registerRow(deltas[deltaOffset]);
            }
        }
    }

    private void registerRow(long key) {
        if (instrumentIndex != null) {
            instrumentIndex.addRow(RowKey.getAccountId(key), RowKey.getInstrumentId(key));
        }
        membershipDigest = RowDigest.addTerms(membershipDigest, RowDigest.computeMembershipTerm(key));
        maxKey = Math.max(maxKey, key);
        rowCount++;
    }

    private boolean tryUpdateInPlace(int lookupIndex, long[] deltas, int deltaOffset) {
        PageDirectory directory = directories[lookup.getDirectoryIndex(lookupIndex)];
        int pageIndex = lookup.getPageIndex(lookupIndex);
        byte[] slab = pool.getSlab(directory.pageIds[pageIndex]);
        int base = Page.getBase(directory.pageIds[pageIndex]);
        int slot = lookup.getSlot(lookupIndex);
        if (isPinned(directory, pageIndex)
                || Page.getKey(slab, base, slot) != deltas[deltaOffset]
                || !Page.hasFreeBytes(slab, base)) {
            return false;
        }
        updateRow(slab, base, slot, deltas, deltaOffset);
        return true;
    }

    /** The first condition saves a cache miss while no snapshot is open. */
    private boolean isPinned(PageDirectory directory, int pageIndex) {
        return pool.hasPins() && pool.isPinned(directory.allocationEpochs[pageIndex]);
    }

    /** Returns whether the delta created its row. */
    private boolean addDelta(long[] deltas, int deltaOffset) {
        long key = deltas[deltaOffset];
        int directoryIndex = findDirectory(key);
        PageDirectory directory = directories[directoryIndex];
        int pageIndex = directory.findPage(key);
        int pageId = getWritablePage(directory, pageIndex);
        byte[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        boolean isNewRow = !Page.hasKeyAt(slab, base, slot, key);
        if (!Page.hasFreeBytes(slab, base) || (isNewRow && directory.rowCounts[pageIndex] == Page.ROW_CAPACITY)) {
            splitPage(directoryIndex, pageIndex, slot);
            return addDelta(deltas, deltaOffset);
        }
        if (isNewRow) {
            int oldLength = Page.getFieldsLength(slab, base);
            Page.insertRow(slab, base, slot, directory.rowCounts[pageIndex]++, key);
            fieldBytes += Page.getFieldsLength(slab, base) - oldLength;
        }
        updateRow(slab, base, slot, deltas, deltaOffset);
        return isNewRow;
    }

    /** Returns the approximate size of these rows in a cut. */
    long getEncodedBytes() {
        return fieldBytes + (long) rowCount * RowFormat.DESCRIPTOR_BYTES;
    }

    private void updateRow(byte[] slab, int base, int slot, long[] deltas, int deltaOffset) {
        int oldLength = Page.getFieldsLength(slab, base);
        // The digest follows the stored values and not the delta, so that it also reveals a wrong store.
        subtractRowTerm(slab, base, slot);
        Page.addToRow(slab, base, slot, deltas[deltaOffset + 2], deltas[deltaOffset + 3], deltas[deltaOffset + 4]);
        rowDigest = RowDigest.addTerms(rowDigest, Page.computeRowTerm(slab, base, slot));
        fieldBytes += Page.getFieldsLength(slab, base) - oldLength;
        Page.extendDates(slab, base, slot, deltas[deltaOffset + 1]);
    }

    private void subtractRowTerm(byte[] slab, int base, int slot) {
        rowDigest = RowDigest.subtractTerm(rowDigest, Page.computeRowTerm(slab, base, slot));
    }

    /** Removes existing rows of one instrument. {@code accountIds} is sorted. */
    void removeRows(int instrumentId, int[] accountIds) {
        for (int accountId : accountIds) {
            removeRow(RowKey.pack(accountId, instrumentId));
        }
        getInstrumentIndex().removeRows(instrumentId, accountIds);
    }

    /** Removes an existing row, but not from the instrument index. */
    void removeRow(long key) {
        int directoryIndex = findDirectory(key);
        PageDirectory directory = directories[directoryIndex];
        int pageIndex = directory.findPage(key);
        int pageId = getWritablePage(directory, pageIndex);
        byte[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        if (!Page.hasKeyAt(slab, base, slot, key)) {
            throw new IllegalStateException("cannot remove the row of account " + RowKey.getAccountId(key)
                    + " and instrument " + RowKey.getInstrumentId(key) + ", which does not exist");
        }
        if (!Page.hasFreeBytes(slab, base)) {
            splitPage(directoryIndex, pageIndex, slot);
            removeRow(key);
            return;
        }
        subtractRowTerm(slab, base, slot);
        membershipDigest = RowDigest.subtractTerm(membershipDigest, RowDigest.computeMembershipTerm(key));
        rowCount--;
        int oldLength = Page.getFieldsLength(slab, base);
        Page.removeRow(slab, base, slot, directory.rowCounts[pageIndex]--);
        InstrumentFilter.removeKey(slab, base, key);
        fieldBytes += Page.getFieldsLength(slab, base) - oldLength;
        int remainingCount = directory.rowCounts[pageIndex];
        if (remainingCount < MIN_PAGE_ROW_COUNT && pageCount > 1) {
            long[] remainingRows = readAsDeltas(slab, base, remainingCount);
            fieldBytes -= Page.getFieldsLength(slab, base);
            for (int remainingSlot = 0; remainingSlot < remainingCount; remainingSlot++) {
                subtractRowTerm(slab, base, remainingSlot);
            }
            removePage(directoryIndex, pageIndex);
            for (int offset = 0; offset < remainingRows.length; offset += DELTA_LENGTH) {
                addDelta(remainingRows, offset);
            }
        }
    }

    /** Passes the page's range of keys to the previous page or, if it is the first of its directory, to the next. */
    private void removePage(int directoryIndex, int pageIndex) {
        PageDirectory directory = directories[directoryIndex];
        pool.retirePage(directory.pageIds[pageIndex], directory.allocationEpochs[pageIndex]);
        directory.removePage(pageIndex);
        pageCount--;
        if (directory.pageCount == 0) {
            int movedCount = --directoryCount - directoryIndex;
            System.arraycopy(directories, directoryIndex + 1, directories, directoryIndex, movedCount);
            System.arraycopy(lowerBounds, directoryIndex + 1, lowerBounds, directoryIndex, movedCount);
            lowerBounds[0] = 0;
            directories[0].lowerBounds[0] = 0;
        } else {
            directory.lowerBounds[0] = lowerBounds[directoryIndex];
        }
    }

    private static long[] readAsDeltas(byte[] slab, int base, int pageRowCount) {
        long[] deltas = new long[pageRowCount * DELTA_LENGTH];
        for (int slot = 0; slot < pageRowCount; slot++) {
            Shard.writeDelta(
                    deltas,
                    slot * DELTA_LENGTH,
                    Page.getKey(slab, base, slot),
                    Page.getDates(slab, base, slot),
                    Page.getQuantity(slab, base, slot),
                    Page.getCashHigh(slab, base, slot),
                    Page.getCashLow(slab, base, slot));
        }
        return deltas;
    }

    void clearOpening(long key, int epochDay) {
        PageDirectory directory = directories[findDirectory(key)];
        int pageId = getWritablePage(directory, directory.findPage(key));
        byte[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        if (!Page.hasKeyAt(slab, base, slot, key)) {
            return;
        }
        long dates = Page.getDates(slab, base, slot);
        if (RowDates.getFirst(dates) == RowDates.encodeOpening(epochDay)) {
            Page.setDates(slab, base, slot, epochDay, RowDates.getLast(dates));
        }
    }

    void setLastTradeDates(int epochDay) {
        for (PageDirectory directory : Arrays.copyOf(directories, directoryCount)) {
            for (int pageIndex = 0; pageIndex < directory.pageCount; pageIndex++) {
                int pageId = getWritablePage(directory, pageIndex);
                byte[] slab = pool.getSlab(pageId);
                int base = Page.getBase(pageId);
                for (int slot = 0; slot < directory.rowCounts[pageIndex]; slot++) {
                    Page.setDates(slab, base, slot, RowDates.getFirst(Page.getDates(slab, base, slot)), epochDay);
                }
            }
        }
    }

    @Nullable
    Balance findBalance(long key) {
        return readRow(key, PositionTable::readBalance);
    }

    @Nullable
    Integer findScales(long key) {
        return readRow(key, (slab, base, slot) -> RowDates.getScales(Page.getDates(slab, base, slot)));
    }

    private <T> @Nullable T readRow(long key, RowDecoder<T> decoder) {
        PageDirectory directory = directories[findDirectory(key)];
        int pageId = directory.pageIds[directory.findPage(key)];
        byte[] slab = pool.getSlab(pageId);
        int base = Page.getBase(pageId);
        int slot = Page.countKeysBelow(slab, base, key);
        return Page.hasKeyAt(slab, base, slot, key) ? decoder.decodeRow(slab, base, slot) : null;
    }

    static Balance readBalance(byte[] slab, int base, int slot) {
        long dates = Page.getDates(slab, base, slot);
        return new Balance(
                Page.getQuantity(slab, base, slot),
                Page.getCashHigh(slab, base, slot),
                Page.getCashLow(slab, base, slot),
                RowDates.getFirst(dates),
                RowDates.getLast(dates));
    }

    /**
     * Appends the rows with keys from {@code firstKey} to {@code lastKey} inclusive. Stops and returns false if {@code
     * output} would exceed {@code maxRowCount} rows.
     */
    boolean copyRange(long firstKey, long lastKey, int maxRowCount, RowBatch output) {
        return visitPages(firstKey, lastKey, (slab, base, startSlot, endSlot) -> {
            boolean fits = endSlot - startSlot <= maxRowCount - output.getRowCount();
            if (fits) {
                Page.decodeRows(slab, base, startSlot, endSlot, output);
            }
            return fits;
        });
    }

    /** Visits the slots with keys from {@code firstKey} to {@code lastKey} inclusive. Returns false if {@code visitor} did. */
    boolean visitPages(long firstKey, long lastKey, PageVisitor visitor) {
        for (int directoryIndex = findDirectory(firstKey); directoryIndex < directoryCount; directoryIndex++) {
            PageDirectory directory = directories[directoryIndex];
            for (int pageIndex = directory.findPage(firstKey); pageIndex < directory.pageCount; pageIndex++) {
                if (directory.lowerBounds[pageIndex] > lastKey) {
                    return true;
                }
                byte[] slab = pool.getSlab(directory.pageIds[pageIndex]);
                int base = Page.getBase(directory.pageIds[pageIndex]);
                int startSlot = Page.countKeysBelow(slab, base, firstKey);
                int endSlot = Page.countKeysBelow(slab, base, lastKey + 1);
                if (!visitor.visitSlots(slab, base, startSlot, endSlot)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the accounts that have a row in {@code instrumentId}, in no particular order. */
    int[] findAccounts(int instrumentId) {
        return getInstrumentIndex().findAccounts(instrumentId);
    }

    InstrumentIndex getInstrumentIndex() {
        return Objects.requireNonNull(instrumentIndex, "the table has no instrument index");
    }

    /** Does one step of {@link PagePool#releaseFreeSlabs}. */
    void releaseFreeSlabs() {
        pool.releaseFreeSlabs(relocator -> {
            for (PageDirectory directory : Arrays.copyOf(directories, directoryCount)) {
                for (int index = 0; index < directory.pageCount; index++) {
                    directory.pageIds[index] = relocator.applyAsInt(directory.pageIds[index]);
                }
            }
        });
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
        return new ShardSnapshot(pool.getSlabs(), pageBounds, pageIds, rowOffsets, getSummary(), pool.pinPages());
    }

    private int findDirectory(long key) {
        return SortedKeys.findFloor(lowerBounds, 0, directoryCount, key);
    }

    /** Returns the ID of a page, after copying it if a snapshot can see it. */
    private int getWritablePage(PageDirectory directory, int pageIndex) {
        if (isPinned(directory, pageIndex)) {
            int original = directory.pageIds[pageIndex];
            directory.pageIds[pageIndex] = pool.copyPage(original);
            pool.retirePage(original, directory.allocationEpochs[pageIndex]);
            directory.allocationEpochs[pageIndex] = pool.getEpoch();
        }
        return directory.pageIds[pageIndex];
    }

    private void splitPage(int directoryIndex, int pageIndex, int insertSlot) {
        PageDirectory directory = directories[directoryIndex];
        int pageRowCount = directory.rowCounts[pageIndex];
        int movedCount = insertSlot == pageRowCount ? ASCENDING_SPLIT_ROW_COUNT : pageRowCount / 2;
        int keptCount = pageRowCount - movedCount;
        int lowerId = directory.pageIds[pageIndex];
        int upperId = pool.copyPage(lowerId);
        Page.truncate(pool.getSlab(lowerId), Page.getBase(lowerId), keptCount);
        Page.removeFirstRows(pool.getSlab(upperId), Page.getBase(upperId), keptCount, pageRowCount);
        InstrumentFilter.rebuildFilter(pool.getSlab(lowerId), Page.getBase(lowerId));
        InstrumentFilter.rebuildFilter(pool.getSlab(upperId), Page.getBase(upperId));
        long upperFirstKey = Page.getKey(pool.getSlab(upperId), Page.getBase(upperId), 0);
        directory.rowCounts[pageIndex] = (short) keptCount;
        directory.insertPage(pageIndex + 1, upperFirstKey, upperId, pool.getEpoch(), movedCount);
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
