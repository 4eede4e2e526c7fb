package io.ruthven.risk.report;

/** Keeps the indexes of the lowest few values offered, in ascending order of value. Of equal values the earlier wins. */
final class LowestValues {
    private final double[] values;
    private final int[] indexes;
    private int count;
    private double threshold = Double.POSITIVE_INFINITY;

    /** {@code capacity} must be positive. */
    LowestValues(int capacity) {
        values = new double[capacity];
        indexes = new int[capacity];
    }

    void clear() {
        count = 0;
        threshold = Double.POSITIVE_INFINITY;
    }

    void offerValue(double value, int index) {
        if (value >= threshold) {
            return;
        }
        count = Math.min(count + 1, values.length);
        int rank = count - 1;
        for (; rank > 0 && value < values[rank - 1]; rank--) {
            values[rank] = values[rank - 1];
            indexes[rank] = indexes[rank - 1];
        }
        values[rank] = value;
        indexes[rank] = index;
        if (count == values.length) {
            threshold = values[count - 1];
        }
    }

    /** Returns the value at and above which an offer has no effect. */
    double getThreshold() {
        return threshold;
    }

    int getCount() {
        return count;
    }

    double getValue(int rank) {
        return values[rank];
    }

    int getIndex(int rank) {
        return indexes[rank];
    }
}
