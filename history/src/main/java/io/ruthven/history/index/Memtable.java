package io.ruthven.history.index;

import io.ruthven.rows.collection.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The mutable table of the newest entries. It uses ordered linear probing on the top bits of the hash, without
 * wraparound, so its slots are always sorted {@link Entries} with gaps.
 */
final class Memtable {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    /** Keeps the array with its header within a power of two of bytes, which fills garbage collector regions. */
    private static final int HEADER_SLOTS = 4;

    private final long[] slots;
    private final long homeSlotCount;
    private final int capacity;
    private final int[] maxDates;

    private long firstBlock;
    private int blockCount;
    private int entryCount;

    Memtable(int slotCount) {
        slots = new long[Math.max(2 * HEADER_SLOTS, slotCount - HEADER_SLOTS)];
        homeSlotCount = slots.length - 2L - slotCount / 256;
        capacity = slotCount / 2;
        maxDates = new int[Math.min(Entries.MAX_BLOCK_COUNT, capacity)];
        Arrays.fill(maxDates, Run.NO_DATE);
    }

    boolean isEmpty() {
        return blockCount == 0;
    }

    /** Returns whether one more key fits. */
    boolean hasCapacity(long block) {
        return isEmpty() || (hasFreeSlot() && block - firstBlock < maxDates.length);
    }

    void addEntry(long hash, long block, int tradeDate) {
        insertEntry(hash, recordBlock(block, tradeDate));
    }

    /** Adds entries with the block and date of the previous one. Returns the index of the first that does not fit. */
    int addToLastBlock(long[] hashes, int start, int end) {
        int index = start;
        while (index < end && hasFreeSlot()) {
            insertEntry(hashes[index++], blockCount - 1);
        }
        return index;
    }

    void clear() {
        Arrays.fill(slots, 0);
        Arrays.fill(maxDates, 0, blockCount, Run.NO_DATE);

        entryCount = 0;
        blockCount = 0;
    }

    /** Tests three slots at once. The length of a probe is unpredictable, but nearly all end within these. */
    boolean mayContain(long hash) {
        int index = getHomeSlot(hash);
        return hasFingerprint(index, hash)
                || hasFingerprint(index + 1, hash)
                || hasFingerprint(index + 2, hash)
                || isBelow(index + 2, hash);
    }

    void findCandidates(long hash, Candidates candidates) {
        if (mayContain(hash)) {
            scanSlots(hash, candidates);
        }
    }

    /** Does {@link #findCandidates} on any thread, also while the owner inserts. */
    void scanSlots(long hash, Candidates candidates) {
        long fingerprint = Entries.getFingerprint(hash);
        for (int index = getHomeSlot(hash); ; index++) {
            long entry = (long) SLOT.getAcquire(slots, index);
            if (entry == 0 || Entries.getFingerprint(entry) > fingerprint) {
                return;
            }
            if (Entries.getFingerprint(entry) == fingerprint) {
                candidates.addBlock(firstBlock + Entries.getBlockIndex(entry));
            }
        }
    }

    /** Loads the first three slots of each probe. The caller consumes the result so that the compiler keeps the loads. */
    long prefetch(long[] hashes, int count) {
        long sum = Prefetch.loadRange(hashes, 0, count);
        for (int i = 0; i < count; i++) {
            int index = getHomeSlot(hashes[i]);
            sum += slots[index] + slots[index + 2];
        }
        return sum;
    }

    int getCapacity() {
        return capacity;
    }

    int getEntryCount() {
        return entryCount;
    }

    long[] getSlots() {
        return slots;
    }

    long getFirstBlock() {
        return firstBlock;
    }

    int[] copyMaxDates() {
        return Arrays.copyOf(maxDates, blockCount);
    }

    /** The last slot stays empty, which ends every probe. */
    private boolean hasFreeSlot() {
        return entryCount < capacity && slots[slots.length - 2] == 0;
    }

    /** Copies each displaced entry before overwriting it, so that a concurrent ascending scan misses none. */
    private void insertEntry(long hash, int blockIndex) {
        entryCount++;
        long entry = Entries.encodeEntry(hash, blockIndex);
        long[] table = slots;
        int homeSlot = getHomeSlot(hash);
        int index = homeSlot;
        while (table[index] != 0) {
            index++;
        }
        for (; index > homeSlot && Long.compareUnsigned(entry, table[index - 1]) < 0; index--) {
            SLOT.setRelease(table, index, table[index - 1]);
        }
        SLOT.setRelease(table, index, entry);
    }

    /** Returns the index of {@code block} within this table. Block numbers never decrease. */
    private int recordBlock(long block, int tradeDate) {
        if (isEmpty()) {
            firstBlock = block;
        }
        int blockIndex = (int) (block - firstBlock);
        blockCount = blockIndex + 1;
        maxDates[blockIndex] = Math.max(maxDates[blockIndex], Math.max(tradeDate, Run.NO_DATE + 1));
        return blockIndex;
    }

    private boolean hasFingerprint(int index, long hash) {
        return Entries.getFingerprint(slots[index] ^ hash) == 0;
    }

    /** Subtracting 1 turns an empty slot into the largest value, so one comparison ends a search. */
    private boolean isBelow(int index, long hash) {
        return Long.compareUnsigned(slots[index] - 1, Entries.getFingerprint(hash) << Entries.BLOCK_BITS) < 0;
    }

    private int getHomeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * homeSlotCount) >>> Integer.SIZE);
    }
}
