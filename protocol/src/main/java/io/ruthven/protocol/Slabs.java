package io.ruthven.protocol;

/** Arrays that fill one heap region of {@code bin/jvm/server.options}, so that the collector never copies them. */
public final class Slabs {
    /** The region, less the array header. A shorter array would make the collector write a filler behind it. */
    public static final int BYTES = (4 << 20) - 16;

    private Slabs() {}

    /**
     * G1 writes the array header under a lock that every allocating thread soon needs, and in untouched memory that write
     * takes up to 10 ms. Threads that grow their pools therefore queue here, and not ahead of the sequencer at that lock.
     */
    public static synchronized byte[] allocateSlab() {
        return new byte[BYTES];
    }
}
