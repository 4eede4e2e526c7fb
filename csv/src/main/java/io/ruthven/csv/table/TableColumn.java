package io.ruthven.csv.table;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import java.nio.charset.StandardCharsets;

/**
 * The texts of one column, in the layout of an Arrow string array.
 *
 * @param offsetsStart the index in {@code bytes} of the offsets, one more than there are rows
 * @param textStart the index in {@code bytes} to which the offsets are relative
 */
record TableColumn(String name, Type type, byte[] bytes, int offsetsStart, int textStart) {
    /** What the values were before they became text. The ordinal is the encoding. */
    enum Type {
        TEXT,
        EXACT_NUMBER,
        /** The shortest decimal that identifies a 64-bit floating-point number. */
        FLOAT,
        /** Microseconds since the epoch. */
        INSTANT
    }

    static TableColumn decode(ByteReader reader, int rowCount) {
        byte[] bytes = reader.getArray();
        int nameLength = reader.readUnsignedByte();
        String name = new String(bytes, reader.skip(nameLength), nameLength, StandardCharsets.UTF_8);
        Type type = reader.readEnum(Type.values());
        int offsetsStart = reader.getOffset();
        int textLength = 0;
        for (int index = 0; index <= rowCount; index++) {
            int offset = reader.readInt();
            if (offset < textLength) {
                throw new MalformedDataException("offset " + index + " of column " + name + " is " + offset
                        + "; expected at least " + textLength);
            }
            textLength = offset;
        }
        return new TableColumn(name, type, bytes, offsetsStart, reader.skip(textLength));
    }

    int getLength(int rowIndex) {
        return getOffset(rowIndex + 1) - getOffset(rowIndex);
    }

    String getText(int rowIndex) {
        return new String(bytes, textStart + getOffset(rowIndex), getLength(rowIndex), StandardCharsets.UTF_8);
    }

    private int getOffset(int index) {
        return Bytes.getInt(bytes, offsetsStart + index * Integer.BYTES);
    }
}
