package io.ruthven.server.feed;

import io.ruthven.server.settings.FeedLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The chunks that some subscriber will soon need, by their start. They may overlap. */
class ChunkCache {
    /** The {@code length} positions that a subscriber is about to read. */
    record Window(FeedOffset start, long length) {}

    private final FeedLimits limits;
    private final Map<FeedOffset, FeedChunk> chunksByStart = new HashMap<>();
    private final NavigableSet<FeedOffset> starts = new TreeSet<>();
    private long byteCount;

    ChunkCache(FeedLimits limits) {
        this.limits = limits;
    }

    @Nullable
    FeedChunk findChunk(FeedOffset start) {
        return chunksByStart.get(start);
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
                chunksByStart.put(chunk.start(), chunk);
                byteCount += chunk.getMemoryBytes();
            }
        }
    }

    /** Drops the chunks that lie in none of {@code windows}, which ascend by their starts, and above the limit those that are needed last. */
    void evictChunks(List<Window> windows) {
        FeedOffset gapStart = FeedOffset.after(0);
        for (Window window : windows) {
            if (gapStart.compareTo(window.start) < 0) {
                removeChunks(starts.subSet(gapStart, true, window.start, false));
            }
            gapStart = FeedOffset.after(Math.max(gapStart.position() - 1, window.start.position() + window.length));
        }
        removeChunks(starts.tailSet(gapStart, true));
        while (byteCount > limits.getCacheBytes()) {
            FeedOffset furthest = findFurthestChunk(windows);
            removeChunks(starts.subSet(furthest, true, furthest, true));
        }
    }

    /** Returns the start of the chunk that is furthest ahead of the nearest subscriber. Each chunk must lie in a window. */
    private FeedOffset findFurthestChunk(List<Window> windows) {
        FeedOffset furthest = starts.last();
        long maxDistance = -1;
        for (int index = 0; index < windows.size(); index++) {
            FeedOffset last = index + 1 < windows.size() ? starts.lower(windows.get(index + 1).start) : starts.last();
            if (last != null && last.position() - windows.get(index).start.position() > maxDistance) {
                maxDistance = last.position() - windows.get(index).start.position();
                furthest = last;
            }
        }
        return furthest;
    }

    private void removeChunks(NavigableSet<FeedOffset> range) {
        for (FeedOffset start = range.pollFirst(); start != null; start = range.pollFirst()) {
            byteCount -= Objects.requireNonNull(chunksByStart.remove(start)).getMemoryBytes();
        }
    }
}
