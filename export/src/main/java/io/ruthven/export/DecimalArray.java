package io.ruthven.export;

import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Optional decimals in primitive arrays, which stay in the CPU cache where an object per element would not. */
final class DecimalArray {
    private static final byte NOT_COMPACT = -1;

    private final long[] unscaledValues;
    private final byte[] scales;
    private final @Nullable BigDecimal[] largeValues;

    DecimalArray(int length) {
        unscaledValues = new long[length];
        scales = new byte[length];
        largeValues = new BigDecimal[length];
        Arrays.fill(scales, NOT_COMPACT);
    }

    void storeValue(int index, BigDecimal element) {
        MutableDecimal value = new MutableDecimal();
        value.setValue(element);
        if (value.isCompact()) {
            unscaledValues[index] = value.getUnscaled();
            scales[index] = (byte) value.getScale();
        } else {
            largeValues[index] = value.toBigDecimal();
        }
    }

    /** Copies an element to {@code target}, or returns false if it is absent. */
    boolean loadValue(int index, MutableDecimal target) {
        if (scales[index] != NOT_COMPACT) {
            target.setCompact(unscaledValues[index], scales[index]);
            return true;
        }
        BigDecimal large = largeValues[index];
        if (large != null) {
            target.setValue(large);
        }
        return large != null;
    }
}
