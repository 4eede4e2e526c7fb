package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;

/** Encodes sorted rows as the column of their {@link RowFormat} descriptors, followed by their fields. */
public final class RowCodec {
    /** The row count of every chunk of a cut except the last. */
    public static final int CHUNK_ROW_COUNT = 16_384;

    private RowCodec() {}

    /** Appends {@code rows}, whose keys are strictly ascending. The row count is not written. */
    public static void encodeRows(RowBatch rows, ByteWriter writer) {
        ChunkWriter chunk = new ChunkWriter(writer, rows.getRowCount());
        for (int row = 0; row < rows.getRowCount(); row++) {
            long previousKey = row == 0 ? 0 : rows.getKey(row - 1);
            chunk.encodeRow(
                    previousKey, rows.getKey(row), rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
        }
    }

    /**
     * Replaces the contents of {@code rows} with {@code rowCount} rows from {@code reader}.
     *
     * @throws MalformedDataException unless every length is valid, every ID positive and the keys strictly ascending
     */
    public static void decodeRows(ByteReader reader, int rowCount, RowBatch rows) {
        int start = reader.skip(rowCount * RowFormat.DESCRIPTOR_BYTES);
        rows.clear();
        rows.reserve(rowCount);
        long key = 0;
        for (int row = 0; row < rowCount; row++) {
            int descriptor = Bytes.getUnsignedShort(reader.getArray(), start + row * RowFormat.DESCRIPTOR_BYTES);
            key = decodeRow(reader, descriptor, key, rows);
        }
    }

    static long decodeRow(ByteReader reader, int descriptor, long previousKey, RowBatch rows) {
        int accountLength = RowFormat.getAccountLength(descriptor);
        int startsAccount = accountLength / Integer.BYTES;
        int fieldsLength = RowFormat.getFieldsLength(descriptor);
        byte[] input = reader.getArray();
        int offset = reader.skip(fieldsLength);

        long baseKey =
                RowFormat.getField(input, offset, accountLength) << Integer.SIZE | (previousKey & (startsAccount - 1L));
        long instrumentDelta =
                RowFormat.getField(input, offset + accountLength, RowFormat.getInstrumentLength(descriptor));
        if ((baseKey >> Integer.SIZE) - RowKey.getAccountId(previousKey) < startsAccount
                || RowKey.getAccountId(baseKey) == 0
                || instrumentDelta == 0
                || instrumentDelta + RowKey.getInstrumentId(baseKey) > Integer.MAX_VALUE) {
            throw new MalformedDataException(
                    "row " + rows.getRowCount() + " has a key that is out of range or not ascending");
        }
        if (!RowFormat.isValid(descriptor)) {
            throw new MalformedDataException("row " + rows.getRowCount() + " has the invalid descriptor " + descriptor);
        }
        long key = baseKey + instrumentDelta;
        int endOffset = offset + fieldsLength;
        rows.addRow(
                key,
                RowFormat.decodeQuantity(input, endOffset, descriptor),
                RowFormat.decodeCashHigh(input, endOffset, descriptor),
                RowFormat.decodeCashLow(input, endOffset, descriptor));
        return key;
    }
}
