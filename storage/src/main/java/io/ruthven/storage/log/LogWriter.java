package io.ruthven.storage.log;

import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes operations durable in order. Group commit needs no timer: the entries that arrive during one sync form the
 * next batch. A batch starts at a new block, so a torn write cannot touch a synced entry.
 */
final class LogWriter {
    static final String DELETED_FILE_PROBLEM = "was deleted while the replica was running";

    sealed interface Operation {}

    record Append(LogEntry entry) implements Operation {}

    record Truncate(long index, long term) implements Operation {}

    record Reset(long index, long term) implements Operation {}

    record SaveHardState(HardState hardState, int formatVersion) implements Operation {}

    /** The durable end of the log after the first {@code operationCount} operations. */
    record Progress(long operationCount, long lastIndex, long lastTerm) {}

    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final Runnable drainTask = this::drainOperations;
    private final BlockBuffer buffer = new BlockBuffer();
    private final DataDirectory directory;
    private final LogSettings settings;
    private final LogExecutors executors;
    private final HardStateFile hardStateFile;
    private final SegmentAllocator allocator;
    private final ExtentIndex extentIndex;
    private volatile Progress progress = new Progress(0, 0, 0);
    private long takenCount;

    /** Null if the next batch must start a segment. */
    private @Nullable Segment segment;

    private BooleanSupplier isSegmentPresent = () -> true;
    private int blockCount;
    private long previousSequence = BlockHeader.NO_SEGMENT;
    private int previousBlockCount;

    LogWriter(
            DataDirectory directory,
            LogSettings settings,
            LogExecutors executors,
            HardStateFile hardStateFile,
            SegmentAllocator allocator,
            ExtentIndex extentIndex) {
        this.directory = directory;
        this.settings = settings;
        this.executors = executors;
        this.hardStateFile = hardStateFile;
        this.allocator = allocator;
        this.extentIndex = extentIndex;
    }

    /** Continues a recovered log in a new segment, because {@code tail} may hold the remains of a torn batch. */
    void continueAfter(Segment tail, int tailBlockCount, long lastIndex, long lastTerm) {
        previousSequence = tail.sequence();
        previousBlockCount = tailBlockCount;
        progress = new Progress(0, lastIndex, lastTerm);
    }

    Progress getProgress() {
        return progress;
    }

    /** Called by the sequencer. */
    void submitOperation(Operation operation) {
        operations.add(operation);
        if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
            executors.writer().execute(drainTask);
        }
    }

    /** Does one sync per task, so that a simulation can interleave other events between two syncs. */
    private void drainOperations() {
        if (!operations.isEmpty()) {
            progress = performNextGroup();
            executors.sequencer().execute(() -> {});
        }
        scheduled.set(false);
        if (!operations.isEmpty() && scheduled.compareAndSet(false, true)) {
            executors.writer().execute(drainTask);
        }
    }

    private Progress performNextGroup() {
        if (operations.peek() instanceof SaveHardState first) {
            SaveHardState newest = first;
            while (operations.peek() instanceof SaveHardState save) {
                newest = save;
                takeOperation();
            }
            hardStateFile.saveHardState(newest.hardState, newest.formatVersion);
            return new Progress(takenCount, progress.lastIndex, progress.lastTerm);
        }
        if (operations.peek() instanceof Reset reset) {
            takeOperation();
            segment = null;
            previousSequence = BlockHeader.NO_SEGMENT;
            previousBlockCount = 0;
            // A batch without entries is one block, so recovery sees the reset entirely or not at all.
            return writeBatch(new Batch(reset.index, reset.term, List.of()));
        }
        return writeBatch(collectBatch());
    }

    private Batch collectBatch() {
        Batch batch = new Batch(progress.lastIndex, progress.lastTerm, new ArrayList<>());
        if (operations.peek() instanceof Truncate truncate) {
            takeOperation();
            batch = new Batch(truncate.index, truncate.term, batch.entries());
        }
        int byteCount = 0;
        while (byteCount < settings.getBatchBytes() && operations.peek() instanceof Append append) {
            takeOperation();
            batch.entries().add(append.entry);
            byteCount += append.entry.payload().length;
        }
        return batch;
    }

    private Progress writeBatch(Batch batch) {
        int batchBlockCount = buffer.encodeBatch(batch);
        Segment target = selectSegment(batchBlockCount);
        buffer.writeBlocks(
                target.file(),
                new BlockHeader(target.sequence(), blockCount, batchBlockCount, previousSequence, previousBlockCount));
        target.file().sync();
        // A write to a deleted file succeeds, but no later process finds it.
        if (!isSegmentPresent.getAsBoolean()) {
            throw new CorruptFileException(target.getName(), DELETED_FILE_PROBLEM);
        }
        if (blockCount == 0) {
            hardStateFile.saveUsedSegment(UsedSegment.describeSegment(target, batchBlockCount));
        }
        if (blockCount == 0 && previousSequence == BlockHeader.NO_SEGMENT) {
            extentIndex.removeAllSegments(allocator::releaseSegments);
        }
        blockCount += batchBlockCount;
        extentIndex.addBatch(target, batch, blockCount);
        return new Progress(takenCount, batch.getLastIndex(), batch.getLastTerm());
    }

    /** A batch that is larger than a segment extends the file that it starts. */
    private Segment selectSegment(int batchBlockCount) {
        if (segment != null) {
            if (blockCount + batchBlockCount <= settings.segmentBytes() / DataFile.BLOCK_BYTES
                    && !extentIndex.isLastSegmentCorrupt()) {
                return segment;
            }
            previousSequence = segment.sequence();
            previousBlockCount = blockCount;
        }
        blockCount = 0;
        segment = allocator.takeSegment();
        if (segment.file().getSize() < settings.segmentBytes()) {
            // A spare that was not zero-filled gets its final size now, because UsedSegment records the size only once.
            segment.file()
                    .write(
                            settings.segmentBytes() - DataFile.BLOCK_BYTES,
                            new byte[DataFile.BLOCK_BYTES],
                            0,
                            DataFile.BLOCK_BYTES);
        }
        isSegmentPresent = directory.createPresenceCheck(segment.getName());
        return segment;
    }

    private void takeOperation() {
        operations.remove();
        takenCount++;
    }
}
