package io.ruthven.risk.valuation;

import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * One decimal factor per instrument, for exact sums of integer x factor. Factors that fit 64 bits at a common scale
 * are summed in 128-bit integers; the others, and sums near overflow, in {@link BigDecimal}.
 */
public final class ExactFactors {
    private static final long NOT_COMPACT = Long.MIN_VALUE;
    private static final int COMPACT_DIGIT_COUNT = 18;
    private static final int MAX_SCALE = 72;

    private final BigDecimal[] factors;
    private final long[] compactFactors;
    private final int scale;
    private final double inverseUnit;

    public ExactFactors(BigDecimal[] factors) {
        this.factors = factors;
        scale = selectScale(factors);
        inverseUnit = Math.pow(10, -scale);
        compactFactors =
                Arrays.stream(factors).parallel().mapToLong(this::toCompact).toArray();
    }

    /** Returns what the methods with a parameter {@code compact} take, for a caller that looks up many rows first. */
    long getCompact(int instrument) {
        return compactFactors[instrument];
    }

    int getSign(int instrument, long compact) {
        return compact == NOT_COMPACT ? factors[instrument].signum() : Long.signum(compact);
    }

    public Sum startSum() {
        return new Sum();
    }

    /** Returns the lowest scale at which the most factors are compact. */
    private static int selectScale(BigDecimal[] factors) {
        int[] countChanges = new int[MAX_SCALE + 2];
        for (BigDecimal factor : factors) {
            int lowest = Math.max(0, factor.scale());
            int highest = Math.min(MAX_SCALE, COMPACT_DIGIT_COUNT - factor.precision() + factor.scale());
            if (factor.signum() != 0 && lowest <= highest) {
                countChanges[lowest]++;
                countChanges[highest + 1]--;
            }
        }
        int bestScale = 0;
        for (int candidate = 1; candidate <= MAX_SCALE; candidate++) {
            countChanges[candidate] += countChanges[candidate - 1];
            bestScale = countChanges[candidate] > countChanges[bestScale] ? candidate : bestScale;
        }
        return bestScale;
    }

    /** Returns n such that the magnitude of {@code value} is at most 2^n. It is 63 for {@link #NOT_COMPACT}. */
    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63));
    }

    private long toCompact(BigDecimal factor) {
        if (factor.scale() > scale) {
            return factor.signum() == 0 ? 0 : NOT_COMPACT;
        }
        if (factor.precision() - factor.scale() + scale <= COMPACT_DIGIT_COUNT) {
            return factor.movePointRight(scale).longValue();
        }
        BigInteger unscaled = factor.setScale(scale).unscaledValue();
        return unscaled.bitLength() < Long.SIZE ? unscaled.longValue() : NOT_COMPACT;
    }

    public final class Sum {
        private long high;
        private long low;
        private BigDecimal spilled = BigDecimal.ZERO;

        public void addProduct(long value, int instrument) {
            addProduct(value, instrument, compactFactors[instrument]);
        }

        void addProduct(long value, int instrument, long compact) {
            // A product's magnitude is below 2^126, so it cannot overflow a sum whose magnitude is at most 2^126.
            if (compact == NOT_COMPACT || high >> 62 != high >> 63) {
                spillProduct(BigInteger.valueOf(value), instrument);
                return;
            }
            addCompact(Math.multiplyHigh(value, compact), value * compact);
        }

        /** {@code other} has the same factors. */
        public void addSum(Sum other) {
            if (high >> 62 != high >> 63 || other.high >> 62 != other.high >> 63) {
                spilled = spilled.add(other.toBigDecimal());
                return;
            }
            addCompact(other.high, other.low);
            if (other.spilled.signum() != 0) {
                spilled = spilled.add(other.spilled);
            }
        }

        void clear() {
            high = 0;
            low = 0;
            spilled = BigDecimal.ZERO;
        }

        /** Returns the sum with a relative error below 2^-50, or NaN if that would need {@link BigDecimal}. */
        double estimateSum() {
            return spilled.signum() == 0
                    ? ((double) (high + (low >>> 63)) * 0x1p64 + (double) low) * inverseUnit
                    : Double.NaN;
        }

        void addProduct(long valueHigh, long valueLow, int instrument, long compact) {
            if (valueHigh == valueLow >> 63) {
                addProduct(valueLow, instrument, compact);
            } else if (Long.SIZE + countBits(valueHigh) + countBits(compact) < 126 && high >> 62 == high >> 63) {
                // With 9 decimals, cash of 10 billion already exceeds 64 bits.
                addCompact(
                        valueHigh * compact + Math.multiplyHigh(valueLow, compact) + ((valueLow >> 63) & compact),
                        valueLow * compact);
            } else {
                spillProduct(new Int128(valueHigh, valueLow).toBigInteger(), instrument);
            }
        }

        void subtractProduct(long valueHigh, long valueLow, int instrument) {
            if (valueHigh != Long.MIN_VALUE) {
                addProduct(valueLow == 0 ? -valueHigh : ~valueHigh, -valueLow, instrument, compactFactors[instrument]);
            } else {
                spillProduct(new Int128(valueHigh, valueLow).toBigInteger().negate(), instrument);
            }
        }

        public BigDecimal toBigDecimal() {
            BigDecimal compact = high == low >> 63
                    ? BigDecimal.valueOf(low, scale)
                    : new BigDecimal(new Int128(high, low).toBigInteger(), scale);
            return spilled.signum() == 0 ? compact : compact.add(spilled);
        }

        /** Writes two words, and returns whether they are the whole value. */
        boolean storeWords(long[] words, int offset) {
            words[offset] = high;
            words[offset + 1] = low;
            return spilled.signum() == 0;
        }

        void loadWords(long[] words, int offset) {
            high = words[offset];
            low = words[offset + 1];
            spilled = BigDecimal.ZERO;
        }

        private void addCompact(long addendHigh, long addendLow) {
            long sumLow = low + addendLow;
            long carry = ((low & addendLow) | ((low | addendLow) & ~sumLow)) >>> 63;
            high += addendHigh + carry;
            low = sumLow;
        }

        private void spillProduct(BigInteger value, int instrument) {
            spilled = spilled.add(new BigDecimal(value).multiply(factors[instrument]));
        }
    }
}
