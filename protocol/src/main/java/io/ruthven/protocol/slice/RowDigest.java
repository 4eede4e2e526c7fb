package io.ruthven.protocol.slice;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.Sha256;

/**
 * Sums modulo 2^61 - 1 over a set of rows. The row digest is linear in quantity and cash, so the sum over all changes
 * equals the sum over the resulting rows. Every digest and term lies in 0 to {@link #MODULUS} - 1.
 */
public final class RowDigest {
    public static final long MODULUS = (1L << 61) - 1;

    private static final int MODULUS_BITS = 61;
    private static final long CASH_KEY_OFFSET = 1L << 63;
    private static final long MEMBERSHIP_KEY_OFFSET = 1L << 31;

    private RowDigest() {}

    /** Returns the term of a row or of a change of it, given its packed key, unscaled quantity and 128-bit cash. */
    public static long computeRowTerm(long key, long quantity, long cashHigh, long cashLow) {
        // 2^64 is congruent to 8.
        long cash = addTerms(reduceUnsigned(reduceSigned(cashHigh) << 3), reduceUnsigned(cashLow));
        return addTerms(
                multiplyResidues(hashKey(key), reduceSigned(quantity)),
                multiplyResidues(hashKey(key + CASH_KEY_OFFSET), cash));
    }

    /** Returns what the existence of a row adds to a membership digest. */
    public static long computeMembershipTerm(long key) {
        return hashKey(key + MEMBERSHIP_KEY_OFFSET);
    }

    /** Returns what an account adds to a membership digest, given its entry in a cut of format 2. */
    public static long computeAccountTerm(byte[] entry, int offset, int length) {
        return Bytes.getLong(Sha256.computeDigest(entry, offset, length), 0) >>> 4;
    }

    public static long addTerms(long left, long right) {
        long difference = left + right - MODULUS;
        return difference + (MODULUS & (difference >> 63));
    }

    public static long subtractTerm(long digest, long term) {
        return addTerms(digest, MODULUS - term);
    }

    /** Returns the sum of the digests of the buckets that form {@code slice}. */
    public static long sumBuckets(long[] bucketDigests, int slice, int sliceCount) {
        long digest = 0;
        for (int bucket = slice; bucket < Slices.BUCKET_COUNT; bucket += sliceCount) {
            digest = addTerms(digest, bucketDigests[bucket]);
        }
        return digest;
    }

    private static long hashKey(long key) {
        return (Slices.mixBits(key) >>> 4) + 1;
    }

    private static long multiplyResidues(long left, long right) {
        long low = left * right;
        return addTerms(low & MODULUS, (Math.multiplyHigh(left, right) << 3) | (low >>> MODULUS_BITS));
    }

    private static long reduceUnsigned(long value) {
        return addTerms(value & MODULUS, value >>> MODULUS_BITS);
    }

    /** A negative value is its unsigned reading minus 2^64. */
    private static long reduceSigned(long value) {
        return subtractTerm(reduceUnsigned(value), 8 & (value >> 63));
    }
}
