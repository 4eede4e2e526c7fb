package io.ruthven.risk.report;

import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * One decimal factor per instrument, for exact sums of integer x factor. Factors that fit 64 bits at a common scale
 * are summed in 128-bit integers; the others, and sums near overflow, in {@link BigDecimal}.
 */
final class ExactFactors {
    private static final long NOT_COMPACT = Long.MIN_VALUE;

    private final BigDecimal[] factors;
    private final long[] compactFactors;
    private final int scale;

    /** A lower {@code maxScale} keeps larger factors compact, and a higher one those with more decimals. */
    ExactFactors(BigDecimal[] factors, int maxScale) {
        this.factors = factors;
        scale = Arrays.stream(factors)
                .mapToInt(BigDecimal::scale)
                .filter(value -> value <= maxScale)
                .reduce(0, Math::max);
        compactFactors = Arrays.stream(factors).mapToLong(this::toCompact).toArray();
    }

    int getSign(int instrument) {
        long compact = compactFactors[instrument];
        return compact == NOT_COMPACT ? factors[instrument].signum() : Long.signum(compact);
    }

    Sum startSum() {
        return new Sum();
    }

    private long toCompact(BigDecimal factor) {
        if (factor.scale() > scale) {
            return NOT_COMPACT;
        }
        BigInteger unscaled = factor.setScale(scale).unscaledValue();
        return unscaled.bitLength() < Long.SIZE ? unscaled.longValue() : NOT_COMPACT;
    }

    final class Sum {
        private long high;
        private long low;
        private BigDecimal spilled = BigDecimal.ZERO;

        void addProduct(long value, int instrument) {
            long factor = compactFactors[instrument];
            // A product's magnitude is below 2^126, so it cannot overflow a sum whose magnitude is at most 2^126.
            if (factor == NOT_COMPACT || high >> 62 != high >> 63) {
                spillProduct(BigInteger.valueOf(value), instrument);
                return;
            }
            long productLow = value * factor;
            long sumLow = low + productLow;
            long carry = ((low & productLow) | ((low | productLow) & ~sumLow)) >>> 63;
            high += Math.multiplyHigh(value, factor) + carry;
            low = sumLow;
        }

        void addProduct(long valueHigh, long valueLow, int instrument) {
            if (valueHigh == valueLow >> 63) {
                addProduct(valueLow, instrument);
            } else {
                spillProduct(new Int128(valueHigh, valueLow).toBigInteger(), instrument);
            }
        }

        BigDecimal toBigDecimal() {
            BigDecimal compact = high == low >> 63
                    ? BigDecimal.valueOf(low, scale)
                    : new BigDecimal(new Int128(high, low).toBigInteger(), scale);
            return spilled.signum() == 0 ? compact : compact.add(spilled);
        }

        private void spillProduct(BigInteger value, int instrument) {
            spilled = spilled.add(new BigDecimal(value).multiply(factors[instrument]));
        }
    }
}
