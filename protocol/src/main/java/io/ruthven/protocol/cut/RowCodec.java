package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import java.math.BigInteger;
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

    // Multiplying by the inverse of 5^k modulo 2^64 and rotating right by k bits divides a multiple of 10^k exactly,
    // and maps every other value above (2^64 - 1) / 10^k.
    private static final long INVERSE_1 =
            BigInteger.valueOf(5).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();
    private static final long INVERSE_2 = INVERSE_1 * INVERSE_1;
    private static final long INVERSE_4 = INVERSE_2 * INVERSE_2;
    private static final long INVERSE_8 = INVERSE_4 * INVERSE_4;

    private RowCodec() {}

    /** Appends {@code rows}, whose keys are strictly ascending. The row count is not written. */
    public static void encodeRows(RowBatch rows, ByteWriter writer) {
        int rowCount = rows.getRowCount();
        writer.reserve(rowCount * MAX_ROW_BYTES);
        byte[] output = writer.getArray();
        int start = writer.getLength();
        int offset = start + rowCount * Short.BYTES;
        long previousKey = 0;
        for (int row = 0; row < rowCount; row++) {
            offset = encodeRow(rows, row, previousKey, output, start + row * Short.BYTES, offset);
            previousKey = rows.getKey(row);
        }
        writer.setLength(offset);
    }

    private static int encodeRow(
            RowBatch rows, int row, long previousKey, byte[] output, int descriptorOffset, int start) {
        long key = rows.getKey(row);
        int startsAccount = (RowKey.getAccountId(previousKey) - RowKey.getAccountId(key)) >>> 31;
        Bytes.putInt(output, start, RowKey.getAccountId(key));
        int offset = start + startsAccount * Integer.BYTES;

        int instrumentDelta = RowKey.getInstrumentId(key) - (RowKey.getInstrumentId(previousKey) & (startsAccount - 1));
        int instrumentLength = putField(output, offset, instrumentDelta);
        offset += instrumentLength;
        int quantityLength = putField(output, offset, Bytes.encodeZigzag(rows.getQuantity(row)));
        offset += quantityLength;

        long cashHigh = rows.getCashHigh(row);
        long cashLow = rows.getCashLow(row);
        int cashBits = cashHigh == cashLow >> 63
                ? putCash(output, offset, cashLow)
                : putWideCash(output, offset, cashHigh, cashLow);
        Bytes.putShort(
                output,
                descriptorOffset,
                (instrumentLength - 1) | quantityLength << QUANTITY_SHIFT | cashBits | startsAccount << ACCOUNT_SHIFT);
        return offset + getCashLength(cashBits);
    }

    /** Stores cash without up to 15 trailing decimal zeros, and returns its descriptor bits. */
    private static int putCash(byte[] output, int offset, long cash) {
        long sign = cash >> 63;
        long magnitude = (cash ^ sign) - sign;

        long quotient = Long.rotateRight(magnitude * INVERSE_8, 8);
        long divisible = maskIfAtMost(quotient, Long.MAX_VALUE / 100_000_000);
        long exponent = divisible & 8;
        magnitude ^= (magnitude ^ quotient) & divisible;

        quotient = Long.rotateRight(magnitude * INVERSE_4, 4);
        divisible = maskIfAtMost(quotient, Long.MAX_VALUE / 10_000);
        exponent |= divisible & 4;
        magnitude ^= (magnitude ^ quotient) & divisible;

        quotient = Long.rotateRight(magnitude * INVERSE_2, 2);
        divisible = maskIfAtMost(quotient, Long.MAX_VALUE / 100);
        exponent |= divisible & 2;
        magnitude ^= (magnitude ^ quotient) & divisible;

        quotient = Long.rotateRight(magnitude * INVERSE_1, 1);
        divisible = maskIfAtMost(quotient, Long.MAX_VALUE / 10);
        exponent |= divisible & 1;
        magnitude ^= (magnitude ^ quotient) & divisible;

        int length = putField(output, offset, Bytes.encodeZigzag((magnitude ^ sign) - sign));
        return length << CASH_SHIFT | (int) exponent << EXPONENT_SHIFT;
    }

    /** Stores cash outside the 64-bit range with exponent 0, and returns its descriptor bits. */
    private static int putWideCash(byte[] output, int offset, long high, long low) {
        long sign = high >> 63;
        Bytes.putLong(output, offset, (low << 1) ^ sign);
        return (Long.BYTES + putField(output, offset + Long.BYTES, (high << 1 | low >>> 63) ^ sign)) << CASH_SHIFT;
    }

    /** Returns all ones if the unsigned {@code value} is at most the non-negative {@code limit}, else zero. */
    private static long maskIfAtMost(long value, long limit) {
        return ((value - (limit + 1)) & ~value) >> 63;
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
        int cashLength = getCashLength(descriptor);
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

    private static int getCashLength(int descriptor) {
        return (descriptor >>> CASH_SHIFT) & 31;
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
