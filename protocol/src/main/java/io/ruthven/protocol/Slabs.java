package io.ruthven.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** Arrays that fill one heap region of {@code bin/jvm/server.options}, so that the collector never copies them. */
public final class Slabs {
    private static final int REGION_BYTES = 4 << 20;

    /** The region, less the array header. A shorter array would make the collector write a filler behind it. */
    public static final int BYTES = REGION_BYTES - 16;

    private static final AtomicLong ALLOCATED_BYTES = new AtomicLong();

    private Slabs() {}

    /** Extends {@code byteCount} to the end of its last region, if an array of that length gets regions of its own. */
    public static int roundUpLength(int byteCount) {
        int filledLength = (byteCount - 1) / REGION_BYTES * REGION_BYTES + BYTES;
        return byteCount <= REGION_BYTES / 2 ? byteCount : Math.max(byteCount, filledLength);
    }

    /**
     * G1 writes the array header under a lock that every allocating thread soon needs, and in untouched memory that write
     * takes up to 10 ms. Threads that grow their pools therefore queue here, and not ahead of the sequencer at that lock.
     */
    public static synchronized byte[] allocateSlab() {
        ALLOCATED_BYTES.addAndGet(REGION_BYTES);
        return new byte[BYTES];
    }

    /** Returns the size of all slabs that this process has ever allocated. */
    public static long getAllocatedBytes() {
        return ALLOCATED_BYTES.get();
    }
}
