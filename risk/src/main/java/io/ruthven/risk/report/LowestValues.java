package io.ruthven.risk.report;

/** Keeps the indexes of the lowest few values offered, in ascending order of value. Of equal values the earlier wins. */
final class LowestValues {
    private final double[] values;
    private final int[] indexes;
    private int count;

    /** {@code capacity} must be positive. */
    LowestValues(int capacity) {
        values = new double[capacity];
        indexes = new int[capacity];
    }

    void offerValue(double value, int index) {
        if (count < values.length) {
            count++;
        } else if (value >= values[count - 1]) {
            return;
        }
        int rank = count - 1;
        for (; rank > 0 && value < values[rank - 1]; rank--) {
            values[rank] = values[rank - 1];
            indexes[rank] = indexes[rank - 1];
        }
        values[rank] = value;
        indexes[rank] = index;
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
