package io.ruthven.protocol.number;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A signed 128-bit integer in two's complement. Hot paths pass the two words instead of an instance. */
public record Int128(long high, long low) {
    public static final Int128 ZERO = new Int128(0, 0);

    public static boolean canRepresent(BigInteger value) {
        return value.bitLength() < 2 * Long.SIZE;
    }

    /** Converts {@code value}, or throws {@link ArithmeticException} if it is out of range. */
    public static Int128 valueOf(BigInteger value) {
        if (!canRepresent(value)) {
            throw new ArithmeticException("value " + value + " exceeds 128 bits");
        }
        return new Int128(value.shiftRight(Long.SIZE).longValue(), value.longValue());
    }

    public static Int128 valueOf(long value) {
        return new Int128(value >> 63, value);
    }

    /** Returns the sum, or throws {@link ArithmeticException} on overflow. */
    public Int128 addExact(Int128 other) {
        long sumLow = low + other.low;
        long sumHigh = high + other.high + (Long.compareUnsigned(sumLow, low) < 0 ? 1 : 0);
        if (((high ^ sumHigh) & (other.high ^ sumHigh)) < 0) {
            throw new ArithmeticException("128-bit overflow");
        }
        return new Int128(sumHigh, sumLow);
    }

    public BigInteger toBigInteger() {
        if (high == low >> 63) {
            return BigInteger.valueOf(low);
        }
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }

    /** Returns this value divided by 10^{@code scale}, without trailing fractional zeros. */
    public BigDecimal toBigDecimal(int scale) {
        return Decimals.normalize(
                high == low >> 63 ? BigDecimal.valueOf(low, scale) : new BigDecimal(toBigInteger(), scale));
    }

    @Override
    public String toString() {
        return toBigInteger().toString();
    }
}
