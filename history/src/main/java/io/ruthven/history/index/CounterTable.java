package io.ruthven.history.index;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Indexes keys that arrive with consecutive counters as ranges, which take no entry, no merge and no cache miss. It
 * refuses the keys for which a range would take more memory than an entry. Belongs to the owner's thread.
 */
final class CounterTable {
    /** A range may start after this many consecutive keys, or while the ranges of its series average this length. */
    static final int MIN_RANGE_LENGTH = 8;

    private static final int MAX_MEAN_CHAIN_LENGTH = 4;
    private static final int BUCKETS_PER_PRUNING_STEP = 256;

    private final @Nullable CounterSeries[] buckets;
    private final int maxSeriesCount;
    private int seriesCount;
    private long lastHash;
    private int consecutiveCount;

    /** The series whose newest range ends with {@link #lastHash}, and the block and date of that range. */
    private @Nullable CounterSeries openSeries;

    private long openBlock;
    private int openTradeDate;

    CounterTable(int maxSeriesCount) {
        this.maxSeriesCount = maxSeriesCount;
        this.buckets = new CounterSeries[1 + maxSeriesCount / MAX_MEAN_CHAIN_LENGTH];
    }

    /** Returns the series limit of a whole index: 262,144 by default, which hold up to 2.6 billion keys. */
    static int getMaxSeriesCount(int memtableSlotCount) {
        return memtableSlotCount / 16;
    }

    /** Records a key in {@code memtable}: as part of a range if this table accepts it, and otherwise as an entry. */
    void addKey(long hash, long block, int tradeDate, Memtable memtable) {
        if (!KeyHasher.hasCounter(hash)) {
            memtable.addEntry(hash, block, tradeDate);
            return;
        }
        consecutiveCount = hash == lastHash + KeyHasher.COUNTER_STEP ? consecutiveCount + 1 : 0;
        lastHash = hash;
        CounterSeries series = openSeries;
        if (series != null
                && consecutiveCount > 0
                && block == openBlock
                && tradeDate == openTradeDate
                && memtable.getRanges().getCount() > 0) {
            memtable.getRanges().extendRange(1);
            series.extendRange(1);
        } else {
            startRangeOrAddEntry(hash, block, tradeDate, memtable);
        }
    }

    /**
     * Directly after {@link #addKey}, adds the keys of the same block and date that continue its range, if it is in one.
     * Returns the index of the first other key.
     */
    int extendOpenRange(long[] hashes, int start, int end, Memtable memtable) {
        if (openSeries == null) {
            return start;
        }
        int count = KeyHasher.countSuccessors(lastHash, hashes, start, end);
        openSeries.extendRange(count);
        memtable.getRanges().extendRange(count);
        lastHash += count * KeyHasher.COUNTER_STEP;
        consecutiveCount += count;
        return start + count;
    }

    /** Adds those ranges of a stored run whose blocks have a date from {@code firstOpenDate} on. */
    void restoreRanges(Run run, CounterRanges ranges, int firstOpenDate) {
        for (int i = 0; i < ranges.getCount(); i++) {
            int tradeDate = run.maxDates()[ranges.getBlockIndex(i)];
            if (tradeDate >= firstOpenDate) {
                int firstCounter = ranges.getFirstCounter(i);
                CounterSeries series = findSeries(ranges.getSeriesHash(i));
                if (series == null || firstCounter < series.getEndCounter()) {
                    // Index files are rebuilt independently, so their ranges need not ascend from one to the next.
                    series = addSeries(ranges.getSeriesHash(i));
                }
                long block = run.stored().getFirstBlock() + ranges.getBlockIndex(i);
                series.addRange(firstCounter, ranges.getEndCounter(i) - firstCounter, block, tradeDate);
            }
        }
    }

    /** Adds the blocks for a key with a counter. Returns whether its counter is above all ranges of its series. */
    boolean findCandidates(long hash, Candidates candidates) {
        long seriesHash = KeyHasher.getSeriesHash(hash);
        int counter = KeyHasher.getCounter(hash);
        boolean isAboveRanges = true;
        for (CounterSeries series = buckets[getBucket(seriesHash)]; series != null; series = series.next) {
            if (series.seriesHash == seriesHash && counter < series.getEndCounter()) {
                series.findCandidates(counter, candidates);
                isAboveRanges = false;
            }
        }
        return isAboveRanges;
    }

    /** Drops the series without a date from {@code firstOpenDate} on, in short tasks on {@code owner}. */
    void pruneSeries(int firstOpenDate, Executor owner) {
        if (seriesCount > 0) {
            pruneBuckets(0, firstOpenDate, owner);
        }
    }

    /** Starts a range with a key that does not extend the open one, or else makes it an entry. */
    private void startRangeOrAddEntry(long hash, long block, int tradeDate, Memtable memtable) {
        CounterSeries series = selectSeriesForRange(hash);
        openSeries = series;
        if (series == null) {
            memtable.addEntry(hash, block, tradeDate);
            return;
        }
        series.addRange(KeyHasher.getCounter(hash), 1, block, tradeDate);
        memtable.addRange(hash, block, tradeDate);
        openBlock = block;
        openTradeDate = tradeDate;
        consecutiveCount = 0;
    }

    /** Returns the series, perhaps a new one, in which a range may start with this key, or null. */
    private @Nullable CounterSeries selectSeriesForRange(long hash) {
        long seriesHash = KeyHasher.getSeriesHash(hash);
        boolean isDense = consecutiveCount >= MIN_RANGE_LENGTH;
        CounterSeries series = findSeries(seriesHash);
        if (series == null) {
            return isDense && seriesCount < maxSeriesCount ? addSeries(seriesHash) : null;
        }
        boolean isAscending = KeyHasher.getCounter(hash) >= series.getEndCounter();
        return isAscending && (isDense || series.getMeanRangeLength() >= MIN_RANGE_LENGTH) ? series : null;
    }

    private @Nullable CounterSeries findSeries(long seriesHash) {
        CounterSeries series = buckets[getBucket(seriesHash)];
        while (series != null && series.seriesHash != seriesHash) {
            series = series.next;
        }
        return series;
    }

    private CounterSeries addSeries(long seriesHash) {
        CounterSeries series = new CounterSeries(seriesHash, buckets[getBucket(seriesHash)]);
        buckets[getBucket(seriesHash)] = series;
        seriesCount++;
        return series;
    }

    private int getBucket(long seriesHash) {
        return (int) (((seriesHash >>> Integer.SIZE) * buckets.length) >>> Integer.SIZE);
    }

    private void pruneBuckets(int firstBucket, int firstOpenDate, Executor owner) {
        int endBucket = Math.min(buckets.length, firstBucket + BUCKETS_PER_PRUNING_STEP);
        for (int bucket = firstBucket; bucket < endBucket; bucket++) {
            buckets[bucket] = pruneChain(buckets[bucket], firstOpenDate);
        }
        if (endBucket < buckets.length) {
            owner.execute(() -> pruneBuckets(endBucket, firstOpenDate, owner));
        }
    }

    private @Nullable CounterSeries pruneChain(@Nullable CounterSeries series, int firstOpenDate) {
        if (series == null) {
            return null;
        }
        series.next = pruneChain(series.next, firstOpenDate);
        if (series.getMaxTradeDate() >= firstOpenDate) {
            return series;
        }
        seriesCount--;
        return series.next;
    }
}
