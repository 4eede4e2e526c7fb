package io.ruthven.cli.load.sort;

import io.ruthven.protocol.ByteReader;
import java.util.Arrays;

/** The records of one key range of one partition, in memory and in key order. */
public final class SortedRun {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final int partition;
    private final byte[] bytes;
    private final ByteReader value;
    private long[] keys;

    /** Of the length prefix of each value. */
    private int[] offsets;

    SortedRun(int partition, byte[] bytes, int recordCount) {
        this.partition = partition;
        this.bytes = bytes;
        value = new ByteReader(bytes);
        keys = new long[recordCount];
        offsets = new int[recordCount];
        for (int index = 0; index < recordCount; index++) {
            keys[index] = value.readVarLong();
            offsets[index] = value.getOffset();
            value.skip(value.readVarInt(value.getRemaining()));
        }
        sortRecords();
    }

    public int getPartition() {
        return partition;
    }

    public int getRecordCount() {
        return keys.length;
    }

    public long getKey(int index) {
        return keys[index];
    }

    /** The reader is valid until the next call. */
    public ByteReader openValue(int index) {
        int length =
                value.wrap(bytes, offsets[index], bytes.length - offsets[index]).readVarInt(bytes.length);
        return value.wrap(bytes, value.getOffset(), length);
    }

    /** A radix sort, whose digits start at the bits in which keys differ. The JDK sorts no keys with values. */
    private void sortRecords() {
        long differingBits = 0;
        boolean isSorted = true;
        for (int index = 1; index < keys.length; index++) {
            differingBits |= keys[index] ^ keys[0];
            isSorted &= keys[index - 1] <= keys[index];
        }
        long[] nextKeys = new long[isSorted ? 0 : keys.length];
        int[] nextOffsets = new int[nextKeys.length];
        int[] starts = new int[DIGIT_MASK + 2];
        while (!isSorted && differingBits != 0) {
            int shift = Long.numberOfTrailingZeros(differingBits);
            differingBits &= ~((long) DIGIT_MASK << shift);
            Arrays.fill(starts, 0);
            for (long key : keys) {
                starts[1 + ((int) (key >>> shift) & DIGIT_MASK)]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            for (int index = 0; index < keys.length; index++) {
                int target = starts[(int) (keys[index] >>> shift) & DIGIT_MASK]++;
                nextKeys[target] = keys[index];
                nextOffsets[target] = offsets[index];
            }
            long[] freeKeys = keys;
            int[] freeOffsets = offsets;
            keys = nextKeys;
            offsets = nextOffsets;
            nextKeys = freeKeys;
            nextOffsets = freeOffsets;
        }
    }
}
