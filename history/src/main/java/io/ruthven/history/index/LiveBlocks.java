package io.ruthven.history.index;

import java.util.List;

/** A bit set of the blocks that hold a record of an open trade date. */
final class LiveBlocks {
    private final long baseBlock;
    private final long[] words;

    /** Collects the live blocks of {@code ranges}, which is ascending and not empty. */
    LiveBlocks(List<BlockRange> ranges) {
        baseBlock = ranges.get(0).firstBlock();
        words = new long[Math.toIntExact((ranges.get(ranges.size() - 1).getEndBlock() - baseBlock) / Long.SIZE + 1)];
        for (BlockRange range : ranges) {
            for (int i = 0; i < range.maxDates().length; i++) {
                if (range.isLive(i)) {
                    long bit = range.firstBlock() + i - baseBlock;
                    words[(int) (bit >>> 6)] |= 1L << bit;
                }
            }
        }
    }

    boolean containsBlock(long block) {
        long bit = block - baseBlock;
        return bit >>> 6 < words.length && (words[(int) (bit >>> 6)] & (1L << bit)) != 0;
    }
}
