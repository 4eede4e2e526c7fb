package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.storage.file.IoPacer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Reads a range of log positions, as successive ranges of blocks, while the owner continues to append. */
final class RecordCursor implements HistoryCursor {
    private final RecordLog log;
    private final SegmentFiles segments;
    private final IoPacer pacer;
    private final long firstPosition;
    private final long lastPosition;
    private final long logEndBlock;
    private final Queue<byte[]> spareBuffers = new ConcurrentLinkedQueue<>();

    private @Nullable HistoryCursor currentRange = () -> null;
    private long nextRangeBlock;
    private long segmentEndBlock;
    private long segmentFirstPosition;
    private Segment segment;
    private long segmentEndPosition;

    RecordCursor(RecordLog log, SegmentFiles segments, IoPacer pacer, long firstPosition, long lastPosition) {
        this.log = log;
        this.segments = segments;
        this.pacer = pacer;
        this.firstPosition = Math.max(1, firstPosition);
        this.lastPosition = lastPosition;
        this.segment = segments.getOpenSegment();
        this.logEndBlock = log.getEndBlock();
        this.segmentEndPosition = this.firstPosition - 1;
    }

    @Override
    public @Nullable HistoryRecord readNext() {
        while (currentRange != null) {
            HistoryRecord record = currentRange.readNext();
            if (record != null) {
                return record;
            }
            currentRange = openNextRange(Integer.MAX_VALUE);
        }
        return null;
    }

    /** Divides the records of this unused cursor among cursors of up to {@code maxBlockCount} blocks each. */
    List<HistoryCursor> splitIntoRanges(int maxBlockCount) {
        List<HistoryCursor> ranges = new ArrayList<>();
        for (HistoryCursor range = openNextRange(maxBlockCount); range != null; range = openNextRange(maxBlockCount)) {
            ranges.add(range);
        }
        return ranges;
    }

    private @Nullable HistoryCursor openNextRange(int maxBlockCount) {
        while (nextRangeBlock >= segmentEndBlock) {
            if (segmentEndPosition >= lastPosition) {
                return null;
            }
            enterSegment(segmentEndPosition + 1);
            if (lastPosition < segmentEndPosition && segmentEndBlock - nextRangeBlock > maxBlockCount) {
                segmentEndBlock = findLastBlockBelow(lastPosition + 1) + 1;
            }
        }
        long firstBlock = nextRangeBlock;
        nextRangeBlock = Math.min(firstBlock + maxBlockCount, segmentEndBlock);
        return new RangeCursor(firstBlock, nextRangeBlock);
    }

    private void enterSegment(long position) {
        segment = segments.findByPosition(position);
        if (segment.startPosition() >= position) {
            throw describeDeletion(position);
        }
        segmentFirstPosition = position;
        segmentEndPosition = segment.endPosition();
        segmentEndBlock = Math.min(segment.endBlock(), logEndBlock);
        nextRangeBlock = segment.firstBlock();
        if (position > segment.startPosition() + 1) {
            // The records of one position may span blocks, so the first can be in a block that starts below it.
            nextRangeBlock = findLastBlockBelow(position);
        }
    }

    /** Returns the last remaining block of the segment that starts below {@code position}, or else the first. */
    private long findLastBlockBelow(long position) {
        byte[] block = new byte[BLOCK_BYTES];
        long low = nextRangeBlock;
        long high = segmentEndBlock - 1;
        // A change stream reads near the end of the log, so the search starts there, in blocks that are still in
        // memory.
        long blockCount = high - low + 1;
        long maxStep = segmentEndBlock == logEndBlock ? 0 : blockCount;
        while (low < high) {
            long middle = Math.max((low + high + 1) >> 1, high - maxStep);
            maxStep = Math.min(blockCount, 4 * maxStep + 1);
            readBlocks(segment, middle, 1, block, segmentFirstPosition);
            if (BlockParser.getFirstPosition(block, 0) < position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** A checkpoint can move {@code source} to the stored segments while it is being read. */
    private int readBlocks(Segment source, long firstBlock, int maxBlockCount, byte[] target, long reachedPosition) {
        int blockCount = firstBlock < 0 ? 0 : log.readBlocks(firstBlock, maxBlockCount, target, pacer);
        if (blockCount > 0) {
            return blockCount;
        }
        pacer.runStep(() -> {
            if (!segments.readStoredBlocks(source, firstBlock, maxBlockCount, target)) {
                throw describeDeletion(reachedPosition);
            }
        });
        return maxBlockCount;
    }

    private byte[] takeBuffer(int minLength) {
        byte[] spare = spareBuffers.poll();
        return spare != null && spare.length >= minLength ? spare : new byte[minLength];
    }

    private HistoryDeletedException describeDeletion(long position) {
        return new HistoryDeletedException(
                position, segments.findByPosition(position).startPosition() + 1);
    }

    /** Reads consecutive blocks of one segment. Different threads may use different ranges. */
    private final class RangeCursor implements HistoryCursor {
        private final BlockParser parser = new BlockParser();
        private final Segment source = segment;
        private final long endBlock;
        private long nextBlock;
        private byte[] buffer = {};
        private int bufferedBlockCount;
        private int parsedBlockCount;

        /** No record below this position remains to be returned. */
        private long reachedPosition = segmentFirstPosition;

        RangeCursor(long firstBlock, long endBlock) {
            this.nextBlock = firstBlock;
            this.endBlock = endBlock;
        }

        @Override
        public @Nullable HistoryRecord readNext() {
            while (reachedPosition <= lastPosition) {
                HistoryRecord record = parser.readNext();
                if (record == null) {
                    if (!advanceBlock()) {
                        break;
                    }
                } else if (record.getPosition() >= firstPosition) {
                    reachedPosition = record.getPosition();
                    return reachedPosition <= lastPosition ? record : null;
                }
            }
            return null;
        }

        private boolean advanceBlock() {
            if (parsedBlockCount == bufferedBlockCount) {
                int blockCount = (int) Math.min(RecordLog.BLOCKS_PER_STEP, endBlock - nextBlock);
                if (blockCount == 0) {
                    spareBuffers.add(buffer);
                    buffer = new byte[0];
                    return false;
                }
                if (buffer.length == 0) {
                    buffer = takeBuffer(blockCount * BLOCK_BYTES);
                }
                bufferedBlockCount = readBlocks(source, nextBlock, blockCount, buffer, reachedPosition);
                parsedBlockCount = 0;
                nextBlock += bufferedBlockCount;
            }
            parser.wrap(buffer, parsedBlockCount++ * BLOCK_BYTES);
            return true;
        }
    }
}
