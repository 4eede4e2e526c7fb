package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A small direct-mapped cache of blocks that lookups read from disk. Replayed fills arrive in their original order, so
 * one read serves all the lookups in a block. Belongs to the owner's thread.
 */
final class ColdBlocks {
    private static final int MAX_SLOT_COUNT = 256;

    private static final class Slot {
        final long block;
        final byte[] bytes;
        final CompletableFuture<byte[]> loaded = new CompletableFuture<>();

        /** Set once no read and no callback uses {@link #bytes}. */
        boolean reusable;

        Slot(long block, byte[] bytes) {
            this.block = block;
            this.bytes = bytes;
        }
    }

    private final Executor owner;
    private final Executor readers;
    private final SegmentFiles segments;
    private final Slot[] slots;
    private final Deque<byte[]> spareBuffers = new ArrayDeque<>();

    ColdBlocks(HistorySettings settings, BackgroundReads reads, SegmentFiles segments) {
        this.owner = reads.owner();
        this.readers = reads.readers();
        this.segments = segments;
        this.slots = new Slot[Math.min(MAX_SLOT_COUNT, settings.bufferBytes() / BLOCK_BYTES)];
    }

    boolean containsBlock(long block) {
        Slot slot = slots[getSlotIndex(block)];
        return slot != null && slot.block == block && slot.loaded.isDone() && !slot.loaded.isCompletedExceptionally();
    }

    /** Returns the block's bytes, which are valid until the next call. Blocks for the read on a cache miss. */
    byte[] readBlock(long block) {
        Slot slot = slots[getSlotIndex(block)];
        if (!containsBlock(block)) {
            slot = replaceSlot(block);
            readInto(slot);
            completeSlot(slot);
        }
        return slot.bytes;
    }

    /** Returns the block's bytes, which are valid only in a callback that the caller attaches at once. */
    CompletableFuture<byte[]> readBlockAsync(long block) {
        Slot cached = slots[getSlotIndex(block)];
        if (cached != null && cached.block == block && !cached.loaded.isCompletedExceptionally()) {
            return cached.loaded;
        }
        Slot slot = replaceSlot(block);
        slots[getSlotIndex(block)] = slot;
        readers.execute(() -> {
            try {
                readInto(slot);
            } catch (CorruptFileException e) {
                owner.execute(() -> slot.loaded.completeExceptionally(e));
                return;
            }
            owner.execute(() -> completeSlot(slot));
        });
        return slot.loaded;
    }

    /** Returns an array for one block, which the caller owns until it passes it to {@link #addBlock}. */
    byte[] takeBuffer() {
        byte[] buffer = spareBuffers.poll();
        return buffer != null ? buffer : new byte[BLOCK_BYTES];
    }

    /** Caches a block that the caller has read. */
    void addBlock(long block, byte[] bytes) {
        evictSlot(block);
        completeSlot(new Slot(block, bytes));
    }

    private int getSlotIndex(long block) {
        return (int) (block % slots.length);
    }

    /** Evicts the slot that {@code block} maps to and returns a new one, which is not yet in the cache. */
    private Slot replaceSlot(long block) {
        evictSlot(block);
        return new Slot(block, takeBuffer());
    }

    private void evictSlot(long block) {
        Slot evicted = slots[getSlotIndex(block)];
        slots[getSlotIndex(block)] = null;
        if (evicted != null && evicted.reusable && spareBuffers.size() < slots.length) {
            spareBuffers.push(evicted.bytes);
        }
    }

    private void readInto(Slot slot) {
        if (!segments.readBlocks(slot.block, 1, slot.bytes)) {
            // A deleted segment held closed dates only, so for a lookup it equals a block without records.
            Arrays.fill(slot.bytes, (byte) 0);
        }
    }

    private void completeSlot(Slot slot) {
        slots[getSlotIndex(slot.block)] = slot;
        slot.loaded.complete(slot.bytes);
        slot.reusable = true;
    }
}
