package io.ruthven.rows.position;

import io.ruthven.protocol.Slabs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Allocates the pages of one thread's tables and recycles them once no snapshot can see them, so copy-on-write creates
 * no garbage. It grows by up to 4 MiB at a time, so small tables should share one. Not thread-safe.
 *
 * <p>Each snapshot ends an epoch. A page of the live table is visible to exactly the open snapshots whose epoch is at
 * least the epoch in which the page was allocated. A snapshot of one table therefore pins the pages of all.
 */
public final class PagePool {
    private static final int MAX_PAGES_PER_SLAB = Slabs.BYTES / Page.BYTES;

    /** Slabs grow by a factor of 4 from one page, so this many hold 85 pages. */
    private static final int SMALL_SLAB_COUNT = 4;

    /** With fewer free pages, {@link #releaseFreeSlabs} does nothing. */
    static final int MIN_RELEASABLE_PAGE_COUNT = 2 * MAX_PAGES_PER_SLAB;

    /** One step of {@link #releaseFreeSlabs} copies at most this many slabs, which takes about 10 ms. */
    private static final int MAX_RELEASED_SLAB_COUNT = 8;

    /** Keeps the pages of one snapshot from being recycled. */
    static final class Pin {
        private final long epoch;
        /** Pairs of page ID and allocation epoch, for replaced pages that no newer snapshot sees. */
        private final LongStack retiredPages = new LongStack();

        private volatile boolean released;

        private final AtomicLong poolCopyCount;
        private final long initialCopyCount;

        private Pin(long epoch, AtomicLong poolCopyCount) {
            this.epoch = epoch;
            this.poolCopyCount = poolCopyCount;
            initialCopyCount = poolCopyCount.get();
        }

        /** Returns an upper bound on the pages that this pin retains. May be called on any thread. */
        long countCopiedPages() {
            return poolCopyCount.get() - initialCopyCount;
        }

        /** May be called on any thread. */
        void release() {
            released = true;
        }
    }

    private final LongStack freePages = new LongStack();
    private final List<Pin> pins = new ArrayList<>();
    private final AtomicLong copyCount = new AtomicLong();
    private byte[][] slabs = new byte[0][];
    private long epoch = 1;
    private long newestPinnedEpoch;
    private volatile long allocatedBytes;

    /** Returns the size of all slabs that this pool has ever allocated. May be called on any thread. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    byte[] getSlab(int pageId) {
        return slabs[Page.getSlabIndex(pageId)];
    }

    /** Returns the current slabs. A change replaces the array, so a snapshot may keep it. */
    byte[][] getSlabs() {
        return slabs;
    }

    long getEpoch() {
        return epoch;
    }

    int getFreePageCount() {
        return freePages.size;
    }

    boolean hasPins() {
        return newestPinnedEpoch != 0;
    }

    boolean isPinned(long allocationEpoch) {
        return allocationEpoch <= newestPinnedEpoch;
    }

    /** Returns whether {@code pageCount} pages are available without a slab that takes over 100 microseconds to zero. */
    boolean canAllocateQuickly(int pageCount) {
        return freePages.size >= pageCount || slabs.length < SMALL_SLAB_COUNT;
    }

    /** Returns a page with arbitrary contents. */
    int allocatePage() {
        if (freePages.isEmpty()) {
            addSlab();
        }
        return (int) freePages.pop();
    }

    int copyPage(int pageId) {
        int copyId = allocatePage();
        copyCount.lazySet(copyCount.get() + 1);
        System.arraycopy(getSlab(pageId), Page.getBase(pageId), getSlab(copyId), Page.getBase(copyId), Page.BYTES);
        return copyId;
    }

    /** Takes back a page that has left the live table. It is reused once no snapshot can see it. */
    void retirePage(int pageId, long allocationEpoch) {
        retirePage(pageId, allocationEpoch, pins.size() - 1);
    }

    private void retirePage(int pageId, long allocationEpoch, int pinIndex) {
        if (pinIndex >= 0 && allocationEpoch <= pins.get(pinIndex).epoch) {
            LongStack retiredPages = pins.get(pinIndex).retiredPages;
            retiredPages.push(pageId);
            retiredPages.push(allocationEpoch);
        } else {
            freePages.push(pageId);
        }
    }

    Pin pinPages() {
        newestPinnedEpoch = epoch++;
        Pin pin = new Pin(newestPinnedEpoch, copyCount);
        pins.add(pin);
        return pin;
    }

    /** Frees the pages that only released snapshots could see. */
    void reclaimPages() {
        for (int index = pins.size() - 1; index >= 0; index--) {
            if (pins.get(index).released) {
                LongStack retiredPages = pins.remove(index).retiredPages;
                while (!retiredPages.isEmpty()) {
                    long allocationEpoch = retiredPages.pop();
                    retirePage((int) retiredPages.pop(), allocationEpoch, index - 1);
                }
            }
        }
        newestPinnedEpoch = pins.isEmpty() ? 0 : pins.get(pins.size() - 1).epoch;
    }

    /**
     * Gives the last slabs to the collector, as far as the free pages of the others can hold their rows and one slab
     * more. Does nothing while a snapshot is open. The pool must have only one table.
     *
     * @param pageVisitor replaces the ID of each page of the live table with the result of its argument
     */
    void releaseFreeSlabs(Consumer<IntUnaryOperator> pageVisitor) {
        int releasedCount = Math.min(MAX_RELEASED_SLAB_COUNT, freePages.size / MAX_PAGES_PER_SLAB - 1);
        if (hasPins() || releasedCount <= 0) {
            return;
        }
        int keptCount = slabs.length - releasedCount;
        // The lowest free pages are taken first, so that a later step need not move a page again.
        int firstReleasedId = Page.getId(keptCount, 0);
        long[] keptIds = Arrays.stream(freePages.values, 0, freePages.size)
                .filter(pageId -> pageId < firstReleasedId)
                .sorted()
                .toArray();
        freePages.size = 0;
        for (int index = keptIds.length - 1; index >= 0; index--) {
            freePages.push(keptIds[index]);
        }
        pageVisitor.accept(pageId -> pageId < firstReleasedId ? pageId : copyPage(pageId));
        slabs = Arrays.copyOf(slabs, keptCount);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes.
    private void addSlab() {
        int slabIndex = slabs.length;
        int pageCount = slabIndex == 0 ? 1 : Math.min(MAX_PAGES_PER_SLAB, 4 * slabs[slabIndex - 1].length / Page.BYTES);
        slabs = Arrays.copyOf(slabs, slabIndex + 1);
        slabs[slabIndex] = pageCount == MAX_PAGES_PER_SLAB ? Slabs.allocateSlab() : new byte[pageCount * Page.BYTES];
        allocatedBytes += slabs[slabIndex].length;
        for (int index = pageCount - 1; index >= 0; index--) {
            freePages.push(Page.getId(slabIndex, index));
        }
    }

    private static final class LongStack {
        private long[] values = new long[4];
        private int size;

        boolean isEmpty() {
            return size == 0;
        }

        void push(long value) {
            if (size == values.length) {
                values = Arrays.copyOf(values, size * 2);
            }
            values[size++] = value;
        }

        long pop() {
            return values[--size];
        }
    }
}
