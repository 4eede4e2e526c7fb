package io.ruthven.storage.log;

import io.ruthven.consensus.LogEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ring of the newest entries, ending at the log's last index. */
final class TailCache {
    private @Nullable LogEntry[] ring = new LogEntry[16];
    private long firstIndex;
    private int entryCount;
    private long byteCount;

    TailCache(long lastIndex) {
        firstIndex = lastIndex + 1;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    LogEntry getEntry(long index) {
        return Objects.requireNonNull(ring[getSlot(index, ring.length)]);
    }

    void appendEntry(LogEntry entry) {
        if (entryCount == ring.length) {
            LogEntry[] larger = new LogEntry[ring.length * 2];
            for (long index = firstIndex; index < entry.index(); index++) {
                larger[getSlot(index, larger.length)] = getEntry(index);
            }
            ring = larger;
        }
        ring[getSlot(entry.index(), ring.length)] = entry;
        entryCount++;
        byteCount += entry.payload().length;
    }

    /** Evicts the oldest entries down to the limits of {@code settings}, but none above {@code durableIndex}. */
    void evictEntries(LogSettings settings, long durableIndex) {
        while ((byteCount > settings.cacheBytes() || entryCount > settings.cacheEntryCount())
                && firstIndex <= durableIndex) {
            removeEntry(firstIndex++);
        }
    }

    void truncateAfter(long index) {
        while (entryCount > 0 && firstIndex + entryCount - 1 > index) {
            removeEntry(firstIndex + entryCount - 1);
        }
        firstIndex = Math.min(firstIndex, index + 1);
    }

    private void removeEntry(long index) {
        byteCount -= getEntry(index).payload().length;
        entryCount--;
        ring[getSlot(index, ring.length)] = null;
    }

    private static int getSlot(long index, int capacity) {
        return (int) index & (capacity - 1);
    }
}
