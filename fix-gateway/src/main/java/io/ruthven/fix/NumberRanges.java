package io.ruthven.fix;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of sequence numbers, which is small while most of them are consecutive. Thread-safe. */
final class NumberRanges {
    /** Maps the first number of each range to its last. No two ranges overlap or are adjacent. */
    private final NavigableMap<Integer, Integer> ranges = new TreeMap<>();

    synchronized void addRange(int first, int last) {
        Map.Entry<Integer, Integer> range = ranges.floorEntry(last + 1);
        int mergedLast = last;
        while (range != null && range.getKey() > first) {
            mergedLast = Math.max(mergedLast, range.getValue());
            ranges.remove(range.getKey());
            range = ranges.floorEntry(last + 1);
        }
        if (range != null && range.getValue() >= first - 1) {
            ranges.put(range.getKey(), Math.max(mergedLast, range.getValue()));
        } else {
            ranges.put(first, mergedLast);
        }
    }

    synchronized void clear() {
        ranges.clear();
    }

    /** Returns the lowest number from {@code first} on that is not in the set. */
    synchronized int findFirstMissing(int first) {
        Map.Entry<Integer, Integer> range = ranges.floorEntry(first);
        return range == null ? first : Math.max(first, range.getValue() + 1);
    }

    /** Returns the highest number that is not in the set although a higher one is, or 0. */
    synchronized int findLastMissing() {
        return ranges.isEmpty() ? 0 : ranges.lastKey() - 1;
    }

    /** Returns the highest number in the set, or 0. */
    synchronized int findHighest() {
        return ranges.isEmpty() ? 0 : ranges.lastEntry().getValue();
    }
}
