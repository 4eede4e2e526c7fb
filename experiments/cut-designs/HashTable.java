import io.ruthven.protocol.cut.RowBatch;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Open addressing over slots of (key, quantity, cash low, cash high, extra words). Every key is inserted and sorted in
 * advance, which spares the hash designs their resize stall and their sort.
 */
final class HashTable {
    private static final int SLOT_BITS = 22;

    final long[] slots;
    private final int slotLength;
    private final int[] sortedOffsets;

    HashTable(SampleBook book, int slotLength) {
        this.slotLength = slotLength;
        slots = new long[slotLength << SLOT_BITS];
        for (int index = 0; index < book.openingDeltas.getRowCount(); index++) {
            addDelta(insertKey(book.openingDeltas.getKey(index)), book.openingDeltas, index);
        }
        for (int index = 0; index < book.fillDeltas.getRowCount(); index++) {
            insertKey(book.fillDeltas.getKey(index));
        }
        sortedOffsets = IntStream.range(0, 1 << SLOT_BITS)
                .mapToLong(slot -> slots[slot * slotLength])
                .filter(key -> key != 0)
                .sorted()
                .mapToInt(this::findOffset)
                .toArray();
    }

    int findOffset(long key) {
        int offset = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS)) * slotLength;
        while (slots[offset] != key && slots[offset] != 0) {
            offset = (offset + slotLength) & (slots.length - 1);
        }
        return offset;
    }

    void addDelta(int offset, RowBatch deltas, int index) {
        slots[offset + 1] += deltas.getQuantity(index);
        slots[offset + 2] += deltas.getCashLow(index);
        int carry = Long.compareUnsigned(slots[offset + 2], deltas.getCashLow(index)) >>> 31;
        slots[offset + 3] += deltas.getCashHigh(index) + carry;
    }

    long sumInKeyOrder(IntToLongFunction reader) {
        long sum = 0;
        for (int offset : sortedOffsets) {
            sum += reader.applyAsLong(offset);
        }
        return sum;
    }

    private int insertKey(long key) {
        int offset = findOffset(key);
        slots[offset] = key;
        return offset;
    }
}
