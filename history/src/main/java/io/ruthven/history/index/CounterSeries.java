package io.ruthven.history.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Ascending ranges of one series. The keys of a range are consecutive and in one block. */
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
    private int endCounter;
    private int maxTradeDate = Integer.MIN_VALUE;

    CounterSeries(long seriesHash, @Nullable CounterSeries next) {
        this.seriesHash = seriesHash;
        this.next = next;
    }

    /** Adds a range that starts at or above {@link #getEndCounter}. */
    void addRange(int firstCounter, int count, long block, int tradeDate) {
        if (rangeCount == ranges.length) {
            ranges = Arrays.copyOf(ranges, 2 * rangeCount);
        }
        keyCount += count;
        endCounter = firstCounter + count;
        maxTradeDate = Math.max(maxTradeDate, tradeDate);
        ranges[rangeCount++] = (block << (2 * COUNTER_BITS)) | ((long) firstCounter << COUNTER_BITS) | endCounter;
    }

    /** Adds the next {@code count} counters to the newest range. */
    void extendRange(int count) {
        ranges[rangeCount - 1] += count;
        keyCount += count;
        endCounter += count;
    }

    /** Requires a counter below {@link #getEndCounter}. */
    void findCandidates(int counter, Candidates candidates) {
        // Ranges have similar lengths, so interpolation reaches the right cache line at once.
        int index = counter * rangeCount / endCounter;
        while (counter >= decodeEndCounter(ranges[index])) {
            index++;
        }
        while (index > 0 && counter < decodeEndCounter(ranges[index - 1])) {
            index--;
        }
        if (counter >= decodeFirstCounter(ranges[index])) {
            candidates.addBlock(decodeBlock(ranges[index]));
        }
    }

    /** Returns the counter after the highest in any range. */
    int getEndCounter() {
        return endCounter;
    }

    int getMeanRangeLength() {
        return keyCount / rangeCount;
    }

    int getMaxTradeDate() {
        return maxTradeDate;
    }

    private static long decodeBlock(long range) {
        return range >>> (2 * COUNTER_BITS);
    }

    private static int decodeFirstCounter(long range) {
        return (int) (range >>> COUNTER_BITS) & COUNTER_MASK;
    }

    private static int decodeEndCounter(long range) {
        return (int) range & COUNTER_MASK;
    }
}
