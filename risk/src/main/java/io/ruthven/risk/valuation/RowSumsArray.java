package io.ruthven.risk.valuation;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stores many {@link RowSums} without an object for each. They start at zero, and threads may set different indexes. */
public final class RowSumsArray {
    private final UnitValues values;
    private final long[] words;
    private final boolean[] isSpilled;
    private final Map<Integer, RowSums> spilledSums = new ConcurrentHashMap<>();

    public RowSumsArray(UnitValues values, int length) {
        this.values = values;
        words = new long[Math.multiplyExact(length, RowSums.WORD_COUNT)];
        isSpilled = new boolean[length];
    }

    /** Copies {@code sums}. Each index is set at most once. */
    public void setSums(int index, RowSums sums) {
        if (!sums.storeWords(words, index * RowSums.WORD_COUNT)) {
            RowSums copy = new RowSums(values);
            copy.addSums(sums);
            spilledSums.put(index, copy);
            isSpilled[index] = true;
        }
    }

    /** The caller must not modify the result. */
    public RowSums getSums(int index) {
        RowSums sums = isSpilled[index] ? spilledSums.get(index) : null;
        if (sums == null) {
            sums = new RowSums(values);
            sums.loadWords(words, index * RowSums.WORD_COUNT);
        }
        return sums;
    }
}
