package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A reusable exact decimal without trailing fractional zeros. It allocates nothing while the unscaled value has at most
 * 18 digits, and otherwise delegates to {@link BigDecimal}.
 */
public final class MutableDecimal {
    private static final int MAX_COMPACT_DIGITS = 18;
    private static final long COMPACT_LIMIT = Decimals.getPowerOfTen(MAX_COMPACT_DIGITS);

    // Exports run on code from C1, which calls into the runtime for a 64-bit division, even by a constant.
    // Multiplying by the inverse of d modulo 2^64 divides a multiple of d, and maps no other value to such a quotient.
    private static final long INVERSE_OF_5 = 0xCCCCCCCCCCCCCCCDL;
    private static final long INVERSE_OF_625 = 0xD288CE703AFB7E91L;
    /** With 35 fractional bits, rounded up. */
    private static final long ONE_TENTH = 0xCCCCCCCDL;

    private long unscaled;
    private int scale;
    private @Nullable BigDecimal large;

    /** Returns whether {@link #getUnscaled} is valid. */
    public boolean isCompact() {
        return large == null;
    }

    public long getUnscaled() {
        return unscaled;
    }

    public int getScale() {
        return scale;
    }

    public BigDecimal toBigDecimal() {
        return large == null ? BigDecimal.valueOf(unscaled, scale) : large;
    }

    public void setValue(long newUnscaled, int newScale) {
        long value = newUnscaled;
        int valueScale = value == 0 ? 0 : newScale;
        for (;
                valueScale >= 4 && (value & 15) == 0 && isWithin(value * INVERSE_OF_625, Long.MAX_VALUE / 625);
                valueScale -= 4) {
            value = (value >> 4) * INVERSE_OF_625;
        }
        for (; valueScale > 0 && (value & 1) == 0 && isWithin(value * INVERSE_OF_5, Long.MAX_VALUE / 5); valueScale--) {
            value = (value >> 1) * INVERSE_OF_5;
        }
        setCompact(value, valueScale);
        if (!fitsCompact(value)) {
            large = BigDecimal.valueOf(value, valueScale);
        }
    }

    /** Sets a value that is known to be compact and without trailing fractional zeros. */
    void setCompact(long newUnscaled, int newScale) {
        unscaled = newUnscaled;
        scale = newScale;
        large = null;
    }

    public void setValue(long high, long low, int newScale) {
        if (high == low >> 63) {
            setValue(low, newScale);
        } else {
            setValue(new Int128(high, low).toBigDecimal(newScale));
        }
    }

    public void setValue(BigDecimal value) {
        BigDecimal normalized = Decimals.normalize(value);
        boolean isCompact = normalized.precision() <= MAX_COMPACT_DIGITS;
        unscaled = isCompact ? Decimals.getUnscaledLong(normalized) : 0;
        scale = normalized.scale();
        large = isCompact ? null : normalized;
    }

    /** Sets this to {@code addend + left * right}. Any argument may be this object. */
    public void setMultiplyAdd(MutableDecimal left, MutableDecimal right, MutableDecimal addend) {
        if (left.isCompact() && right.isCompact() && addend.isCompact()) {
            int productScale = left.scale + right.scale;
            int sumScale = Math.max(productScale, addend.scale);
            long product = scaleUp(multiplySaturating(left.unscaled, right.unscaled), sumScale - productScale);
            long alignedAddend = scaleUp(addend.unscaled, sumScale - addend.scale);
            if (fitsCompact(product) && fitsCompact(alignedAddend)) {
                setValue(product + alignedAddend, sumScale);
                return;
            }
        }
        setValue(left.toBigDecimal().multiply(right.toBigDecimal()).add(addend.toBigDecimal()));
    }

    /** Returns the number of digits before the decimal point; at most 0 for a nonzero value below 1. */
    int countIntegerDigits() {
        return (large == null ? countDigits(Math.abs(unscaled)) : large.precision()) - scale;
    }

    /** Appends the value as plain ASCII text. */
    void writeText(ByteWriter writer) {
        if (large == null) {
            writeText(writer, unscaled, scale);
        } else {
            byte[] text = large.toPlainString().getBytes(StandardCharsets.US_ASCII);
            writer.writeRaw(text, 0, text.length);
        }
    }

    static void writeText(ByteWriter writer, long unscaled, int scale) {
        long remaining = Math.abs(unscaled);
        int digitCount = Math.max(countDigits(remaining), scale + 1);
        int length = digitCount + (scale > 0 ? 1 : 0) + (int) (unscaled >>> 63);
        writer.reserve(length);
        byte[] text = writer.getArray();
        text[writer.getLength()] = '-'; // The first digit of a non-negative value replaces it.
        int offset = writer.getLength() + length;
        writer.setLength(offset);
        for (int digit = 1; digit <= digitCount; digit++) {
            long quotient = remaining <= Integer.MAX_VALUE ? (remaining * ONE_TENTH) >>> 35 : remaining / 10;
            text[--offset] = (byte) ('0' + remaining - quotient * 10);
            remaining = quotient;
            if (digit == scale) {
                text[--offset] = '.';
            }
        }
    }

    private static boolean isWithin(long value, long maxMagnitude) {
        return ((maxMagnitude - value) | (maxMagnitude + value)) >= 0;
    }

    /** Estimates from the bit length (1233 / 4096 approximates log10 of 2) and corrects with one comparison. */
    private static int countDigits(long magnitude) {
        int estimate = ((Math.getExponent((double) (magnitude | 1)) + 1) * 1233) >>> 12;
        return estimate + (int) ((Decimals.getPowerOfTen(estimate) - 1 - (magnitude | 1)) >>> 63);
    }

    private static long scaleUp(long value, int exponent) {
        return multiplySaturating(value, Decimals.getPowerOfTen(Math.min(exponent, MAX_COMPACT_DIGITS)));
    }

    /** Returns the product, or a value outside the compact range if it overflows. */
    private static long multiplySaturating(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) == product >> 63 ? product : Long.MAX_VALUE;
    }

    private static boolean fitsCompact(long value) {
        return value > -COMPACT_LIMIT && value < COMPACT_LIMIT;
    }
}
