package io.ruthven.rows.position;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowFormat;
import io.ruthven.protocol.slice.RowDigest;

/**
 * The layout of one page inside a slab. Rows are kept in the {@link RowFormat} of a cut, so rendering copies them.
 *
 * <pre>
 * keys         256 x u64  ascending; unused slots hold NO_KEY, so a search needs no row count
 * dates        256 x u48  the RowDates of each row: 14 bits of scales, 18 of the first date, 16 of the last
 * filter       256 bytes  the InstrumentFilter
 * offsets      257 x u16  the start of each row's fields in the page; unused slots hold the end of the last row
 * descriptors  256 x u16  the first row always starts an account, so a page does not depend on its predecessor
 * fields                 without gaps
 * </pre>
 *
 * A page ID is a slab index and the page's index in that slab.
 */
final class Page {
    static final int ROW_CAPACITY = 256;
    static final long NO_KEY = Long.MAX_VALUE;

    /** Leaves 10 bytes per row for fields, which typically take 7. A page of longer rows splits earlier. */
    static final int BYTES = 30 * ROW_CAPACITY;

    /** A cash scale below 64, times 256, plus a quantity scale. */
    static final int SCALES_BITS = 14;

    private static final int MAX_FIRST_DATE = Integer.MAX_VALUE >> SCALES_BITS;
    private static final int DATES_BYTES = Integer.BYTES + Short.BYTES;
    private static final int DATES_START = ROW_CAPACITY * Long.BYTES;
    static final int FILTER_START = DATES_START + ROW_CAPACITY * DATES_BYTES;
    private static final int OFFSETS_START = FILTER_START + InstrumentFilter.BYTES;
    private static final int DESCRIPTORS_START = OFFSETS_START + (ROW_CAPACITY + 1) * Short.BYTES;
    private static final int FIELDS_START = DESCRIPTORS_START + ROW_CAPACITY * RowFormat.DESCRIPTOR_BYTES;
    private static final int MAX_GROWABLE_END = BYTES - RowFormat.MAX_FIELD_BYTES - RowFormat.OVERRUN_BYTES;

    private static final int INDEX_BITS = 12;
    private static final int CACHE_LINE_BYTES = 64;

    private static final int OFFSETS_PER_WORD = Long.BYTES / Short.BYTES;
    private static final long ONE_PER_OFFSET = 0x0001_0001_0001_0001L;
    private static final int PREFETCHED_FIELD_BYTES_PER_ROW = 8;

    private Page() {}

    static int getId(int slabIndex, int indexInSlab) {
        return slabIndex << INDEX_BITS | indexInSlab;
    }

    static int getSlabIndex(int pageId) {
        return pageId >>> INDEX_BITS;
    }

    /** Returns the offset of the page in its slab. */
    static int getBase(int pageId) {
        return (pageId & ((1 << INDEX_BITS) - 1)) * BYTES;
    }

    static int countKeysBelow(byte[] slab, int base, long key) {
        int count = 0;
        for (int step = ROW_CAPACITY / 2; step > 0; step /= 2) {
            count += step & (int) ((getKey(slab, base, count + step - 1) - key) >> 63);
        }
        return getKey(slab, base, count) < key ? count + 1 : count;
    }

    static boolean hasKeyAt(byte[] slab, int base, int slot, long key) {
        return slot < ROW_CAPACITY && getKey(slab, base, slot) == key;
    }

    /** Returns whether the fields can grow by a row of the maximum length. */
    static boolean hasFreeBytes(byte[] slab, int base) {
        return getFieldsOffset(slab, base, ROW_CAPACITY) <= base + MAX_GROWABLE_END;
    }

    /** Returns the bytes of all rows' fields. */
    static int getFieldsLength(byte[] slab, int base) {
        return getFieldsOffset(slab, base, ROW_CAPACITY) - base - FIELDS_START;
    }

    static boolean startsAccount(byte[] slab, int base, int slot) {
        return RowFormat.startsAccount(getDescriptor(slab, base, slot));
    }

    /** Returns the account of a row that {@link #startsAccount}, without the cache miss of loading its key. */
    static int getStartedAccountId(byte[] slab, int base, int slot) {
        return Bytes.getInt(slab, getFieldsOffset(slab, base, slot));
    }

    static long getKey(byte[] slab, int base, int slot) {
        return Bytes.getLong(slab, base + slot * Long.BYTES);
    }

