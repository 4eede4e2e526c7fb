package io.ruthven.history.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.ruthven.protocol.Bytes;

/**
 * Hashes keys. If a key ends in four decimal digits, their number is added to the hash of the rest, in steps that keep
 * the top 48 bits evenly distributed. Index files store these hashes, so the function is part of their format.
 *
 * <p>The seed is secret, so a client cannot compute colliding keys. A collision costs a read, never a wrong answer.
 */
public final class KeyHasher {
    /** The difference between the hashes of consecutive counters: the golden ratio above 1 in the low 16 bits. */
    static final long COUNTER_STEP = 0x9E37_79B9_7F4B_0001L;

    private static final int COUNTER_DIGITS = 4;
    private static final long COUNTER_MASK = 0xFFFF;
    private static final long NO_COUNTER_FLAG = 0x8000;

    private final Hasher64 hasher;

    public KeyHasher(long seed) {
        hasher = Hashing.komihash5_0(seed);
    }

    public long hashKey(byte[] key, int offset, int length) {
        int seriesLength = length - COUNTER_DIGITS;
        int digits = seriesLength < 0 ? -1 : Bytes.getInt(key, offset + seriesLength) ^ 0x30303030;
        boolean hasCounter = ((digits | (digits + 0x06060606)) & 0xF0F0F0F0) == 0;
        long hash = hasher.hashBytesToLong(key, offset, hasCounter ? seriesLength : length);
        return hasCounter ? (hash & ~COUNTER_MASK) + combineDigits(digits) * COUNTER_STEP : hash | NO_COUNTER_FLAG;
    }

    /** Converts four bytes of 0 to 9, of which the lowest is the most significant, to their number. */
    private static int combineDigits(int digits) {
        int pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF;
        return (pairs & 0xFF) * 100 + (pairs >>> 16);
    }
}
