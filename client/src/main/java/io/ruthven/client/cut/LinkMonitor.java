package io.ruthven.client.cut;

import java.util.List;

/**
 * Tells a slow link from a stalled replica, by the bytes of incomplete responses. On a slow link a repeated request only
 * takes bandwidth from the original. Not thread-safe.
 */
final class LinkMonitor {
    private static final long SILENCE_TIMEOUT_NS = 1_000_000_000;

    /** A part, or all parts together, arriving at 2.5 MB/s show that the client's own link has room for repeats. */
    private static final long FAST_NS_PER_BYTE = 400;

    private static final int MIN_MEASURED_BYTES = 64 << 10;

    private final List<? extends CutStream> streams;
    private final int[] partialByteCounts;
    private long tickNs;
    private long firstBytesNs;
    private long lastBytesNs;
    private long partByteCount;
    private boolean hasPartialBytes;
    private boolean isFast;

    LinkMonitor(List<? extends CutStream> streams) {
        this.streams = streams;
        partialByteCounts =
                streams.stream().mapToInt(CutStream::getPartialByteCount).toArray();
    }

    /** Returns whether an incomplete response has received bytes since the previous call. */
    boolean pollProgress(long nowNs) {
        tickNs = nowNs;
        boolean hasProgress = false;
        for (int index = 0; index < partialByteCounts.length; index++) {
            int byteCount = streams.get(index).getPartialByteCount();
            hasProgress |= byteCount > 0 && byteCount != partialByteCounts[index];
            partialByteCounts[index] = byteCount;
        }
        if (hasProgress) {
            recordFirstBytes();
            hasPartialBytes = true;
            lastBytesNs = nowNs;
        }
        return hasProgress;
    }

    /** Returns the time of the last {@link #pollProgress} call. */
    long getTickNs() {
        return tickNs;
    }

    void recordPart(int byteCount, long requestNs) {
        recordFirstBytes();
        partByteCount += byteCount;
        isFast |= isFastTransfer(byteCount, requestNs) || isFastTransfer(partByteCount, firstBytesNs);
    }

    private void recordFirstBytes() {
        if (!hasPartialBytes && partByteCount == 0) {
            firstBytesNs = tickNs;
        }
    }

    private boolean isFastTransfer(long byteCount, long startNs) {
        return byteCount >= MIN_MEASURED_BYTES && tickNs - startNs <= byteCount * FAST_NS_PER_BYTE;
    }

    boolean isFast() {
        return isFast;
    }

    boolean isSlow() {
        return !isFast && hasPartialBytes && tickNs - lastBytesNs < SILENCE_TIMEOUT_NS;
    }
}
