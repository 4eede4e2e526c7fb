package io.ruthven.history.index;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pointers that packed entries have into one run. There is either one per block, or one per distinct latest trade
 * date of its blocks, in which case the index file names the block. Immutable.
 */
final class RunPointers {
    private final StoredRun stored;

    /** The latest trade date of each pointer's blocks. Ascending unless there is a pointer per block. */
    private final int[] dates;

    /** The number of blocks of each pointer, or null if there is a pointer per block. */
    private final int @Nullable [] blockCounts;

    private final int minLiveDate;
    private final long liveEntryCount;

    private RunPointers(StoredRun stored, int[] dates, int @Nullable [] blockCounts, int firstOpenDate) {
        this.stored = stored;
        this.dates = dates;
        this.blockCounts = blockCounts;
        int minDate = Integer.MAX_VALUE;
        long blockCount = 0;
        long liveBlockCount = 0;
        for (int i = 0; i < dates.length; i++) {
            int count = blockCounts == null ? 1 : blockCounts[i];
            blockCount += dates[i] == Run.NO_DATE ? 0 : count;
            if (dates[i] >= firstOpenDate && dates[i] != Run.NO_DATE) {
                minDate = Math.min(minDate, dates[i]);
                liveBlockCount += count;
            }
        }
        minLiveDate = minDate;
        liveEntryCount = (liveBlockCount * stored.getEntryCount() + blockCount - 1) / blockCount;
    }

    static RunPointers createPerBlock(Run run, int firstOpenDate) {
        return new RunPointers(run.stored(), run.maxDates(), null, firstOpenDate);
    }

    /** Returns this instance if no live pointer has an earlier date. */
    RunPointers closeDatesBefore(int firstOpenDate) {
        return firstOpenDate <= minLiveDate ? this : new RunPointers(stored, dates, blockCounts, firstOpenDate);
    }

    /** Returns this instance if its pointers are per date already. */
    RunPointers groupByDate() {
        if (!isPerBlock()) {
            return this;
        }
        Map<Integer, Integer> blockCountsByDate = new TreeMap<>();
        for (int start = 0, end = 1; end <= dates.length; end++) {
            if (end == dates.length || dates[end] != dates[start]) {
                blockCountsByDate.merge(dates[start], end - start, Integer::sum);
                start = end;
            }
        }
        blockCountsByDate.remove(Run.NO_DATE);
        return new RunPointers(
                stored,
                blockCountsByDate.keySet().stream().mapToInt(Integer::intValue).toArray(),
                blockCountsByDate.values().stream().mapToInt(Integer::intValue).toArray(),
                minLiveDate);
    }

    /**
     * Maps each block of the run, or each pointer of an earlier version of this instance, to its pointer or to {@link
     * PointerMap#DROPPED}.
     *
     * @param sourceDates the dates of those blocks or pointers
     */
    int[] translatePointers(int[] sourceDates, int firstPointer) {
        int[] pointers = new int[sourceDates.length];
        for (int i = 0; i < pointers.length; i++) {
            int index = isPerBlock() ? i : Arrays.binarySearch(dates, sourceDates[i]);
            pointers[i] = sourceDates[i] >= minLiveDate ? firstPointer + index : PointerMap.DROPPED;
        }
        return pointers;
    }

    void addCandidate(int pointerIndex, Candidates candidates) {
        if (isPerBlock()) {
            candidates.addBlock(stored.getFirstBlock() + pointerIndex);
        } else {
            candidates.addRun(stored);
        }
    }

    /** Assumes that all blocks have equally many entries. Returns 0 only if no entry is live. */
    long estimateLiveEntries() {
        return liveEntryCount;
    }

    StoredRun getStoredRun() {
        return stored;
    }

    int[] getDates() {
        return dates;
    }

    private boolean isPerBlock() {
        return blockCounts == null;
    }
}
