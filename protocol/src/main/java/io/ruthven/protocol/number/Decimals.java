package io.ruthven.protocol.number;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Exact decimals in normal form: a non-negative scale and no trailing fractional zeros. Numerically equal values have
 * equal normal forms, hence equal bytes.
 */
public final class Decimals {
    /** Highest scale of a quantity, price, multiplier or rate, whose unscaled values have 64 bits. */
    public static final int MAX_SCALE = 18;

    /** Highest scale of a cash amount, whose unscaled value has 128 bits. */
    public static final int MAX_CASH_SCALE = 36;

    private static final long[] POWERS_OF_TEN = new long[MAX_SCALE + 1];

    static {
        Arrays.setAll(POWERS_OF_TEN, exponent -> exponent == 0 ? 1 : 10 * POWERS_OF_TEN[exponent - 1]);
    }

    private Decimals() {}

    /** Returns 10^{@code exponent} for an exponent of 0 to {@link #MAX_SCALE}. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static BigDecimal normalize(BigDecimal value) {
        BigDecimal stripped = value.scale() > 0 ? value.stripTrailingZeros() : value;
        return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
    }

    /** Returns whether the pair is in normal form. {@code Long.MIN_VALUE} is excluded because it has no negation. */
    public static boolean isNormalized(long unscaled, int scale) {
        return unscaled != Long.MIN_VALUE && (scale == 0 || unscaled % 10 != 0);
    }

    /** Returns plain decimal text without exponent or trailing fractional zeros. */
    public static String formatDecimal(BigDecimal value) {
        return normalize(value).toPlainString();
    }

    /** Writes a normalized decimal whose unscaled value has 64 bits. */
    public static void writeDecimal(ByteWriter writer, BigDecimal value) {
        writer.writeByte(value.scale()).writeSignedVarLong(getUnscaledLong(value));
    }

    public static BigDecimal readDecimal(ByteReader reader) {
        int scale = reader.readVarInt(MAX_SCALE);
        return BigDecimal.valueOf(reader.readSignedVarLong(), scale);
    }

    /** Writes a normalized decimal whose unscaled value has 128 bits. */
    public static void writeCash(ByteWriter writer, BigDecimal value) {
        writeInt128(writer.writeByte(value.scale()), Int128.valueOf(value.unscaledValue()));
    }

    public static BigDecimal readCash(ByteReader reader) {
        int scale = reader.readVarInt(MAX_CASH_SCALE);
        return readInt128(reader).toBigDecimal(scale);
    }

    /** Writes two varints. The second is zero for a value that fits in 64 bits. */
    public static void writeInt128(ByteWriter writer, Int128 value) {
        writer.writeSignedVarLong(value.low()).writeSignedVarLong(value.high() ^ (value.low() >> 63));
    }

    public static Int128 readInt128(ByteReader reader) {
        long low = reader.readSignedVarLong();
        return new Int128(reader.readSignedVarLong() ^ (low >> 63), low);
    }

    public static long getUnscaledLong(BigDecimal value) {
        return value.scaleByPowerOfTen(value.scale()).longValueExact();
    }
}
