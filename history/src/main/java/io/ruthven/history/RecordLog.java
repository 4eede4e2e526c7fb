package io.ruthven.history;

import static io.ruthven.history.Segment.FileType.HISTORY;
import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.Segment.FileType;
import io.ruthven.state.history.RecordBatch;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends blocks to the cache on the owner's thread and writes them to segment files on the writer's thread. */
final class RecordLog {
    static final int BLOCKS_PER_STEP = IoPacer.STEP_BYTES / BLOCK_BYTES;

    /** Each batch wakes the writer, which costs the owner as much as several hundred appends. */
    private static final int BLOCKS_PER_BATCH = 4 * BLOCKS_PER_STEP;

    private final HistoryEnvironment environment;
    private final SegmentFiles segments;
    private final RecentBlocks recentBlocks;
    private final long maxUnwrittenBlocks;
    private final BlockBuilder builder = new BlockBuilder();
    private final int[] batchLengths = new int[BLOCKS_PER_BATCH];
    private int batchBlockCount;
    private long openBlock;
    private long minNextPosition;

    /** The end of the last complete record, as block number * BLOCK_BYTES + offset, for cursors. */
    private final AtomicLong publishedEnd = new AtomicLong();

    private volatile long writtenEndBlock;

    // These belong to the writer's thread.
    private @Nullable SealedFileWriter fileWriter;
    private long writeStepCount;

    RecordLog(HistoryEnvironment environment, SegmentFiles segments, RecentBlocks recentBlocks) {
        this.environment = environment;
        this.segments = segments;
        this.recentBlocks = recentBlocks;
        this.maxUnwrittenBlocks = BLOCKS_PER_STEP + environment.settings().cacheBytes() / BLOCK_BYTES / 2;
        startBlock(0);
    }

    /** Continues an empty log after {@code sealed}. */
    void restoreSegments(List<Segment> sealed, long checkpointPosition) {
        long firstBlock = sealed.isEmpty() ? 0 : sealed.get(sealed.size() - 1).endBlock();
        segments.addSegments(sealed, checkpointPosition, firstBlock);
        for (FileType type : FileType.values()) {
            segments.markDurable(type, checkpointPosition);
        }
        recentBlocks.startAt(firstBlock);
        writtenEndBlock = firstBlock;
        minNextPosition = checkpointPosition + 1;
        startBlock(firstBlock);
    }

    long getMinNextPosition() {
        return minNextPosition;
    }

    /** Returns the builder of a block with capacity for a record of {@code recordBytes}. */
    BlockBuilder beginRecord(long position, int recordBytes) {
        minNextPosition = position;
        if (!builder.hasCapacity(recordBytes)) {
            endBlock();
        }
        return builder;
    }

    /** Appends the record at {@code start} and the following ones of its date and block. Returns the next index. */
    int appendToOneBlock(RecordBatch records, int start, int end, long firstPosition, long timestamp) {
        int next = beginRecord(firstPosition, records.getEndOffset(start) - records.getKeyOffset(start))
                .writeRecords(records, start, end, firstPosition, timestamp);
        minNextPosition = firstPosition + next - start - 1;
        return next;
    }

    /** Makes the records in the builder visible to cursors and returns the number of their block. */
    long publishRecords() {
        publishedEnd.setRelease(openBlock * BLOCK_BYTES + builder.getLength());
        return openBlock;
    }

    /** Ends the open segment. {@code onDurable} runs on the writer's thread. */
    void sealSegment(long position, Consumer<SealedFileInfo> onDurable) {
        minNextPosition = position + 1;
        if (builder.getLength() > 0) {
            endBlock();
        }
        submitBatch(openBlock);
        Segment open = segments.getOpenSegment();
        Segment sealed = new Segment(open.startPosition(), position, open.firstBlock(), openBlock);
        segments.addSegments(List.of(sealed), position, openBlock);
        environment.writeExecutor().execute(() -> {
            SealedFileInfo info = getFileWriter(sealed).seal(sealed.getFileName(HISTORY));
            fileWriter = null;
            segments.markDurable(HISTORY, position);
            onDurable.accept(info);
        });
    }

    boolean isBacklogged() {
        return getEndBlock() - writtenEndBlock > maxUnwrittenBlocks;
    }

    /** Returns the number after that of the last block with a record. Thread-safe. */
    long getEndBlock() {
        return (publishedEnd.getAcquire() + BLOCK_BYTES - 1) / BLOCK_BYTES;
    }

