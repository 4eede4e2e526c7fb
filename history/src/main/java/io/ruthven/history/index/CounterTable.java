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
        if (KeyHasher.hasCounter(hash) && tryAddCounter(hash, block, tradeDate)) {
            memtable.addToRange(hash, block, tradeDate);
        } else {
            memtable.addEntry(hash, block, tradeDate);
        }
    }

    /** Adds those ranges of a stored run whose blocks have a date from {@code firstOpenDate} on. */
    void restoreRanges(Run run, CounterRanges ranges, int firstOpenDate) {
        for (int i = 0; i < ranges.getCount(); i++) {
            int tradeDate = run.maxDates()[ranges.getBlockIndex(i)];
            if (tradeDate >= firstOpenDate) {
                CounterSeries found = findSeries(ranges.getSeriesHash(i));
                CounterSeries series = found != null ? found : addSeries(ranges.getSeriesHash(i));
                long block = run.stored().getFirstBlock() + ranges.getBlockIndex(i);
                series.addRange(ranges.getFirstCounter(i), ranges.getEndCounter(i), block, tradeDate);
            }
        }
    }

    void findCandidates(long hash, Candidates candidates) {
        CounterSeries series = KeyHasher.hasCounter(hash) ? findSeries(KeyHasher.getSeriesHash(hash)) : null;
        if (series != null) {
            series.findCandidates(KeyHasher.getCounter(hash), candidates);
        }
    }

    /** Drops the series without a date from {@code firstOpenDate} on, in short tasks on {@code owner}. */
    void pruneSeries(int firstOpenDate, Executor owner) {
        if (seriesCount > 0) {
            pruneBuckets(0, firstOpenDate, owner);
        }
    }

    private boolean tryAddCounter(long hash, long block, int tradeDate) {
        consecutiveCount = hash == lastHash + KeyHasher.COUNTER_STEP ? consecutiveCount + 1 : 0;
        lastHash = hash;
        int counter = KeyHasher.getCounter(hash);
        CounterSeries series = findSeries(KeyHasher.getSeriesHash(hash));
        if (series == null) {
            if (consecutiveCount < MIN_RANGE_LENGTH || seriesCount >= maxSeriesCount) {
                return false;
            }
            series = addSeries(KeyHasher.getSeriesHash(hash));
        } else if (series.tryExtendRange(counter, block, tradeDate)) {
            return true;
        } else if (consecutiveCount < MIN_RANGE_LENGTH && series.getMeanRangeLength() < MIN_RANGE_LENGTH) {
            return false;
        }
        series.addRange(counter, counter + 1, block, tradeDate);
        consecutiveCount = 0;
        return true;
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