    static long getDates(byte[] slab, int base, int slot) {
        int offset = locateDate(base, slot);
        int word = Bytes.getInt(slab, offset);
        return RowDates.withScales(
                RowDates.pack(word >> SCALES_BITS, Bytes.getUnsignedShort(slab, offset + Integer.BYTES)),
                word & ((1 << SCALES_BITS) - 1));
    }

    /** Keeps the row's scales. */
    static void setDates(byte[] slab, int base, int slot, int firstTradeDate, int lastTradeDate) {
        putDates(slab, base, slot, firstTradeDate, lastTradeDate, RowDates.getScales(getDates(slab, base, slot)));
    }

    private static void putDates(byte[] slab, int base, int slot, int firstTradeDate, int lastTradeDate, int scales) {
        Bytes.putInt(slab, locateDate(base, slot), firstTradeDate << SCALES_BITS | scales);
        Bytes.putShort(slab, locateDate(base, slot) + Integer.BYTES, lastTradeDate);
    }

    static long getQuantity(byte[] slab, int base, int slot) {
        return RowFormat.decodeQuantity(slab, getFieldsOffset(slab, base, slot + 1), getDescriptor(slab, base, slot));
    }

    static long getCashHigh(byte[] slab, int base, int slot) {
        return RowFormat.decodeCashHigh(slab, getFieldsOffset(slab, base, slot + 1), getDescriptor(slab, base, slot));
    }

    static long getCashLow(byte[] slab, int base, int slot) {
        return RowFormat.decodeCashLow(slab, getFieldsOffset(slab, base, slot + 1), getDescriptor(slab, base, slot));
    }

    /** Returns the {@link RowDigest#computeRowTerm} of the stored row. */
    static long computeRowTerm(byte[] slab, int base, int slot) {
        int end = getFieldsOffset(slab, base, slot + 1);
        int descriptor = getDescriptor(slab, base, slot);
        return RowDigest.computeRowTerm(
                getKey(slab, base, slot),
                RowFormat.decodeQuantity(slab, end, descriptor),
                RowFormat.decodeCashHigh(slab, end, descriptor),
                RowFormat.decodeCashLow(slab, end, descriptor));
    }

    static void decodeRows(byte[] slab, int base, int startSlot, int endSlot, RowBatch output) {
        output.reserve(endSlot - startSlot);
        for (int slot = startSlot; slot < endSlot; slot++) {
            output.addRow(
                    getKey(slab, base, slot),
                    getQuantity(slab, base, slot),
                    getCashHigh(slab, base, slot),
                    getCashLow(slab, base, slot));
        }
    }

    /** Appends one row to {@code output}, with its key encoded relative to {@code previousKey}. */
    static void encodeRow(byte[] slab, int base, int slot, long previousKey, ChunkWriter output) {
        output.encodeRow(
                previousKey,
                getKey(slab, base, slot),
                getQuantity(slab, base, slot),
                getCashHigh(slab, base, slot),
                getCashLow(slab, base, slot));
    }

    static void copyEncodedRows(byte[] slab, int base, int startSlot, int endSlot, ChunkWriter output) {
        int fieldsOffset = getFieldsOffset(slab, base, startSlot);
        int fieldsLength = getFieldsOffset(slab, base, endSlot) - fieldsOffset;
        output.copyRows(slab, locateDescriptor(base, startSlot), endSlot - startSlot, fieldsOffset, fieldsLength);
    }

    /** Prefetches what a render reads by loading one byte of each cache line. The caller must use the result. */
    static int touchEncodedRows(byte[] slab, int base, int rowCount) {
        int sum = slab[base] + slab[base + Math.max(0, rowCount - 1) * Long.BYTES];
        int end = base + FIELDS_START + rowCount * PREFETCHED_FIELD_BYTES_PER_ROW + CACHE_LINE_BYTES;
        for (int offset = base + OFFSETS_START; offset < end; offset += CACHE_LINE_BYTES) {
            sum += slab[offset];
        }
        return sum;
    }

    /** Prefetches the fixed-length columns of a row. The caller must use the result. */
    static int touchColumns(byte[] slab, int base, int slot) {
        return slab[locateDate(base, slot)]
                + slab[locateOffset(base, slot)]
                + slab[locateOffset(base, ROW_CAPACITY)]
                + slab[locateDescriptor(base, slot)];
    }

    /** Prefetches the fields of a row. The caller must use the result. */
    static int touchFields(byte[] slab, int base, int slot) {
        return slab[getFieldsOffset(slab, base, slot)];
    }

