package io.ruthven.risk.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowCodec;
import java.util.Arrays;

/** Collects one chunk's integers and writes them in a bit-packed encoding of Parquet. Writing empties the buffer. */
final class IntegerBuffer {
    private static final int GROUP_SIZE = 8;
    private static final int MINIBLOCK_SIZE = 32;
    private static final int MINIBLOCK_COUNT = 4;
    private static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;

    private final long[] values = new long[RowCodec.CHUNK_ROW_COUNT + BLOCK_SIZE];
    private int count;

    /** The magnitude of {@code value} must be below 2^61, so that no difference of two deltas overflows. */
    void addValue(long value) {
        values[count++] = value;
    }

    /** Writes the bit width and one bit-packed run of the hybrid encoding. */
    void writeDictionaryIndexes(int entryCount, ByteWriter output) {
        int bitWidth = countBits(entryCount);
        int groupCount = (count + GROUP_SIZE - 1) / GROUP_SIZE;
        Arrays.fill(values, count, groupCount * GROUP_SIZE, 0);
        output.writeByte(bitWidth).writeVarLong((long) groupCount << 1 | 1);
        packBits(0, groupCount * GROUP_SIZE, bitWidth, output);
        count = 0;
    }

    /** Writes {@code DELTA_BINARY_PACKED}. */
    void writeDeltas(ByteWriter output) {
        long previous = count == 0 ? 0 : values[0];
        output.writeVarLong(BLOCK_SIZE).writeVarLong(MINIBLOCK_COUNT);
        output.writeVarLong(count).writeSignedVarLong(previous);
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            int end = Math.min(count, start + BLOCK_SIZE);
            long last = values[end - 1];
            writeBlock(start, end, replaceByDeltas(start, end, previous), output);
            previous = last;
        }
        count = 0;
    }

    /** Returns the lowest delta. */
    private long replaceByDeltas(int start, int end, long predecessor) {
        long minDelta = Long.MAX_VALUE;
        long previous = predecessor;
        for (int index = start; index < end; index++) {
            long delta = values[index] - previous;
            values[index] = delta;
            previous += delta;
            minDelta = Math.min(minDelta, delta);
        }
        return minDelta;
    }

    private void writeBlock(int start, int end, long minDelta, ByteWriter output) {
        Arrays.fill(values, end, start + BLOCK_SIZE, minDelta);
        int bitWidthOffset = output.writeSignedVarLong(minDelta).getLength();
        output.writeInt(0);
        for (int first = start; first < end; first += MINIBLOCK_SIZE) {
            long usedBits = 0;
            for (int index = first; index < first + MINIBLOCK_SIZE; index++) {
                values[index] -= minDelta;
                usedBits |= values[index];
            }
            int bitWidth = countBits(usedBits);
            output.getArray()[bitWidthOffset++] = (byte) bitWidth;
            packBits(first, first + MINIBLOCK_SIZE, bitWidth, output);
        }
    }

    /** Packs a multiple of 8 values, least significant bit first. */
    private void packBits(int start, int end, int bitWidth, ByteWriter output) {
        int endOffset = output.getLength() + (end - start) / Byte.SIZE * bitWidth;
        long word = 0;
        int bitCount = 0;
        for (int index = start; index < end; index++) {
            word |= values[index] << bitCount;
            bitCount += bitWidth;
            if (bitCount >= Long.SIZE) {
                output.writeLong(word);
                bitCount -= Long.SIZE;
                word = values[index] >>> (bitWidth - bitCount);
            }
        }
        output.writeLong(word).setLength(endOffset);
    }

    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
