package io.ruthven.history.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The ranges of one series, in the order of their creation. The keys of a range are consecutive and in one block. */
final class CounterSeries {
    private static final int COUNTER_BITS = 14;
    private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;

    final long seriesHash;

    /** The next series in the same bucket of the {@link CounterTable}. */
    @Nullable
    CounterSeries next;

    /** From the top: block number, first counter, exclusive end counter. */
    private long[] ranges = new long[2];

    private int rangeCount;
    private int keyCount;
    private int maxEndCounter;
    private int maxTradeDate = Integer.MIN_VALUE;

    CounterSeries(long seriesHash, @Nullable CounterSeries next) {
        this.seriesHash = seriesHash;
        this.next = next;
    }

    void addRange(int firstCounter, int endCounter, long block, int tradeDate) {
        if (rangeCount == ranges.length) {
            ranges = Arrays.copyOf(ranges, 2 * rangeCount);
        }
        ranges[rangeCount++] = (block << (2 * COUNTER_BITS)) | ((long) firstCounter << COUNTER_BITS) | endCounter;
        recordKeys(endCounter - firstCounter, endCounter, tradeDate);
    }

    /** Adds the key to the newest range, if it directly follows that. */
    boolean tryExtendRange(int counter, long block, int tradeDate) {
        long newest = ranges[rangeCount - 1];
        if (getEndCounter(newest) != counter || getBlock(newest) != block) {
            return false;
        }
        ranges[rangeCount - 1] = newest + 1;
        recordKeys(1, counter + 1, tradeDate);
        return true;
    }

    /** Checks every range, because those of two series with the same hash can overlap. */
    void findCandidates(int counter, Candidates candidates) {
        if (counter >= maxEndCounter) {
            return;
        }
        for (int i = 0; i < rangeCount; i++) {
            if (counter < getEndCounter(ranges[i]) && counter >= getFirstCounter(ranges[i])) {
                candidates.addBlock(getBlock(ranges[i]));
            }
        }
    }

    int getMeanRangeLength() {
        return keyCount / rangeCount;
    }

    int getMaxTradeDate() {
        return maxTradeDate;
    }

    private void recordKeys(int count, int endCounter, int tradeDate) {
        keyCount += count;
        maxEndCounter = Math.max(maxEndCounter, endCounter);
        maxTradeDate = Math.max(maxTradeDate, tradeDate);
    }

    private static long getBlock(long range) {
        return range >>> (2 * COUNTER_BITS);
    }

    private static int getFirstCounter(long range) {
        return (int) (range >>> COUNTER_BITS) & COUNTER_MASK;
    }

    private static int getEndCounter(long range) {
        return (int) range & COUNTER_MASK;
    }
}
