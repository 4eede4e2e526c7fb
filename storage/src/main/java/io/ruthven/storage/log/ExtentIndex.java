package io.ruthven.storage.log;

import io.ruthven.storage.file.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Locates the durable entries in the segments. Thread-safe; no method does I/O. */
final class ExtentIndex {
    /**
     * Adjacent batches, which hold the entries above {@code previousIndex}. Those above {@code lastIndex} are void.
     *
     * @param fingerprint the result of {@link Batch#extendFingerprint} over the batches
     */
    record Extent(
            Segment segment, int firstBlock, int endBlock, long previousIndex, long lastIndex, long fingerprint) {}

    private static final class SegmentState {
        final Segment segment;

        /** Includes the truncated batches, which recovery also reads. */
        final List<Extent> extents = new ArrayList<>();

        long baseIndex;
        int blockCount;
        boolean corrupt;

        /** The entry at {@code baseIndex} was discarded, so compaction must not make this segment the first. */
        boolean baseTruncated;

        SegmentState(Segment segment, long baseIndex) {
            this.segment = segment;
            this.baseIndex = baseIndex;
        }

        /** Adds {@code extent}, or replaces the one that it extends. */
        void putLastExtent(Extent extent) {
            if (extent.firstBlock < blockCount) {
                extents.remove(extents.size() - 1);
            }
            extents.add(extent);
            blockCount = extent.endBlock;
        }
    }

    private final LogSettings settings;
    private final List<SegmentState> segments = new ArrayList<>();
    private final TreeMap<Long, Extent> extentsByPreviousIndex = new TreeMap<>();
    private long lastIndex;

    ExtentIndex(LogSettings settings) {
        this.settings = settings;
    }

    synchronized void addBatch(Segment segment, Batch batch, int endBlock) {
        long previousIndex = batch.previousIndex();
        boolean truncates = previousIndex < lastIndex;
        if (truncates) {
            truncateAfter(previousIndex);
        }
        if (segments.isEmpty() || !segments.get(segments.size() - 1).segment.equals(segment)) {
            segments.add(new SegmentState(segment, previousIndex));
        }
        SegmentState state = segments.get(segments.size() - 1);
        int firstBlock = state.blockCount;
        long fingerprint = 0;
        if (firstBlock > 0 && !truncates) {
            Extent last = extentsByPreviousIndex.lastEntry().getValue();
            if (endBlock - last.firstBlock <= settings.getExtentBytes() / DataFile.BLOCK_BYTES) {
                firstBlock = last.firstBlock;
                previousIndex = last.previousIndex;
                fingerprint = last.fingerprint;
            }
        }

        lastIndex = batch.getLastIndex();
        Extent extent = new Extent(
                segment, firstBlock, endBlock, previousIndex, lastIndex, batch.extendFingerprint(fingerprint));
        extentsByPreviousIndex.put(previousIndex, extent);
        state.putLastExtent(extent);
    }

    synchronized @Nullable Extent findExtent(long index) {
        Map.Entry<Long, Extent> entry = extentsByPreviousIndex.lowerEntry(index);
        return entry == null || entry.getValue().lastIndex < index ? null : entry.getValue();
    }

    synchronized @Nullable Extent findLastExtent() {
        return extentsByPreviousIndex.isEmpty()
                ? null
                : extentsByPreviousIndex.lastEntry().getValue();
    }

    synchronized List<Extent> listExtents() {
        return segments.stream().flatMap(state -> state.extents.stream()).toList();
    }

    /** Returns the index before the first segment's entries, or 0 without a segment. */
    synchronized long getBaseIndex() {
        return segments.isEmpty() ? 0 : segments.get(0).baseIndex;
    }

    synchronized long countSegmentsAfter(long index) {
        int count = 0;
        while (count < segments.size() && segments.get(segments.size() - 1 - count).baseIndex > index) {
            count++;
        }
        return count;
    }

    /** Returns false if {@code segment} has left the log, in which case a failed read proves nothing. */
    synchronized boolean markCorrupt(Segment segment) {
        for (SegmentState state : segments) {
            if (state.segment.equals(segment)) {
                state.corrupt = true;
                return true;
            }
        }
        return false;
    }

    synchronized List<Segment> listSegments() {
        return segments.stream().map(state -> state.segment).toList();
    }

    synchronized boolean hasCorruptSegment() {
        return segments.stream().anyMatch(state -> state.corrupt);
    }

    synchronized boolean isLastSegmentCorrupt() {
        return !segments.isEmpty() && segments.get(segments.size() - 1).corrupt;
    }

    /**
     * Removes the segments that end at or below {@code index}, except the last {@code trailingCount} if intact. {@code sink} runs
     * under the lock, so it receives the segments of concurrent calls in order.
     */
    synchronized void removeSegmentsThrough(long index, int trailingCount, Consumer<List<Segment>> sink) {
        int coveredCount = 0;
        int corruptCount = 0;
        while (coveredCount + 1 < segments.size()
                && (segments.get(coveredCount + 1).baseIndex <= index
                        || segments.get(coveredCount + 1).baseTruncated)) {
            if (segments.get(coveredCount++).corrupt) {
                corruptCount = coveredCount;
            }
        }
        int count = Math.max(corruptCount, coveredCount - trailingCount);
        while (count > 0 && segments.get(count).baseTruncated) {
            count--;
        }
        if (count > 0) {
            extentsByPreviousIndex.headMap(segments.get(count).baseIndex).clear();
            removeFirstSegments(count, sink);
        }
    }

    synchronized void removeAllSegments(Consumer<List<Segment>> sink) {
        extentsByPreviousIndex.clear();
        lastIndex = 0;
        removeFirstSegments(segments.size(), sink);
    }

    private void removeFirstSegments(int count, Consumer<List<Segment>> sink) {
        List<SegmentState> removed = segments.subList(0, count);
        sink.accept(removed.stream().map(state -> state.segment).toList());
        removed.clear();
    }

    private void truncateAfter(long index) {
        extentsByPreviousIndex.tailMap(index).clear();
        Extent last = findExtent(index);
        if (last != null) {
            extentsByPreviousIndex.put(
                    last.previousIndex,
                    new Extent(
                            last.segment, last.firstBlock, last.endBlock, last.previousIndex, index, last.fingerprint));
        }
        segments.get(0).baseIndex = Math.min(segments.get(0).baseIndex, index);
        for (SegmentState state : segments) {
            state.baseTruncated |= state.baseIndex > index;
        }
    }
}