    /** Requires {@link #hasFreeBytes}. Wraps on overflow; the state machine has checked each command's net result. */
    static void addToRow(byte[] slab, int base, int slot, long addedQuantity, long addedHigh, long addedLow) {
        int start = getFieldsOffset(slab, base, slot);
        int oldEnd = getFieldsOffset(slab, base, slot + 1);
        int oldDescriptor = getDescriptor(slab, base, slot);
        long quantity = RowFormat.decodeQuantity(slab, oldEnd, oldDescriptor) + addedQuantity;
        long oldLow = RowFormat.decodeCashLow(slab, oldEnd, oldDescriptor);
        long low = oldLow + addedLow;
        long carry = ((oldLow & addedLow) | ((oldLow | addedLow) & ~low)) >>> 63;
        long high = RowFormat.decodeCashHigh(slab, oldEnd, oldDescriptor) + addedHigh + carry;

        long previousKey = slot == 0 ? 0 : getKey(slab, base, slot - 1);
        long key = getKey(slab, base, slot);
        int descriptor = RowFormat.computeDescriptor(previousKey, key, quantity, high, low);
        int end = start + RowFormat.getFieldsLength(descriptor);
        if (end != oldEnd) {
            moveFields(slab, base, slot + 1, end - oldEnd);
        }
        long overwritten = Bytes.getLong(slab, end);
        RowFormat.putFields(slab, start, descriptor, previousKey, key, quantity, high, low);
        Bytes.putLong(slab, end, overwritten);
        Bytes.putShort(slab, locateDescriptor(base, slot), descriptor);
    }

    static void extendDates(byte[] slab, int base, int slot, long addedDates) {
        long dates = getDates(slab, base, slot);
        int first = Math.min(RowDates.getFirst(dates), RowDates.getFirst(addedDates));
        int last = Math.max(RowDates.getLast(dates), RowDates.getLast(addedDates));
        int scales = RowDates.getScales(addedDates);
        if (RowDates.withScales(RowDates.pack(first, last), scales) != dates) {
            putDates(slab, base, slot, first, last, scales);
        }
    }

    /** Inserts a row that has no fields until the caller's {@link #addToRow}. */
    static void insertRow(byte[] slab, int base, int slot, int rowCount, long key) {
        int movedCount = rowCount - slot;
        moveColumns(slab, base, slot, slot + 1, movedCount);
        Bytes.putLong(slab, base + slot * Long.BYTES, key);
        InstrumentFilter.addKey(slab, base, key);
        putDates(slab, base, slot, MAX_FIRST_DATE, 0, 0);
        Bytes.putShort(slab, locateDescriptor(base, slot), 0);
        if (movedCount > 0) {
            reencodeKey(slab, base, slot + 1);
        }
    }

    /**
     * Stores up to {@code count} queued deltas as new rows after the page's {@code rowCount} rows, while their keys ascend
     * and the page has capacity. Returns the new row count.
     */
    static int appendRows(byte[] slab, int base, int rowCount, long[] deltas, int deltaOffset, int count) {
        long previousKey = rowCount == 0 ? 0 : getKey(slab, base, rowCount - 1);
        int end = getFieldsOffset(slab, base, rowCount);
        int endSlot = Math.min(ROW_CAPACITY, rowCount + count);
        int slot = rowCount;
        for (int offset = deltaOffset;
                slot < endSlot && deltas[offset] > previousKey && end <= base + MAX_GROWABLE_END;
                offset += PositionTable.DELTA_LENGTH, slot++) {
            long key = deltas[offset];
            long dates = deltas[offset + 1];
            long quantity = deltas[offset + 2];
            long high = deltas[offset + 3];
            long low = deltas[offset + 4];
            int descriptor = RowFormat.computeDescriptor(previousKey, key, quantity, high, low);
            RowFormat.putFields(slab, end, descriptor, previousKey, key, quantity, high, low);
            end += RowFormat.getFieldsLength(descriptor);
            Bytes.putLong(slab, base + slot * Long.BYTES, key);
            InstrumentFilter.addKey(slab, base, key);
            putDates(slab, base, slot, RowDates.getFirst(dates), RowDates.getLast(dates), RowDates.getScales(dates));
            Bytes.putShort(slab, locateOffset(base, slot + 1), end - base);
            Bytes.putShort(slab, locateDescriptor(base, slot), descriptor);
            previousKey = key;
        }
        truncate(slab, base, slot);
        return slot;
    }

