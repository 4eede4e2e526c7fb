package io.ruthven.loadgen.workload;

/** Samples ranks from a Zipf distribution with exponent 1 by interpolating its inverse distribution function. */
final class ZipfSampler {
    private static final int INDEX_BITS = 10;
    private static final double EULER_GAMMA = 0.5772156649015329;

    /** 8 KiB, so that a sample causes no cache miss. An alias table would cause one per sample. */
    private final double[] quantiles = new double[(1 << INDEX_BITS) + 1];

    private final int maxRank;

    ZipfSampler(int rankCount) {
        maxRank = rankCount - 1;
        // The harmonic number H(k) is within 0.1% of gamma + ln(x + 1 / (24 x)), where x = k + 1/2.
        double upperBound = rankCount + 0.5;
        double totalWeight = EULER_GAMMA + StrictMath.log(upperBound + 1 / (24 * upperBound));
        for (int index = 0; index < quantiles.length; index++) {
            double estimate = StrictMath.exp(totalWeight * index / (1 << INDEX_BITS) - EULER_GAMMA);
            quantiles[index] = Math.max(0, estimate - 1 / (24 * estimate) - 0.5);
        }
    }

    /** Returns a zero-based rank for 64 uniformly random bits. */
    int sampleRank(long bits) {
        int index = (int) (bits >>> (Long.SIZE - INDEX_BITS));
        double fraction = ((bits << INDEX_BITS) >>> 11) * 0x1p-53;
        return Math.min(maxRank, (int) (quantiles[index] + fraction * (quantiles[index + 1] - quantiles[index])));
    }
}
