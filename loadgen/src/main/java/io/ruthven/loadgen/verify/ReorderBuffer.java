package io.ruthven.loadgen.verify;

import io.ruthven.loadgen.traffic.AckRing;

/** Sorts acknowledged fills into log order: a growing ring with one slot for each position above the model's. */
final class ReorderBuffer {
    private static final int INITIAL_CAPACITY = 1 << 16;
    private static final int MAX_CAPACITY = 1 << 28;
    private static final int BATCH_SIZE = 256;
    private static final int ROW = 0;
    private static final int QUANTITY = 1;
    private static final int PRICE = 2;
    private static final int REMOVED_QUANTITY = 3;
    private static final int REMOVED_PRICE = 4;
    private static final int FIELD_COUNT = 5;

    private final ReferenceModel model;
    private int capacity = INITIAL_CAPACITY;

    /** A slot is empty if both its quantities are zero. Positions of commands other than fills stay empty. */
    private int[] slots = new int[capacity * FIELD_COUNT];

    private long appliedPosition;
    private long highestPosition;
    private long fillCount;

    ReorderBuffer(ReferenceModel model) {
        this.model = model;
    }

    long getAppliedPosition() {
        return appliedPosition;
    }

    long getFillCount() {
        return fillCount;
    }

    long getHighestPosition() {
        return highestPosition;
    }

    /** Returns false, and adds nothing, if another fill has {@code position} or the model has passed it. */
    boolean addFill(long position, AckRing ring, long sequence) {
        while (position - appliedPosition > capacity) {
            doubleCapacity(position);
        }
        int offset = getOffset(position, capacity);
        if (position <= appliedPosition || hasFill(offset)) {
            return false;
        }
        slots[offset + ROW] = ring.getRow(sequence);
        slots[offset + QUANTITY] = ring.getQuantity(sequence);
        slots[offset + PRICE] = ring.getPrice(sequence);
        slots[offset + REMOVED_QUANTITY] = ring.getRemovedQuantity(sequence);
        slots[offset + REMOVED_PRICE] = ring.getRemovedPrice(sequence);
        highestPosition = Math.max(highestPosition, position);
        fillCount++;
        return true;
    }

    void applyThrough(long position) {
        long lastFillPosition = Math.min(position, highestPosition);
        while (appliedPosition < lastFillPosition) {
            applyBatch(Math.min(lastFillPosition, appliedPosition + BATCH_SIZE));
        }
        appliedPosition = Math.max(appliedPosition, position);
    }

    /** Loads all rows of the batch first, in a branch-free loop, so that their cache misses overlap. */
    private void applyBatch(long lastPosition) {
        for (long position = appliedPosition + 1; position <= lastPosition; position++) {
            model.prefetchRow(slots[getOffset(position, capacity) + ROW]);
        }
        while (appliedPosition < lastPosition) {
            int offset = getOffset(++appliedPosition, capacity);
            if (slots[offset + QUANTITY] != 0) {
                model.applyFill(slots[offset + ROW], slots[offset + QUANTITY], slots[offset + PRICE]);
                slots[offset + QUANTITY] = 0;
            }
            if (slots[offset + REMOVED_QUANTITY] != 0) {
                model.applyFill(slots[offset + ROW], -slots[offset + REMOVED_QUANTITY], slots[offset + REMOVED_PRICE]);
                slots[offset + REMOVED_QUANTITY] = 0;
            }
        }
    }

    private boolean hasFill(int offset) {
        return (slots[offset + QUANTITY] | slots[offset + REMOVED_QUANTITY]) != 0;
    }

    private void doubleCapacity(long newPosition) {
        if (newPosition - appliedPosition > MAX_CAPACITY) {
            throw new VerificationException("position %d is more than %d above the last verified position %d"
                    .formatted(newPosition, MAX_CAPACITY, appliedPosition));
        }
        int[] grown = new int[2 * slots.length];
        for (long position = appliedPosition + 1; position <= highestPosition; position++) {
            System.arraycopy(
                    slots, getOffset(position, capacity), grown, getOffset(position, 2 * capacity), FIELD_COUNT);
        }
        slots = grown;
        capacity *= 2;
    }

    private static int getOffset(long position, int capacity) {
        return ((int) position & (capacity - 1)) * FIELD_COUNT;
    }
}
