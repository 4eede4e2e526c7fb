package io.ruthven.storage.log;

import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.log.BlockBuffer.StoredBatch;
import io.ruthven.storage.log.ExtentIndex.Extent;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** Loads entries that have left the tail cache, an extent at a time and one extent ahead. The sequencer calls it. */
final class ColdReader {
    /** The current and the next extent for each of four followers and for apply, and two to spare. */
    private static final int MAX_RANGE_COUNT = 12;

    private static final class Range {
        final long firstIndex;
        final long lastIndex;
        List<LogEntry> entries = List.of();

        Range(long firstIndex, long lastIndex) {
            this.firstIndex = firstIndex;
            this.lastIndex = lastIndex;
        }
    }

    private final ExtentIndex extentIndex;
    private final LogExecutors executors;
    private final BlockBuffer readerBuffer = new BlockBuffer();
    private final ArrayDeque<Range> rangesByRecency = new ArrayDeque<>();

    ColdReader(ExtentIndex extentIndex, LogExecutors executors) {
        this.extentIndex = extentIndex;
        this.executors = executors;
    }

    /**
     * Returns loaded entries from {@code firstIndex}, or none yet. It reads through {@code durableIndex}, also
     * where the cache overlaps, because a reader that stopped at the cache's first index would find it evicted.
     */
    List<LogEntry> getEntries(long firstIndex, long durableIndex) {
        Range range = findOrLoadRange(firstIndex, durableIndex);
        if (range.lastIndex < durableIndex) {
            findOrLoadRange(range.lastIndex + 1, durableIndex);
        }
        List<LogEntry> entries = range.entries;
        return entries.isEmpty() ? entries : entries.subList((int) (firstIndex - range.firstIndex), entries.size());
    }

    /** Drops the loaded entries and the results of the reads in progress. */
    void invalidateRanges() {
        rangesByRecency.clear();
    }

    /** Blocks. Returns the extent's entries, including any void ones at its end. */
    static List<LogEntry> readExtent(Extent extent, BlockBuffer buffer) {
        buffer.readBlocks(extent.segment(), extent.firstBlock(), extent.endBlock());
        List<LogEntry> entries = new ArrayList<>();
        long fingerprint = 0;
        for (int blockIndex = extent.firstBlock(); blockIndex < extent.endBlock(); ) {
            StoredBatch stored = buffer.decodeBatch(blockIndex);
            if (stored == null) {
                throw new CorruptFileException(
                        extent.segment().getName(), "has a corrupt batch at block " + blockIndex);
            }
            entries.addAll(stored.batch().entries());
            fingerprint = stored.batch().extendFingerprint(fingerprint);
            blockIndex = stored.endBlock();
        }
        // A stale block can hold an intact batch of an earlier file with the same name.
        if (fingerprint != extent.fingerprint()) {
            throw new CorruptFileException(
                    extent.segment().getName(),
                    "has a stale batch between blocks " + extent.firstBlock() + " and " + extent.endBlock());
        }
        return entries;
    }

    private Range findOrLoadRange(long index, long durableIndex) {
        for (Iterator<Range> ranges = rangesByRecency.iterator(); ranges.hasNext(); ) {
            Range range = ranges.next();
            if (range.firstIndex <= index && index <= range.lastIndex) {
                ranges.remove();
                rangesByRecency.addFirst(range);
                return range;
            }
        }
        Extent extent = Objects.requireNonNull(extentIndex.findExtent(index));
        Range range = new Range(extent.previousIndex() + 1, Math.min(extent.lastIndex(), durableIndex));
        if (rangesByRecency.size() == MAX_RANGE_COUNT) {
            rangesByRecency.removeLast();
        }
        rangesByRecency.addFirst(range);
        executors.reader().execute(() -> executors.sequencer().execute(readRange(range, extent)));
        return range;
    }

    /** Runs on the reader and returns the task that completes the read on the sequencer. */
    private Runnable readRange(Range range, Extent extent) {
        try {
            List<LogEntry> entries = readExtent(extent, readerBuffer);
            int entryCount = (int) (range.lastIndex - extent.previousIndex());
            return () -> range.entries = entries.subList(0, entryCount);
        } catch (CorruptFileException | UncheckedIOException e) {
            // The segment of an invalidated range may have been recycled. Any other failure is fatal: peers count on
            // these entries for the life of this incarnation, and the next start repairs them.
            return () -> {
                if (rangesByRecency.contains(range)) {
                    throw e;
                }
            };
        }
    }
}
