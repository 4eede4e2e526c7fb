package io.ruthven.history.index;

import static io.ruthven.history.index.Run.BLOCK_BITS;

import java.util.Arrays;

/**
 * The mutable table of the newest entries. It uses ordered linear probing on the top bits of the hash, without
 * wraparound, so its slots are always a sorted {@link Run} with gaps and never need sorting.
 */
public final class Memtable {
    /** Keeps the array with its header within a power of two of bytes, which fills garbage collector regions. */
    private static final int HEADER_SLOTS = 4;

    private final long[] slots;
    private final long homeSlotCount;
    private final int capacity;
    private final int[] maxDates;
    private long firstBlock;
    private int blockCount;
    private int entryCount;

    public Memtable(int slotCount) {
        slots = new long[Math.max(2 * HEADER_SLOTS, slotCount - HEADER_SLOTS)];
        homeSlotCount = slots.length - 2L - slotCount / 256;
        capacity = slotCount / 2;
        maxDates = new int[Math.min(Run.MAX_BLOCK_COUNT, capacity)];
        Arrays.fill(maxDates, BlockRange.NO_ENTRIES);
    }

    /** Returns whether one more entry fits. The last slot stays empty, which ends every probe. */
    public boolean hasCapacity(long block) {
        return entryCount == 0
                || (entryCount < capacity && block - firstBlock < maxDates.length && slots[slots.length - 2] == 0);
    }

    /** Adds an entry. Block numbers never decrease. */
    public void insert(long hash, long block, int tradeDate) {
        if (entryCount++ == 0) {
            firstBlock = block;
        }
        int blockIndex = (int) (block - firstBlock);
        blockCount = blockIndex + 1;
        maxDates[blockIndex] = Math.max(maxDates[blockIndex], Math.max(tradeDate, BlockRange.NO_ENTRIES + 1));
        long entry = Run.encodeEntry(hash, blockIndex);
        int index = getHomeSlot(hash);
        for (long occupant = slots[index]; occupant != 0; occupant = slots[++index]) {
            long smaller = Long.compareUnsigned(entry, occupant) < 0 ? entry : occupant;
            slots[index] = smaller;
            entry ^= occupant ^ smaller;
        }
        slots[index] = entry;
    }

    public void clear() {
        Arrays.fill(slots, 0);
        Arrays.fill(maxDates, 0, blockCount, BlockRange.NO_ENTRIES);
        entryCount = 0;
        blockCount = 0;
    }

    void findCandidates(long hash, Candidates candidates) {
        long prefix = hash >>> BLOCK_BITS << BLOCK_BITS;
        int index = getHomeSlot(hash);
        // Subtracting 1 turns an empty slot into the largest value, so one comparison ends the search.
        while (Long.compareUnsigned(slots[index] - 1, prefix) < 0) {
            index++;
        }
        for (long entry = slots[index]; (entry ^ hash) >>> BLOCK_BITS == 0 && entry != 0; entry = slots[++index]) {
            candidates.addBlock(firstBlock + Run.getBlockIndex(entry));
        }
    }

    /** Loads the home slots. The caller consumes the result so that the compiler keeps the loads. */
    long prefetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[getHomeSlot(hashes[i])];
        }
        return sum;
    }

    int getEntryCount() {
        return entryCount;
    }

    long[] getSlots() {
        return slots;
    }

    BlockRange copyBlockRange() {
        return new BlockRange(firstBlock, Arrays.copyOf(maxDates, blockCount), entryCount);
    }

    private int getHomeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * homeSlotCount) >>> Integer.SIZE);
    }
}
