package io.ruthven.history.index;

import io.ruthven.state.collection.Prefetch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The mutable table of the newest entries. It uses ordered linear probing on the top bits of the hash, without
 * wraparound, so its slots are always sorted {@link Entries} with gaps. It also collects the counter ranges of its
 * blocks for the index file, but lookups find those in the {@link CounterTable}.
 */
final class Memtable {
    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    /** Keeps the array with its header within a power of two of bytes, which fills garbage collector regions. */
    private static final int HEADER_SLOTS = 4;

    private static final int SLOTS_PER_RANGE = 16;
    private static final int SLOTS_PER_COUNTER_BOUND = 256;

    private final long[] slots;
    private final long homeSlotCount;
    private final int capacity;
    private final int[] maxDates;
    private final CounterRanges ranges;

    /** Exceeds the counter of every entry whose series maps to it, so a probe for a later counter reads no slot. */
    private final char[] counterBounds;

    private long firstBlock;
    private int blockCount;
    private int entryCount;

    Memtable(int slotCount) {
        slots = new long[Math.max(2 * HEADER_SLOTS, slotCount - HEADER_SLOTS)];
        homeSlotCount = slots.length - 2L - slotCount / 256;
        capacity = slotCount / 2;
        maxDates = new int[Math.min(Entries.MAX_BLOCK_COUNT, capacity)];
        int maxRangeCount = Math.max(1, slots.length / SLOTS_PER_RANGE);
        ranges = new CounterRanges(new long[CounterRanges.WORDS_PER_RANGE * maxRangeCount], 0);
        counterBounds = new char[Math.max(1, slotCount / SLOTS_PER_COUNTER_BOUND)];
        Arrays.fill(maxDates, Run.NO_DATE);
    }

    boolean isEmpty() {
        return blockCount == 0;
    }

    /** Returns whether one more key fits. */
    boolean hasCapacity(long block) {
        return isEmpty() || (hasFreeSlot() && block - firstBlock < maxDates.length && !ranges.isFull());
    }

    void addEntry(long hash, long block, int tradeDate) {
        if (KeyHasher.hasCounter(hash)) {
            int boundIndex = getBoundIndex(hash);
            counterBounds[boundIndex] = (char) Math.max(counterBounds[boundIndex], KeyHasher.getCounter(hash) + 1);
        }
        insertEntry(hash, recordBlock(block, tradeDate));
    }

    /**
     * Adds entries with the block and date of the previous one, until a key has a counter or does not fit. Returns the
     * index of that key.
     */
    int addToLastBlock(long[] hashes, int start, int end) {
        int index = start;
        while (index < end && !KeyHasher.hasCounter(hashes[index]) && hasFreeSlot()) {
            insertEntry(hashes[index++], blockCount - 1);
        }
        return index;
    }

    void addRange(long hash, long block, int tradeDate) {
        ranges.addRange(hash, recordBlock(block, tradeDate));
    }

    void clear() {
        Arrays.fill(slots, 0);
        Arrays.fill(maxDates, 0, blockCount, Run.NO_DATE);
        Arrays.fill(counterBounds, (char) 0);
        ranges.clear();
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
        if (!isAboveCounterBound(hash) && mayContain(hash)) {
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
            if (!isAboveCounterBound(hashes[i])) {
                int index = getHomeSlot(hashes[i]);
                sum += slots[index] + slots[index + 2];
            }
        }
        return sum;
    }

    /** Returns true only if no entry has this key or a later counter of its series. */
    boolean isAboveCounterBound(long hash) {
        return KeyHasher.hasCounter(hash) && KeyHasher.getCounter(hash) >= counterBounds[getBoundIndex(hash)];
    }

    int getEntryCount() {
        return entryCount;
    }

    long[] getSlots() {
        return slots;
    }

    CounterRanges getRanges() {
        return ranges;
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

    private int getBoundIndex(long hash) {
        return (int) (KeyHasher.getSeriesHash(hash) >>> Integer.SIZE) & (counterBounds.length - 1);
    }

    private int getHomeSlot(long hash) {
        return (int) (((hash >>> Integer.SIZE) * homeSlotCount) >>> Integer.SIZE);
    }
}
