package io.ruthven.loadgen.workload;

/** Random access to SplitMix64 streams. */
public final class RandomBits {
    private RandomBits() {}

    /** Returns element {@code index} of the stream {@code seed}. For one seed, this is a bijection. */
    public static long getLong(long seed, long index) {
        long bits = seed + (index + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Maps the high bits of {@code bits} uniformly to the range 0 to {@code bound - 1}. */
    public static long scaleToBound(long bits, long bound) {
        return Math.multiplyHigh(bits >>> 1, bound << 1);
    }

    /** Maps the high bits of {@code bits} to a log-uniform value from {@code min} to {@code max}. */
    static long scaleLogUniform(long bits, long min, long max) {
        return (long) (min * StrictMath.pow((double) max / min, (bits >>> 11) * 0x1p-53));
    }
}
