package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import java.util.stream.LongStream;

/**
 * Encodes sorted rows as a column of 16-bit descriptors followed by the fields, each in as few whole bytes as it needs.
 * Lengths are in the descriptor instead of continuation bits, so a field is one unaligned load or store with no branch.
 *
 * <pre>
 * bits 0-1    length of the instrument ID delta, minus 1
 * bits 2-5    length of the zigzag quantity, 0 to 8
 * bits 6-10   length of the zigzag cash mantissa, 0 to 16
 * bits 11-14  cash exponent: cash = mantissa * 10^exponent
 * bit  15     the row starts an account: a 4-byte account ID precedes the fields
 * </pre>
 */
public final class RowCodec {
    /** The row count of every chunk of a cut except the last. */
    public static final int CHUNK_ROW_COUNT = 16_384;

    private static final int MAX_ROW_BYTES = 2 + 4 + 4 + 8 + 16;
    private static final int QUANTITY_SHIFT = 2;
    private static final int CASH_SHIFT = 6;
    private static final int EXPONENT_SHIFT = 11;
    private static final int ACCOUNT_SHIFT = 15;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(16).toArray();
    private static final long[] LENGTH_MASKS =
            LongStream.iterate(0, mask -> mask << 8 | 0xFF).limit(32).toArray();

    private RowCodec() {}

    /** Appends {@code rows}, whose keys are strictly ascending. The row count is not written. */
    public static void encodeRows(RowBatch rows, ByteWriter writer) {
        int rowCount = rows.getRowCount();
        writer.reserve(rowCount * MAX_ROW_BYTES);
        byte[] output = writer.getArray();
        int start = writer.getLength();
        int offset = start + rowCount * Short.BYTES;
        ZeroStripper cash = new ZeroStripper(rowCount);
        for (int firstRow = 0; firstRow < rowCount; firstRow += ZeroStripper.BLOCK_ROW_COUNT) {
            offset = encodeBlock(rows, firstRow, cash, output, start, offset);
        }
        writer.setLength(offset);
    }

    /** Returns the offset after the last field of the block. */
    private static int encodeBlock(
            RowBatch rows, int firstRow, ZeroStripper cash, byte[] output, int descriptorStart, int fieldStart) {
        int endRow = Math.min(rows.getRowCount(), firstRow + ZeroStripper.BLOCK_ROW_COUNT);
        cash.loadBlock(rows, firstRow, endRow);
        long previousKey = firstRow == 0 ? 0 : rows.getKey(firstRow - 1);
        int offset = fieldStart;
        for (int row = firstRow; row < endRow; row++) {
            long key = rows.getKey(row);
            int startsAccount = (RowKey.getAccountId(previousKey) - RowKey.getAccountId(key)) >>> 31;
            Bytes.putInt(output, offset, RowKey.getAccountId(key));
            offset += startsAccount * Integer.BYTES;

            int instrumentLength = putField(
                    output,
                    offset,
                    RowKey.getInstrumentId(key) - (RowKey.getInstrumentId(previousKey) & (startsAccount - 1)));
            int descriptor = startsAccount << ACCOUNT_SHIFT | (instrumentLength - 1);
            offset += instrumentLength;
            previousKey = key;

            int quantityLength = putField(output, offset, Bytes.encodeZigzag(rows.getQuantity(row)));
            descriptor |= quantityLength << QUANTITY_SHIFT;
            offset += quantityLength;

            long sign = rows.getCashLow(row) >> 63;
            int cashLength;
            if (rows.getCashHigh(row) == sign) {
                long mantissa = (cash.getMagnitude(row - firstRow) ^ sign) - sign;
                cashLength = putField(output, offset, Bytes.encodeZigzag(mantissa));
                descriptor |= cash.getExponent(row - firstRow) << EXPONENT_SHIFT;
            } else {
                cashLength = putWideCash(output, offset, rows.getCashHigh(row), rows.getCashLow(row));
            }
            offset += cashLength;
            Bytes.putShort(output, descriptorStart + row * Short.BYTES, descriptor | cashLength << CASH_SHIFT);
        }
        return offset;
    }

