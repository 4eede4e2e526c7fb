package io.ruthven.risk.report;

/** Keeps the indexes of the lowest few values offered, in ascending order of value. Of equal values the earlier wins. */
final class LowestValues {
    private final int capacity;
    private final double[] values;
    private final int[] indexes;
    private int count;
    private double threshold = Double.POSITIVE_INFINITY;

    /** {@code capacity} must be positive. */
    LowestValues(int capacity) {
        this.capacity = capacity;
        // The last element receives what setRanked discards.
        values = new double[capacity + 1];
        indexes = new int[capacity + 1];
    }

    /** Replaces the contents with the lowest of {@code rankedCount} values, which must fill the capacity. */
    void setRanked(double[] rankedValues, int[] rankedIndexes, int[] ranks, int rankedCount) {
        for (int offset = 0; offset < rankedCount; offset++) {
            int rank = Math.min(ranks[offset], capacity);
            values[rank] = rankedValues[offset];
            indexes[rank] = rankedIndexes[offset];
        }
        count = capacity;
        threshold = values[count - 1];
    }

    int getCapacity() {
        return capacity;
    }

    void clear() {
        count = 0;
        threshold = Double.POSITIVE_INFINITY;
    }

    void offerValue(double value, int index) {
        if (value >= threshold) {
            return;
        }
        count = Math.min(count + 1, capacity);
        int rank = count - 1;
        for (; rank > 0 && value < values[rank - 1]; rank--) {
            values[rank] = values[rank - 1];
            indexes[rank] = indexes[rank - 1];
        }
        values[rank] = value;
        indexes[rank] = index;
        if (count == capacity) {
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
