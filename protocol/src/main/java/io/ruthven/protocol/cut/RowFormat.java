package io.ruthven.protocol.cut;

import io.ruthven.protocol.Bytes;
import java.util.stream.LongStream;

/**
 * The encoding of one row: a 16-bit descriptor, and fields of as few whole bytes as they need. Lengths are in the
 * descriptor instead of continuation bits, so a field is one unaligned load or store with no branch.
 *
 * <pre>
 * bits 0-1    length of the instrument ID delta, minus 1
 * bits 2-5    length of the zigzag quantity, 0 to 8
 * bits 6-10   length of the zigzag cash mantissa, 0 to 16
 * bits 11-14  cash exponent: cash = mantissa * 10^exponent
 * bit  15     the row starts an account: a 4-byte account ID precedes the fields
 * </pre>
 */
public final class RowFormat {
    public static final int DESCRIPTOR_BYTES = Short.BYTES;
    public static final int MAX_FIELD_BYTES = 4 + 4 + 8 + 16;

    /** The number of bytes after a row's fields that {@link #putFields} may overwrite. */
    public static final int OVERRUN_BYTES = Long.BYTES;

    private static final int QUANTITY_SHIFT = 2;
    private static final int CASH_SHIFT = 6;
    private static final int EXPONENT_SHIFT = 11;
    private static final int ACCOUNT_SHIFT = 15;

    /** The multiplicative inverse of 5 modulo 2^64. */
    private static final long INVERSE_OF_FIVE = 0xCCCCCCCCCCCCCCCDL;

    private static final long[] POWERS_OF_TEN = computePowers(10);
    private static final long[] INVERSE_POWERS_OF_FIVE = computePowers(INVERSE_OF_FIVE);
    private static final long[] QUOTIENT_BOUNDS = LongStream.of(POWERS_OF_TEN)
            .map(power -> Long.MAX_VALUE / power + 1)
            .toArray();
    private static final long[] LENGTH_MASKS =
            LongStream.iterate(0, mask -> mask << 8 | 0xFF).limit(32).toArray();

    private RowFormat() {}

    /** Returns the descriptor of a row. {@code previousKey} is 0 for the first row of a sequence. */
    public static int computeDescriptor(long previousKey, long key, long quantity, long cashHigh, long cashLow) {
        int startsAccount = (RowKey.getAccountId(previousKey) - RowKey.getAccountId(key)) >>> 31;
        int descriptor = startsAccount << ACCOUNT_SHIFT
                | countBytes(Bytes.encodeZigzag(quantity)) << QUANTITY_SHIFT
                | (countBytes(getInstrumentDelta(previousKey, key, startsAccount)) - 1);
        if (cashHigh != cashLow >> 63) {
            return descriptor | (Long.BYTES + countBytes(encodeZigzagHigh(cashHigh, cashLow))) << CASH_SHIFT;
        }
        int exponent = countDecimalZeros(Math.abs(cashLow));
        return descriptor
                | exponent << EXPONENT_SHIFT
                | countBytes(Bytes.encodeZigzag(divideExactly(cashLow, exponent))) << CASH_SHIFT;
    }

    /** Stores the fields of the row for which {@link #computeDescriptor} returned {@code descriptor}. */
    public static void putFields(
            byte[] output,
            int offset,
            int descriptor,
            long previousKey,
            long key,
            long quantity,
            long cashHigh,
            long cashLow) {
        int quantityOffset = offset + getKeyLength(descriptor);
        int cashOffset = quantityOffset + getQuantityLength(descriptor);
        Bytes.putInt(output, offset, RowKey.getAccountId(key));
        Bytes.putInt(
                output,
                offset + getAccountLength(descriptor),
                getInstrumentDelta(previousKey, key, descriptor >>> ACCOUNT_SHIFT));
        Bytes.putLong(output, quantityOffset, Bytes.encodeZigzag(quantity));
        if (hasWideCash(descriptor)) {
            Bytes.putLong(output, cashOffset, (cashLow << 1) ^ (cashHigh >> 63));
            Bytes.putLong(output, cashOffset + Long.BYTES, encodeZigzagHigh(cashHigh, cashLow));
        } else {
            Bytes.putLong(output, cashOffset, Bytes.encodeZigzag(divideExactly(cashLow, getExponent(descriptor))));
        }
    }

    /** Returns the quantity of the row whose fields end at {@code endOffset}. */
    public static long decodeQuantity(byte[] input, int endOffset, int descriptor) {
        int length = getQuantityLength(descriptor);
        return Bytes.decodeZigzag(getField(input, endOffset - getCashLength(descriptor) - length, length));
    }

