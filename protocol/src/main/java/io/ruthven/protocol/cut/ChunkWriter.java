package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;

/** Appends a known number of rows to a {@link ByteWriter}, in the form that {@link RowCodec#decodeRows} reads. */
public final class ChunkWriter {
    private final ByteWriter writer;
    private int descriptorOffset;

    public ChunkWriter(ByteWriter writer, int rowCount) {
        this.writer = writer;
        descriptorOffset = writer.getLength();
        writer.reserve(rowCount * RowFormat.DESCRIPTOR_BYTES);
        writer.setLength(descriptorOffset + rowCount * RowFormat.DESCRIPTOR_BYTES);
    }

    /** Appends one row. {@code previousKey} is 0 for the first. */
    public void encodeRow(long previousKey, long key, long quantity, long cashHigh, long cashLow) {
        int descriptor = RowFormat.computeDescriptor(previousKey, key, quantity, cashHigh, cashLow);
        writer.reserve(RowFormat.MAX_FIELD_BYTES + RowFormat.OVERRUN_BYTES);
        Bytes.putShort(writer.getArray(), descriptorOffset, descriptor);
        descriptorOffset += RowFormat.DESCRIPTOR_BYTES;
        RowFormat.putFields(
                writer.getArray(), writer.getLength(), descriptor, previousKey, key, quantity, cashHigh, cashLow);
        writer.setLength(writer.getLength() + RowFormat.getFieldsLength(descriptor));
    }

    /** Appends rows whose descriptors and fields are two ranges of {@code source}. */
    public void copyRows(byte[] source, int descriptorsOffset, int rowCount, int fieldsOffset, int fieldsLength) {
        int descriptorsLength = rowCount * RowFormat.DESCRIPTOR_BYTES;
        System.arraycopy(source, descriptorsOffset, writer.getArray(), descriptorOffset, descriptorsLength);
        descriptorOffset += descriptorsLength;
        writer.writeRaw(source, fieldsOffset, fieldsLength);
    }
}
