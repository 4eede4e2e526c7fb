package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.command.OpeningRows;

/**
 * The scales of the instruments of an opening batch's rows, which end its history record: the distinct values, and for
 * each row an index among them in 0, 1, 2, 4 or 8 bits. A flyweight over that encoding.
 */
public final class BatchScales {
    private byte[] buffer = {};
    private int valuesOffset;
    private int indexesOffset;
    private int indexBits;

    /** {@code rowScales} has at most {@link OpeningRows#MAX_ROW_COUNT} results of {@code ChangeSink.packScales}. */
    public static void write(ByteWriter writer, int[] rowScales) {
        int[] values = new int[rowScales.length];
        int[] indexes = new int[rowScales.length];
        int valueCount = 0;
        for (int row = 0; row < rowScales.length; row++) {
            values[valueCount] = rowScales[row];
            while (values[indexes[row]] != rowScales[row]) {
                indexes[row]++;
            }
            valueCount = Math.max(valueCount, indexes[row] + 1);
        }
        writer.writeVarLong(valueCount);
        for (int index = 0; index < valueCount; index++) {
            writer.writeShort(values[index]);
        }
        int indexBits = countIndexBits(valueCount);
        byte[] packed = new byte[(rowScales.length * indexBits + Byte.SIZE - 1) / Byte.SIZE];
        for (int row = 0; indexBits > 0 && row < rowScales.length; row++) {
            packed[row * indexBits / Byte.SIZE] |= (byte) (indexes[row] << (row * indexBits % Byte.SIZE));
        }
        writer.writeRaw(packed, 0, packed.length);
    }

    /** Reads the remainder of {@code value}. */
    public void read(ByteReader value) {
        int valueCount = value.readVarInt(OpeningRows.MAX_ROW_COUNT);
        buffer = value.getArray();
        valuesOffset = value.skip(valueCount * Short.BYTES);
        indexesOffset = value.skip(value.getRemaining());
        indexBits = countIndexBits(valueCount);
    }

    public int getScales(int row) {
        int bit = row * indexBits;
        int index = indexBits == 0
                ? 0
                : (buffer[indexesOffset + bit / Byte.SIZE] >> (bit % Byte.SIZE)) & ((1 << indexBits) - 1);
        return Bytes.getUnsignedShort(buffer, valuesOffset + index * Short.BYTES);
    }

    private static int countIndexBits(int valueCount) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(valueCount - 1);
        return bits <= 2 ? bits : bits <= 4 ? 4 : Byte.SIZE;
    }
}