    /** Returns the low half of the cash of the row whose fields end at {@code endOffset}. */
    public static long decodeCashLow(byte[] input, int endOffset, int descriptor) {
        long low = getMantissaLow(input, endOffset, descriptor);
        return hasWideCash(descriptor)
                ? (low >>> 1 | getMantissaHigh(input, endOffset, descriptor) << 63) ^ -(low & 1)
                : Bytes.decodeZigzag(low) * POWERS_OF_TEN[getExponent(descriptor)];
    }

    /** Returns the high half of the cash of the row whose fields end at {@code endOffset}. */
    public static long decodeCashHigh(byte[] input, int endOffset, int descriptor) {
        long low = getMantissaLow(input, endOffset, descriptor);
        return hasWideCash(descriptor)
                ? (getMantissaHigh(input, endOffset, descriptor) >>> 1) ^ -(low & 1)
                : Math.multiplyHigh(Bytes.decodeZigzag(low), POWERS_OF_TEN[getExponent(descriptor)]);
    }

    public static boolean startsAccount(int descriptor) {
        return descriptor >>> ACCOUNT_SHIFT != 0;
    }

    /** Returns the total length of a row's fields. */
    public static int getFieldsLength(int descriptor) {
        return getKeyLength(descriptor) + getQuantityLength(descriptor) + getCashLength(descriptor);
    }

    static int getAccountLength(int descriptor) {
        return (descriptor >>> ACCOUNT_SHIFT) * Integer.BYTES;
    }

    static int getInstrumentLength(int descriptor) {
        return (descriptor & 3) + 1;
    }

    static boolean isValid(int descriptor) {
        return getQuantityLength(descriptor) <= Long.BYTES
                && (!hasWideCash(descriptor)
                        || (getCashLength(descriptor) <= 2 * Long.BYTES && getExponent(descriptor) == 0));
    }

    /** Returns the first 8 bytes, at most, of a field of {@code length} bytes. */
    static long getField(byte[] input, int offset, int length) {
        if (offset <= input.length - Long.BYTES) {
            return Bytes.getLong(input, offset) & LENGTH_MASKS[length];
        }
        long value = 0;
        for (int index = length - 1; index >= 0; index--) {
            value = value << 8 | (input[offset + index] & 0xFF);
        }
        return value;
    }

    private static int getKeyLength(int descriptor) {
        return getAccountLength(descriptor) + getInstrumentLength(descriptor);
    }

    private static int getQuantityLength(int descriptor) {
        return (descriptor >>> QUANTITY_SHIFT) & 15;
    }

    private static int getCashLength(int descriptor) {
        return (descriptor >>> CASH_SHIFT) & 31;
    }

    private static int getExponent(int descriptor) {
        return (descriptor >>> EXPONENT_SHIFT) & 15;
    }

    /** Returns whether the cash is outside the 64-bit range, in which case its exponent is 0. */
    private static boolean hasWideCash(int descriptor) {
        return getCashLength(descriptor) > Long.BYTES;
    }

    private static long getMantissaLow(byte[] input, int endOffset, int descriptor) {
        int length = getCashLength(descriptor);
        return getField(input, endOffset - length, length);
    }

    private static long getMantissaHigh(byte[] input, int endOffset, int descriptor) {
        int length = getCashLength(descriptor) - Long.BYTES;
        return getField(input, endOffset - length, length);
    }

    private static int getInstrumentDelta(long previousKey, long key, int startsAccount) {
        return RowKey.getInstrumentId(key) - (RowKey.getInstrumentId(previousKey) & (startsAccount - 1));
    }

    private static long encodeZigzagHigh(long high, long low) {
        return (high << 1 | low >>> 63) ^ (high >> 63);
    }

    private static int countBytes(long value) {
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
    }

    /** Divides a multiple of 10^{@code exponent} by that power. */
    private static long divideExactly(long value, int exponent) {
        return (value >> exponent) * INVERSE_POWERS_OF_FIVE[exponent];
    }

    /** Counts up to 15 trailing decimal zeros of an unsigned value, by bisection without a branch or a division. */
    private static int countDecimalZeros(long magnitude) {
        int count = 8 & getDivisibleMask(magnitude, 8);
        count |= 4 & getDivisibleMask(magnitude, count | 4);
        count |= 2 & getDivisibleMask(magnitude, count | 2);
        return count | (1 & getDivisibleMask(magnitude, count | 1));
    }

    /**
     * Returns -1 if 10^{@code exponent} divides {@code magnitude}, and otherwise 0. Multiplying by the inverse of 5^k and
     * rotating right by k bits divides a multiple of 10^k exactly, and maps every other value above (2^64 - 1) / 10^k.
     */
    private static int getDivisibleMask(long magnitude, int exponent) {
        long quotient = Long.rotateRight(magnitude * INVERSE_POWERS_OF_FIVE[exponent], exponent);
        return (int) (((quotient - QUOTIENT_BOUNDS[exponent]) & ~quotient) >> 63);
    }

    private static long[] computePowers(long base) {
        return LongStream.iterate(1, power -> power * base).limit(16).toArray();
    }
}
