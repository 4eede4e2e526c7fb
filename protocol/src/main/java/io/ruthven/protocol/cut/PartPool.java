package io.ruthven.protocol.cut;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.Slabs;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores large parts one after another in recycled slabs. A cut then causes no garbage and no page faults, and a slab is
 * too large for the collector to copy. Thread-safe.
 */
public final class PartPool {
    /** Holds a whole cut of 40 million rows. A pool never exceeds what was once in use. */
    public static final long DEFAULT_MAX_FREE_BYTES = 512 << 20;

    private static final int MIN_POOLED_BYTES = 16 << 10;

    private record Allocation(byte[] slab, int offset) {}

    private final ArrayDeque<byte[]> freeSlabs = new ArrayDeque<>();

    /** Keys are weak because a caller need not recycle its parts. */
    private final Map<byte[], Integer> partCounts = new WeakHashMap<>();

    private final long maxFreeSlabCount;
    private byte[] openSlab = new byte[0];
    private int openOffset;

    public PartPool(long maxFreeBytes) {
        maxFreeSlabCount = maxFreeBytes / Slabs.BYTES;
    }

    /** Grows the pool, with its slabs in use, to {@code byteCount} bytes, so that a cut does not wait for page faults. */
    public void reserveSlabs(long byteCount) {
        while (canGrowWithin(byteCount)) {
            addSlab(Slabs.allocateSlab());
        }
    }

    /** Copies and hashes a range of {@code source}. */
    public CutPart copyPart(byte[] source, int offset, int length) {
        if (length < MIN_POOLED_BYTES || length > CutPart.MAX_BYTES) {
            return CutPart.of(Arrays.copyOfRange(source, offset, offset + length));
        }
        Allocation allocation = tryAllocate(length);
        while (allocation == null) {
            addSlab(Slabs.allocateSlab()); // Zeroed outside the lock.
            allocation = tryAllocate(length);
        }
        System.arraycopy(source, offset, allocation.slab, allocation.offset, length);
        return new CutPart(allocation.slab, allocation.offset, length, Sha256.computeDigest(source, offset, length));
    }

    /** Takes back a part from {@link #copyPart} that nothing reads any more. Call this at most once per part. */
    public synchronized void recyclePart(CutPart part) {
        byte[] slab = part.bytes();
        Integer partCount = partCounts.remove(slab);
        if (partCount == null) {
            return;
        }
        if (partCount > 1) {
            partCounts.put(slab, partCount - 1);
        } else if (slab == openSlab) {
            openOffset = 0;
        } else if (freeSlabs.size() < maxFreeSlabCount) {
            freeSlabs.push(slab);
        }
    }

    private synchronized boolean canGrowWithin(long byteCount) {
        return freeSlabs.size() < maxFreeSlabCount && freeSlabs.size() + partCounts.size() < byteCount / Slabs.BYTES;
    }

    private synchronized void addSlab(byte[] slab) {
        freeSlabs.push(slab);
    }

    private synchronized @Nullable Allocation tryAllocate(int length) {
        if (openOffset + length > openSlab.length) {
            if (freeSlabs.isEmpty()) {
                return null;
            }
            openSlab = freeSlabs.pop();
            openOffset = 0;
        }
        partCounts.merge(openSlab, 1, Integer::sum);
        openOffset += length;
        return new Allocation(openSlab, openOffset - length);
    }
}
