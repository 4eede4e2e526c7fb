package io.ruthven.client.changes;

import static io.ruthven.protocol.cut.RowFormat.DESCRIPTOR_BYTES;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.RowFormat;
import java.util.Arrays;

/**
 * Adjacent rows of a {@link RowTable} in the {@link RowFormat} of a cut, so that rendering copies them. The first row is
 * encoded without a predecessor.
 */
final class RowPage {
    static final int ROW_CAPACITY = 256;

    private static final int FIELDS_START = ROW_CAPACITY * DESCRIPTOR_BYTES;
    private static final int TYPICAL_FIELD_BYTES = 8;

    /** The unscaled amounts of a row. */
    record Amounts(long quantity, long cashHigh, long cashLow, int quantityScale, int cashScale) {
        private short packScales() {
            return (short) (quantityScale << Byte.SIZE | cashScale);
        }
    }

    private final long[] keys = new long[ROW_CAPACITY];

    /** The quantity scale in the high byte and the cash scale in the low byte. */
    private final short[] scales = new short[ROW_CAPACITY];

    /** The descriptors of all slots, followed by the fields without gaps. */
    private byte[] encoded = new byte[FIELDS_START + ROW_CAPACITY * TYPICAL_FIELD_BYTES];

    /** The start of each row's fields, followed by the end of the last row's. */
    private final short[] offsets = new short[ROW_CAPACITY + 1];

    private int rowCount;

    RowPage() {
        offsets[0] = FIELDS_START;
    }

    int getRowCount() {
        return rowCount;
    }

    long getKey(int slot) {
        return keys[slot];
    }

    /** Returns the first slot whose key is at least {@code key}. */
    int findSlot(long key) {
        int slot = 0;
        for (int step = ROW_CAPACITY / 2; step > 0; step /= 2) {
            slot = advanceSearch(key, slot, step);
        }
        return slot;
    }

    /** Performs one step of {@link #findSlot} without a branch on the loaded key. The page must not be full. */
    int advanceSearch(long key, int slot, int step) {
        int probedSlot = slot + step - 1;
        return slot + (step & ((probedSlot - rowCount) >> 31) & (int) ((keys[probedSlot] - key) >> 63));
    }

    /** Loads the row at {@code slot} into the processor's cache, and returns a value that depends on the loads. */
    int touchRow(int slot) {
        return scales[slot] + getDescriptor(slot) + encoded[offsets[slot] - 1];
    }

    Amounts getAmounts(int slot) {
        int descriptor = getDescriptor(slot);
        int endOffset = offsets[slot + 1];
        return new Amounts(
                RowFormat.decodeQuantity(encoded, endOffset, descriptor),
                RowFormat.decodeCashHigh(encoded, endOffset, descriptor),
                RowFormat.decodeCashLow(encoded, endOffset, descriptor),
                scales[slot] >> Byte.SIZE,
                scales[slot] & 0xFF);
    }

    void setAmounts(int slot, Amounts amounts) {
        long previousKey = slot == 0 ? 0 : keys[slot - 1];
        int descriptor = RowFormat.computeDescriptor(
                previousKey, keys[slot], amounts.quantity, amounts.cashHigh, amounts.cashLow);
        // A separate array, because putFields would overwrite the next row.
        byte[] fields = new byte[RowFormat.MAX_FIELD_BYTES + RowFormat.OVERRUN_BYTES];
        RowFormat.putFields(
                fields, 0, descriptor, previousKey, keys[slot], amounts.quantity, amounts.cashHigh, amounts.cashLow);
        int length = RowFormat.getFieldsLength(descriptor);
        resizeFields(slot, length);
        System.arraycopy(fields, 0, encoded, offsets[slot], length);
        Bytes.putShort(encoded, slot * DESCRIPTOR_BYTES, descriptor);
        scales[slot] = amounts.packScales();
    }

    boolean hasScales(int slot, Amounts template) {
        return scales[slot] == template.packScales();
    }

    void insertRow(int slot, long key, Amounts amounts) {
        moveSlots(slot, slot + 1);
        keys[slot] = key;
        setAmounts(slot, amounts);
        updateKeyDelta(slot + 1);
    }

    void removeRow(int slot) {
        resizeFields(slot, 0);
        moveSlots(slot + 1, slot);
        updateKeyDelta(slot);
    }

    /** Moves the upper half of the rows to a new page. */
    RowPage split() {
        RowPage upper = new RowPage();
        int keptCount = rowCount / 2;
        for (int slot = keptCount; slot < rowCount; slot++) {
            upper.insertRow(slot - keptCount, keys[slot], getAmounts(slot));
        }
        rowCount = keptCount;
        return upper;
    }

    /** Appends a non-empty range of slots to {@code chunk}, whose last row has {@code previousKey}. */
    void writeRows(int startSlot, int endSlot, long previousKey, ChunkWriter chunk) {
        Amounts first = getAmounts(startSlot);
        chunk.encodeRow(previousKey, keys[startSlot], first.quantity, first.cashHigh, first.cashLow);
        int copiedSlot = startSlot + 1;
        int offset = offsets[copiedSlot];
        chunk.copyRows(encoded, copiedSlot * DESCRIPTOR_BYTES, endSlot - copiedSlot, offset, offsets[endSlot] - offset);
    }

    /** Encodes the row at {@code slot} again, if there is one, because its predecessor has changed. */
    private void updateKeyDelta(int slot) {
        if (slot < rowCount) {
            setAmounts(slot, getAmounts(slot));
        }
    }

    private void resizeFields(int slot, int length) {
        int endOffset = offsets[slot + 1];
        int growth = offsets[slot] + length - endOffset;
        if (growth == 0) {
            return;
        }
        if (offsets[rowCount] + growth > encoded.length) {
            encoded = Arrays.copyOf(encoded, encoded.length + encoded.length / 4);
        }
        System.arraycopy(encoded, endOffset, encoded, endOffset + growth, offsets[rowCount] - endOffset);
        for (int index = slot + 1; index <= rowCount; index++) {
            offsets[index] += (short) growth;
        }
    }

    private void moveSlots(int fromSlot, int toSlot) {
        int count = rowCount - fromSlot;
        System.arraycopy(keys, fromSlot, keys, toSlot, count);
        System.arraycopy(scales, fromSlot, scales, toSlot, count);
        System.arraycopy(offsets, fromSlot, offsets, toSlot, count + 1);
        System.arraycopy(
                encoded, fromSlot * DESCRIPTOR_BYTES, encoded, toSlot * DESCRIPTOR_BYTES, count * DESCRIPTOR_BYTES);
        rowCount = toSlot + count;
    }

    private int getDescriptor(int slot) {
        return Bytes.getUnsignedShort(encoded, slot * DESCRIPTOR_BYTES);
    }
}
