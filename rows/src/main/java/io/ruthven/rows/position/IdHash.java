package io.ruthven.rows.position;

/** Spreads sparse or patterned IDs, such as multiples of 1,000, uniformly. */
public final class IdHash {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private IdHash() {}

    /** Returns a non-negative hash of {@code id}. */
    public static int hash(long id) {
        long mixed = id * GOLDEN_RATIO;
        return (int) (((mixed ^ (mixed >>> 32)) * GOLDEN_RATIO) >>> 33);
    }
}
