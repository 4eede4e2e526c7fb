package io.ruthven.cli.load;

import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import java.time.LocalDate;

/**
 * The keys of one bucket that start with the {@code bitCount} high bits of {@code firstKey}. It names an opening batch, so
 * a changed row changes only its own batch, and a row's batch is under one of 65 names.
 *
 * @param attempt 0, or the number of other batches that have the same range
 */
record BatchRange(int bucket, long firstKey, int bitCount, int attempt) {
    /** More files than this seldom share accounts. Further ones load row by row where their ranges coincide. */
    static final int MAX_ATTEMPT = 15;

    static BatchRange of(long key, int bitCount) {
        return new BatchRange(Slices.getBucket(RowKey.getAccountId(key)), maskKey(key, bitCount), bitCount, 0);
    }

    /** Returns the shortest range that has {@code key}, but not the other keys, of which 0 stands for none. */
    static BatchRange separateKey(long key, long previousKey, long nextKey) {
        return of(key, Math.max(countSeparatingBits(key, previousKey), countSeparatingBits(key, nextKey)));
    }

    /** Requires a key of this bucket. */
    boolean containsKey(long key) {
        return maskKey(key, bitCount) == firstKey;
    }

    BatchRange withNextAttempt() {
        return new BatchRange(bucket, firstKey, bitCount, attempt + 1);
    }

    FillId createId(LocalDate tradeDate) {
        return FillId.ofBackOffice(
                tradeDate,
                "openings:" + bucket + ":" + RowKey.getAccountId(firstKey) + ":" + RowKey.getInstrumentId(firstKey)
                        + "/" + bitCount + (attempt == 0 ? "" : ":" + attempt));
    }

    private static int countSeparatingBits(long key, long otherKey) {
        return otherKey == 0 ? 0 : Long.numberOfLeadingZeros(key ^ otherKey) + 1;
    }

    private static long maskKey(long key, int bitCount) {
        return bitCount == 0 ? 0 : key & (-1L << (Long.SIZE - bitCount));
    }
}