    /**
     * Copies 1 to {@code maxBlockCount} blocks of one segment from the cache or from disk. Returns their
     * number, or 0 if the segment is no longer retained. Thread-safe.
     */
    int readBlocks(long firstBlock, int maxBlockCount, byte[] target, IoPacer pacer) {
        int copiedCount = copyCachedBlocks(firstBlock, maxBlockCount, target);
        if (copiedCount > 0) {
            return copiedCount;
        }
        int blockCount = (int) Math.min(maxBlockCount, writtenEndBlock - firstBlock);
        boolean[] retained = {false};
        pacer.runStep(() -> retained[0] = segments.readRetainedBlocks(firstBlock, blockCount, target));
        return retained[0] ? blockCount : 0;
    }

    /** Thread-safe. */
    boolean isCached(long block) {
        return recentBlocks.containsBlock(block);
    }

    /** Returns the position of the first cached record, or {@code Long.MAX_VALUE} if there is none. */
    long getFirstCachedPosition() {
        long block = recentBlocks.getFirstBlock();
        return block < getEndBlock() ? BlockParser.getFirstPosition(recentBlocks.getBuffer(block), 0) : Long.MAX_VALUE;
    }

    /** Returns how many blocks from the uncached {@code firstBlock} on, up to the limit, one file holds. Thread-safe. */
    int countWrittenBlocks(long firstBlock, int maxBlockCount) {
        long writtenEnd = writtenEndBlock;
        return (int) Math.min(
                maxBlockCount,
                Math.min(writtenEnd, segments.findByBlock(firstBlock).endBlock()) - firstBlock);
    }

    /** Does {@link #readBlocks} without the disk. Returns 0 if the first block is not cached. Thread-safe. */
    int copyCachedBlocks(long firstBlock, int maxBlockCount, byte[] target) {
        long publishedBytes = publishedEnd.getAcquire() - firstBlock * BLOCK_BYTES;
        int copiedCount = recentBlocks.copyBlocks(firstBlock, maxBlockCount, target);
        if (copiedCount > 0 && publishedBytes < (long) copiedCount * BLOCK_BYTES) {
            // The owner may have been in the middle of the next record.
            target[(int) publishedBytes] = 0;
        }
        return copiedCount;
    }

    /** Runs on the writer's thread. */
    void closeFile() {
        if (fileWriter != null) {
            fileWriter.close();
        }
    }

    private void startBlock(long block) {
        openBlock = block;
        builder.startBlock(recentBlocks.getBuffer(block), recentBlocks.getOffset(block));
        publishRecords();
    }

    private void endBlock() {
        batchLengths[batchBlockCount++] = builder.getLength();
        long nextBlock = openBlock + 1;
        boolean bufferFull = recentBlocks.getOffset(nextBlock) == 0;
        if (bufferFull || batchBlockCount == BLOCKS_PER_BATCH) {
            submitBatch(nextBlock);
        }
        if (bufferFull) {
            recentBlocks.addBuffer(writtenEndBlock);
        }
        startBlock(nextBlock);
    }

    private void submitBatch(long endBlock) {
        if (batchBlockCount == 0) {
            return;
        }
        int[] lengths = Arrays.copyOf(batchLengths, batchBlockCount);
        byte[] buffer = recentBlocks.getBuffer(endBlock - batchBlockCount);
        int offset = recentBlocks.getOffset(endBlock - batchBlockCount);
        Segment segment = segments.getOpenSegment();
        batchBlockCount = 0;
        environment.writeExecutor().execute(() -> {
            SealedFileWriter writer = getFileWriter(segment);
            writer.setStepBytes(BLOCK_BYTES * (computeStepsPerPause() > 1 ? BLOCKS_PER_BATCH : BLOCKS_PER_STEP));
            for (int i = 0; i < lengths.length; i++) {
                writer.appendBlock(buffer, offset + i * BLOCK_BYTES, lengths[i]);
            }
            writer.flush();
            writtenEndBlock = endBlock;
        });
    }

    private SealedFileWriter getFileWriter(Segment segment) {
        if (fileWriter == null) {
            fileWriter =
                    new SealedFileWriter(environment.directory(), segment.getScratchName(HISTORY), this::runWriteStep);
        }
        return fileWriter;
    }

    private void runWriteStep(Runnable step) {
        (++writeStepCount % computeStepsPerPause() == 0 ? environment.pacer() : IoPacer.UNPACED).runStep(step);
    }

    /**
     * Pauses become rarer as the writer falls behind, so after a disk stall it catches up gradually and the log first.
     * They end before the limit, since a paused state machine delays fills more than a write.
     */
    private long computeStepsPerPause() {
        double backlogEighths = 8.0 * (getEndBlock() - writtenEndBlock) / maxUnwrittenBlocks;
        return backlogEighths < 6 ? 1 + (long) (backlogEighths * backlogEighths) : Long.MAX_VALUE;
    }
}