    /** Stores cash outside the 64-bit range, whose exponent is 0, and returns its length. */
    private static int putWideCash(byte[] output, int offset, long high, long low) {
        long sign = high >> 63;
        Bytes.putLong(output, offset, (low << 1) ^ sign);
        return Long.BYTES + putField(output, offset + Long.BYTES, (high << 1 | low >>> 63) ^ sign);
    }

    /** Stores 8 bytes and returns how many of them are significant; the next field overwrites the rest. */
    private static int putField(byte[] output, int offset, long value) {
        Bytes.putLong(output, offset, value);
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
    }

    /**
     * Replaces the contents of {@code rows} with {@code rowCount} rows from {@code reader}.
     *
     * @throws MalformedDataException unless every length is valid, every ID positive and the keys strictly ascending
     */
    public static void decodeRows(ByteReader reader, int rowCount, RowBatch rows) {
        int start = reader.skip(rowCount * Short.BYTES);
        rows.clear();
        rows.reserve(rowCount);
        long key = 0;
        for (int row = 0; row < rowCount; row++) {
            key = decodeRow(reader, Bytes.getUnsignedShort(reader.getArray(), start + row * Short.BYTES), key, rows);
        }
    }

    private static long decodeRow(ByteReader reader, int descriptor, long previousKey, RowBatch rows) {
        int startsAccount = descriptor >>> ACCOUNT_SHIFT;
        int accountLength = startsAccount * Integer.BYTES;
        int instrumentLength = (descriptor & 3) + 1;
        int quantityLength = (descriptor >>> QUANTITY_SHIFT) & 15;
        int cashLength = (descriptor >>> CASH_SHIFT) & 31;
        int exponent = (descriptor >>> EXPONENT_SHIFT) & 15;
        byte[] input = reader.getArray();
        int offset = reader.skip(accountLength + instrumentLength + quantityLength + cashLength);

        long baseKey = getField(input, offset, accountLength) << Integer.SIZE | (previousKey & (startsAccount - 1L));
        offset += accountLength;
        long instrumentDelta = getField(input, offset, instrumentLength);
        offset += instrumentLength;
        if ((baseKey >> Integer.SIZE) - RowKey.getAccountId(previousKey) < startsAccount
                || RowKey.getAccountId(baseKey) == 0
                || instrumentDelta == 0
                || instrumentDelta + RowKey.getInstrumentId(baseKey) > Integer.MAX_VALUE) {
            throw new MalformedDataException(
                    "row " + rows.getRowCount() + " has a key that is out of range or not ascending");
        }
        if (quantityLength > Long.BYTES
                || (cashLength > Long.BYTES && (cashLength > 2 * Long.BYTES || exponent != 0))) {
            throw new MalformedDataException("row " + rows.getRowCount() + " has the invalid descriptor " + descriptor);
        }
        long key = baseKey + instrumentDelta;
        long quantity = Bytes.decodeZigzag(getField(input, offset, quantityLength));
        offset += quantityLength;

        long low = getField(input, offset, cashLength);
        if (cashLength <= Long.BYTES) {
            long mantissa = Bytes.decodeZigzag(low);
            long power = POWERS_OF_TEN[exponent];
            rows.addRow(key, quantity, Math.multiplyHigh(mantissa, power), mantissa * power);
        } else {
            long high = getField(input, offset + Long.BYTES, cashLength - Long.BYTES);
            long sign = -(low & 1);
            rows.addRow(key, quantity, (high >>> 1) ^ sign, (low >>> 1 | high << 63) ^ sign);
        }
        return key;
    }

    /** Returns the first 8 bytes, at most, of a field of {@code length} bytes. */
    private static long getField(byte[] input, int offset, int length) {
        if (offset <= input.length - Long.BYTES) {
            return Bytes.getLong(input, offset) & LENGTH_MASKS[length];
        }
        long value = 0;
        for (int index = length - 1; index >= 0; index--) {
            value = value << 8 | (input[offset + index] & 0xFF);
        }
        return value;
    }
}
