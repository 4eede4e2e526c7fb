package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.storage.file.IoPacer;
import org.jspecify.annotations.Nullable;

/** Reads a range of log positions, segment by segment, while the owner continues to append. */
final class RecordCursor implements HistoryCursor {
    private final RecordLog log;
    private final SegmentFiles segments;
    private final IoPacer pacer;
    private final long firstPosition;
    private final long lastPosition;
    private final long logEndBlock;
    private final BlockParser parser = new BlockParser();
    private byte[] buffer = new byte[BLOCK_BYTES];
    private int bufferedBlockCount;
    private int parsedBlockCount;
    private long nextBlock;
    private long segmentEndBlock;
    private long segmentEndPosition;

    /** No record below this position remains to be returned. */
    private long reachedPosition;

    RecordCursor(RecordLog log, SegmentFiles segments, IoPacer pacer, long firstPosition, long lastPosition) {
        this.log = log;
        this.segments = segments;
        this.pacer = pacer;
        this.firstPosition = Math.max(1, firstPosition);
        this.lastPosition = lastPosition;
        this.logEndBlock = log.getEndBlock();
        this.segmentEndPosition = this.firstPosition - 1;
        this.reachedPosition = this.firstPosition;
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
            while (nextBlock >= segmentEndBlock) {
                if (segmentEndPosition >= lastPosition) {
                    return false;
                }
                enterSegment(segmentEndPosition + 1);
            }
            bufferedBlockCount =
                    readBlocks(nextBlock, (int) Math.min(RecordLog.BLOCKS_PER_STEP, segmentEndBlock - nextBlock));
            parsedBlockCount = 0;
            nextBlock += bufferedBlockCount;
        }
        parser.wrap(buffer, parsedBlockCount++ * BLOCK_BYTES);
        return true;
    }

    private void enterSegment(long position) {
        reachedPosition = position;
        Segment segment = segments.findByPosition(position);
        if (segment.startPosition() >= position) {
            throw describeDeletion();
        }
        segmentEndPosition = segment.endPosition();
        segmentEndBlock = Math.min(segment.endBlock(), logEndBlock);
        nextBlock = segment.firstBlock();
        // The records of one position may span blocks, so find the last block that starts strictly below it.
        long high = position == segment.startPosition() + 1 ? nextBlock : segmentEndBlock - 1;
        while (nextBlock < high) {
            long middle = (nextBlock + high + 1) >>> 1;
            readBlocks(middle, 1);
            if (BlockParser.getFirstPosition(buffer, 0) < position) {
                nextBlock = middle;
            } else {
                high = middle - 1;
            }
        }
    }

    private int readBlocks(long firstBlock, int maxBlockCount) {
        if (buffer.length < maxBlockCount * BLOCK_BYTES) {
            buffer = new byte[maxBlockCount * BLOCK_BYTES];
        }
        int blockCount = log.readBlocks(firstBlock, maxBlockCount, buffer, pacer);
        if (blockCount == 0) {
            throw describeDeletion();
        }
        return blockCount;
    }

    private HistoryDeletedException describeDeletion() {
        return new HistoryDeletedException(
                reachedPosition, segments.findByPosition(reachedPosition).startPosition() + 1);
    }
}
