package io.ruthven.loadgen.workload;

/**
 * Which sequence numbers of a source are cancels or corrections, and of which fills. No two have the same original.
 *
 * @param percent their share of all commands
 */
public record AmendmentMix(int percent, OriginalAge originalAge) {
    public static final AmendmentMix NONE = new AmendmentMix(0, OriginalAge.RECENT);

    /** Leaves at least two fills for each amendment, which {@link OriginalAge#ANY} needs. */
    public static final int MAX_PERCENT = 33;

    static final long NO_ORIGINAL = -1;

    private static final int RECENT_BLOCK_LENGTH = 512;

    /** How long before its amendment a fill was sent. */
    public enum OriginalAge {
        /** Within the time of the source's last 1,024 amendments. */
        RECENT,
        /** Anywhere in the earlier part of the run: its age is 0 to 75% of the run so far. */
        ANY
    }

    public AmendmentMix {
        if (percent < 0 || percent > MAX_PERCENT) {
            throw new IllegalArgumentException("amendments is %d; expected 0 to %d".formatted(percent, MAX_PERCENT));
        }
    }

    /** Returns the lower sequence number that {@code sequence} amends, which is no amendment's, or {@link #NO_ORIGINAL}. */
    long findAmendedSequence(long seed, long sequence) {
        long index = sequence * percent / 100;
        if ((sequence + 1) * percent / 100 == index || index < RECENT_BLOCK_LENGTH) {
            return NO_ORIGINAL;
        }
        // Blocks are aligned, so an odd factor and an offset permute the indexes of each.
        long blockLength = originalAge == OriginalAge.RECENT ? RECENT_BLOCK_LENGTH : Long.highestOneBit(index);
        long blockStart = index & -blockLength;
        long bits = RandomBits.getLong(seed, blockStart);
        long permutedIndex = blockStart + ((index * (bits | 1) + (bits >>> 32)) & (blockLength - 1));
        int fillPercent = 100 - percent;
        long fillIndex = originalAge == OriginalAge.RECENT
                ? (permutedIndex - RECENT_BLOCK_LENGTH) * fillPercent / percent
                : permutedIndex * fillPercent / (2L * percent);
        return fillIndex * 100 / fillPercent;
    }
}
