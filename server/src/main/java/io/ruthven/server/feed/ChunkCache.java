package io.ruthven.server.feed;

import io.ruthven.server.settings.FeedLimits;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The chunks that some subscriber will soon need, by their start. They may overlap. */
final class ChunkCache {
    /** The {@code length} positions that a subscriber is about to read. */
    record Window(FeedOffset start, long length) {}

    private final FeedLimits limits;
    private final Map<FeedOffset, FeedChunk> chunksOldestFirst = new LinkedHashMap<>();
    private final NavigableSet<FeedOffset> starts = new TreeSet<>();
    private long byteCount;

    ChunkCache(FeedLimits limits) {
        this.limits = limits;
    }

    @Nullable
    FeedChunk findChunk(FeedOffset start) {
        return chunksOldestFirst.get(start);
    }

    /** Returns the end of the consecutive chunks from {@code start}, which is {@code start} if there is none. */
    FeedOffset skipChunks(FeedOffset start) {
        FeedOffset offset = start;
        for (FeedChunk chunk = findChunk(offset); chunk != null; chunk = findChunk(offset)) {
            offset = chunk.end();
        }
        return offset;
    }

    /** Returns the position at which a scan from {@code start} must end to meet the next chunk, or {@code maxPosition}. */
    long limitScan(FeedOffset start, long maxPosition) {
        FeedOffset next = starts.ceiling(FeedOffset.after(start.position()));
        return next == null ? maxPosition : Math.min(maxPosition, next.position() - 1);
    }

    void addChunks(List<FeedChunk> chunks) {
        for (FeedChunk chunk : chunks) {
            if (starts.add(chunk.start())) {
                chunksOldestFirst.put(chunk.start(), chunk);
                byteCount += chunk.getMemoryBytes();
            }
        }
    }

    /** Drops the chunks that lie in none of {@code windows}, which ascend by their starts, then the oldest above the limit. */
    void evictChunks(List<Window> windows) {
        FeedOffset gapStart = FeedOffset.after(0);
        for (Window window : windows) {
            if (gapStart.compareTo(window.start) < 0) {
                removeChunks(starts.subSet(gapStart, true, window.start, false));
            }
            gapStart = FeedOffset.after(Math.max(gapStart.position() - 1, window.start.position() + window.length));
        }
        removeChunks(starts.tailSet(gapStart, true));
        for (Iterator<FeedChunk> oldest = chunksOldestFirst.values().iterator(); byteCount > limits.getCacheBytes(); ) {
            FeedChunk chunk = oldest.next();
            oldest.remove();
            starts.remove(chunk.start());
            byteCount -= chunk.getMemoryBytes();
        }
    }

    private void removeChunks(NavigableSet<FeedOffset> range) {
        for (FeedOffset start = range.pollFirst(); start != null; start = range.pollFirst()) {
            byteCount -= Objects.requireNonNull(chunksOldestFirst.remove(start)).getMemoryBytes();
        }
    }
}
