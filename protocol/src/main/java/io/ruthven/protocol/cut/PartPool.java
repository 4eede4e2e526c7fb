package io.ruthven.protocol.cut;

import io.ruthven.protocol.Sha256;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Recycles the arrays of large parts, so that a cut causes neither garbage nor page faults. Thread-safe. */
public final class PartPool {
    /** Holds a whole cut of 40 million rows. A pool never exceeds what was once in use. */
    public static final long DEFAULT_MAX_FREE_BYTES = 512 << 20;

    private static final int SIZE_CLASS_BYTES = 32 << 10;

    private final NavigableMap<Integer, ArrayDeque<byte[]>> freeArrays = new TreeMap<>();
    private final long maxFreeBytes;
    private long freeBytes;

    public PartPool(long maxFreeBytes) {
        this.maxFreeBytes = maxFreeBytes;
    }

    /** Copies and hashes a range of {@code source}. */
    public CutPart copyPart(byte[] source, int offset, int length) {
        byte[] bytes = length < SIZE_CLASS_BYTES ? new byte[length] : takeArray(length);
        if (bytes == null) {
            // The slack lets the array be reused while the rows' values grow during the day.
            bytes = new byte[((length + length / 8) / SIZE_CLASS_BYTES + 1) * SIZE_CLASS_BYTES];
        }
        System.arraycopy(source, offset, bytes, 0, length);
        return new CutPart(bytes, length, Sha256.computeDigest(bytes, 0, length));
    }

    /** Takes back the array of a part from {@link #copyPart} that nothing reads any more. */
    public synchronized void recyclePart(CutPart part) {
        byte[] bytes = part.bytes();
        if (bytes.length >= SIZE_CLASS_BYTES && freeBytes + bytes.length <= maxFreeBytes) {
            freeArrays
                    .computeIfAbsent(bytes.length, length -> new ArrayDeque<>())
                    .push(bytes);
            freeBytes += bytes.length;
        }
    }

    /** Returns the smallest array that fits. If none does, discards one, so that outgrown arrays do not accumulate. */
    private synchronized byte @Nullable [] takeArray(int length) {
        Map.Entry<Integer, ArrayDeque<byte[]>> fitting = freeArrays.ceilingEntry(length);
        Map.Entry<Integer, ArrayDeque<byte[]>> sizeClass = fitting != null ? fitting : freeArrays.firstEntry();
        if (sizeClass == null) {
            return null;
        }
        byte[] bytes = sizeClass.getValue().pop();
        if (sizeClass.getValue().isEmpty()) {
            freeArrays.remove(sizeClass.getKey());
        }
        freeBytes -= bytes.length;
        return fitting != null ? bytes : null;
    }
}
