package io.ruthven.server.read;

/**
 * The memory and time that a server gives to paged reads. See journal/design/paged-reads.md.
 *
 * @param maxKeptBytes the pages of all reads. A read that would exceed it fails
 * @param readAheadBytes how far one read is encoded ahead of its client. An answer that fits releases its snapshots at once
 * @param maxCopiedBytes once writes have copied this much for an open snapshot, the rest of its answer is encoded
 * @param idleTimeoutNs a read without a request for this long is dropped
 */
public record ReadLimits(long maxKeptBytes, long readAheadBytes, long maxCopiedBytes, long idleTimeoutNs) {
    private static final int HEAP_DIVISOR = 8;
    private static final long MAX_READ_AHEAD_BYTES = 32 << 20;

    public static ReadLimits fromHeap(long idleTimeoutNs) {
        long maxKeptBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
        long readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, maxKeptBytes / 4);
        return new ReadLimits(maxKeptBytes, readAheadBytes, readAheadBytes, idleTimeoutNs);
    }
}
