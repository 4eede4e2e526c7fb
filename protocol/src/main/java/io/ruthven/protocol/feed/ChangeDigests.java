package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;

/**
 * For each bucket, a hash of the sequence of its changes since sharding started. It covers all but the amounts, which the
 * row digest covers: so also rows of zeros, dates, scales, accounts and attributes. Each step is a bijection of the
 * previous value, so one altered change always shows. The terms of deltas and removals are only added, so that the leader
 * can sum those of a staged plan in advance. Not thread-safe.
 */
public final class ChangeDigests implements ChangeSink {
    /** The check with which a bucket's sequence begins. No digest has it. */
    public static final int START_CHECK = 0;

    private static final long KEY_FACTOR = 0x9E3779B97F4A7C15L;
    private static final int KIND_SHIFT = 56;
    private static final long DELTA = 1L << KIND_SHIFT;
    private static final long REMOVAL = 2L << KIND_SHIFT;
    private static final long CLEARED_OPENING = 3L << KIND_SHIFT;
    private static final long ACCOUNT = 4L << KIND_SHIFT;
    private static final long ATTRIBUTES = 5L << KIND_SHIFT;

    private final long[] digests = new long[Slices.BUCKET_COUNT];

    /** Returns what {@link #addTerm} takes for a delta. Any thread may compute it. */
    public static long computeDeltaTerm(long key, int tradeDate, int scales) {
        return Slices.mixBits(
                computeTerm(key, DELTA | (long) scales << Integer.SIZE | Integer.toUnsignedLong(tradeDate)));
    }

    public static long computeRemovalTerm(long key) {
        return Slices.mixBits(computeTerm(key, REMOVAL));
    }

    /** Adds the term of a delta or a removal, or a sum of such terms. */
    public void addTerm(int bucket, long term) {
        digests[bucket] += term;
    }

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        addTerm(getBucket(key), computeDeltaTerm(key, tradeDate, scales));
    }

    @Override
    public void removeRow(long key) {
        addTerm(getBucket(key), computeRemovalTerm(key));
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        mixTerm(getBucket(key), computeTerm(key, CLEARED_OPENING | epochDay));
    }

    @Override
    public void putAccount(Account account) {
        int bucket = Slices.getBucket(account.id());
        mixTerm(bucket, computeTerm(account.id(), ACCOUNT));
        addText(bucket, account.name());
        addText(bucket, account.desk());
    }

    @Override
    public void setAttributes(int accountId, Attributes changes) {
        int bucket = Slices.getBucket(accountId);
        mixTerm(bucket, computeTerm(accountId, ATTRIBUTES));
        ByteWriter encoded = new ByteWriter();
        changes.encode(encoded);
        for (byte value : encoded.toByteArray()) {
            mixTerm(bucket, value);
        }
    }

    /** Returns the 31 bits of a bucket's digest that a marker carries. */
    public int getCheck(int bucket) {
        return (int) digests[bucket] | 1;
    }

    /** Returns the sum, modulo 2^64, over the buckets of {@code slice}. */
    public long getSliceDigest(int slice, int sliceCount) {
        long digest = 0;
        for (int bucket = slice; bucket < Slices.BUCKET_COUNT; bucket += sliceCount) {
            digest += digests[bucket];
        }
        return digest;
    }

    public void copyFrom(ChangeDigests original) {
        System.arraycopy(original.digests, 0, digests, 0, digests.length);
    }

    public ChangeDigests copy() {
        ChangeDigests copy = new ChangeDigests();
        copy.copyFrom(this);
        return copy;
    }

    /** A bucket without changes, such as one of another slice, takes one byte. */
    public void encode(ByteWriter writer) {
        Arrays.stream(digests).forEach(writer::writeVarLong);
    }

    public static ChangeDigests decode(ByteReader reader) {
        ChangeDigests decoded = new ChangeDigests();
        Arrays.setAll(decoded.digests, bucket -> reader.readVarLong());
        return decoded;
    }

    /** Adds the length, and then four UTF-16 units at a time. */
    private void addText(int bucket, String text) {
        long word = text.length();
        for (int index = 0; index < text.length(); index++) {
            if (index % 4 == 0) {
                mixTerm(bucket, word);
                word = 0;
            }
            word = word << Character.SIZE | text.charAt(index);
        }
        mixTerm(bucket, word);
    }

    private void mixTerm(int bucket, long term) {
        digests[bucket] = Slices.mixBits(digests[bucket] + term);
    }

    private static long computeTerm(long key, long fields) {
        return key * KEY_FACTOR + fields;
    }

    private static int getBucket(long key) {
        return Slices.getBucket(RowKey.getAccountId(key));
    }
}