    /** Removes the first {@code removedCount} of {@code rowCount} rows. */
    static void removeFirstRows(byte[] slab, int base, int removedCount, int rowCount) {
        moveFields(slab, base, removedCount, base + FIELDS_START - getFieldsOffset(slab, base, removedCount));
        moveColumns(slab, base, removedCount, 0, rowCount - removedCount);
        truncate(slab, base, rowCount - removedCount);
        reencodeKey(slab, base, 0);
    }

    /** Removes one of {@code rowCount} rows. Requires {@link #hasFreeBytes}, because the next key may grow. */
    static void removeRow(byte[] slab, int base, int slot, int rowCount) {
        moveFields(slab, base, slot + 1, getFieldsOffset(slab, base, slot) - getFieldsOffset(slab, base, slot + 1));
        moveColumns(slab, base, slot + 1, slot, rowCount - slot - 1);
        truncate(slab, base, rowCount - 1);
        if (slot < rowCount - 1) {
            reencodeKey(slab, base, slot);
        }
    }

    static void truncate(byte[] slab, int base, int rowCount) {
        int end = getFieldsOffset(slab, base, rowCount) - base;
        for (int slot = rowCount; slot < ROW_CAPACITY; slot++) {
            Bytes.putLong(slab, base + slot * Long.BYTES, NO_KEY);
            Bytes.putShort(slab, locateOffset(base, slot + 1), end);
        }
    }

    static void clear(byte[] slab, int base) {
        Bytes.putShort(slab, locateOffset(base, 0), FIELDS_START);
        truncate(slab, base, 0);
        InstrumentFilter.rebuildFilter(slab, base);
    }

    /** A key is encoded relative to its predecessor, so it must be encoded again when that changes. */
    private static void reencodeKey(byte[] slab, int base, int slot) {
        addToRow(slab, base, slot, 0, 0, 0);
    }

    /** Moves everything but the fields of {@code count} rows. */
    private static void moveColumns(byte[] slab, int base, int fromSlot, int toSlot, int count) {
        System.arraycopy(slab, base + fromSlot * Long.BYTES, slab, base + toSlot * Long.BYTES, count * Long.BYTES);
        System.arraycopy(slab, locateDate(base, fromSlot), slab, locateDate(base, toSlot), count * DATES_BYTES);
        System.arraycopy(
                slab, locateOffset(base, fromSlot), slab, locateOffset(base, toSlot), (count + 1) * Short.BYTES);
        System.arraycopy(
                slab,
                locateDescriptor(base, fromSlot),
                slab,
                locateDescriptor(base, toSlot),
                count * RowFormat.DESCRIPTOR_BYTES);
    }

    /** Moves the fields of the rows from {@code firstSlot}, which is at least 1, by {@code distance} bytes. */
    private static void moveFields(byte[] slab, int base, int firstSlot, int distance) {
        int start = getFieldsOffset(slab, base, firstSlot);
        System.arraycopy(slab, start, slab, start + distance, getFieldsOffset(slab, base, ROW_CAPACITY) - start);
        // One addition changes four offsets. None leaves its 16-bit range, so none affects its neighbor.
        int skippedCount = (firstSlot - 1) & (OFFSETS_PER_WORD - 1);
        long addend = (distance * ONE_PER_OFFSET) << (skippedCount * Short.SIZE);
        for (int slot = firstSlot - skippedCount; slot <= ROW_CAPACITY; slot += OFFSETS_PER_WORD) {
            Bytes.putLong(slab, locateOffset(base, slot), Bytes.getLong(slab, locateOffset(base, slot)) + addend);
            addend = distance * ONE_PER_OFFSET;
        }
    }

    private static int getDescriptor(byte[] slab, int base, int slot) {
        return Bytes.getUnsignedShort(slab, locateDescriptor(base, slot));
    }

    /** Returns the offset of a row's fields in the slab. */
    private static int getFieldsOffset(byte[] slab, int base, int slot) {
        return base + Bytes.getUnsignedShort(slab, locateOffset(base, slot));
    }

    private static int locateDate(int base, int slot) {
        return base + DATES_START + slot * DATES_BYTES;
    }

    private static int locateOffset(int base, int slot) {
        return base + OFFSETS_START + slot * Short.BYTES;
    }

    private static int locateDescriptor(int base, int slot) {
        return base + DESCRIPTORS_START + slot * RowFormat.DESCRIPTOR_BYTES;
    }
}
