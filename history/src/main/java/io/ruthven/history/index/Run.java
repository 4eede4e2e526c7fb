package io.ruthven.history.index;

import java.util.function.ToIntFunction;

/**
 * A stream of 64-bit entries in ascending unsigned order: a fingerprint, then one more than the index of a block in the
 * run's {@link BlockRange}. Zeros are gaps.
 */
final class Run {
    static final int BLOCK_BITS = Long.SIZE - Layout.FINGERPRINT_BITS;
    static final int MAX_BLOCK_COUNT = (1 << BLOCK_BITS) - 1;

    private final BlockRange blockRange;
    private final long[] entries;
    private final ToIntFunction<long[]> refiller;
    private int index;
    private int limit;

    /**
     * Starts with the first {@code limit} of {@code entries}. After those, {@code refiller} stores further ones in that
     * array and returns their count, which is 0 at the end.
     */
    Run(BlockRange blockRange, long[] entries, int limit, ToIntFunction<long[]> refiller) {
        this.blockRange = blockRange;
        this.entries = entries;
        this.limit = limit;
        this.refiller = refiller;
    }

    static Run fromMemtable(Memtable memtable) {
        return new Run(memtable.copyBlockRange(), memtable.getSlots(), memtable.getSlots().length, entries -> 0);
    }

    static long encodeEntry(long hash, int blockIndex) {
        return (hash & ~(long) MAX_BLOCK_COUNT) | (blockIndex + 1);
    }

    static int getBlockIndex(long entry) {
        return ((int) entry & MAX_BLOCK_COUNT) - 1;
    }

    BlockRange getBlockRange() {
        return blockRange;
    }

    /** Consumes the entries up to the end of {@code slice}. */
    void drainInto(Slice slice) {
        long lastFingerprint = slice.getLastFingerprint();
        long firstBlock = blockRange.firstBlock();
        do {
            for (int i = index; i < limit; i++) {
                long entry = entries[i];
                if (entry >>> BLOCK_BITS > lastFingerprint) {
                    index = i;
                    return;
                }
                if (entry != 0) {
                    slice.addEntry(entry >>> BLOCK_BITS, firstBlock + getBlockIndex(entry));
                }
            }
            index = 0;
            limit = refiller.applyAsInt(entries);
        } while (limit > 0);
    }
}
