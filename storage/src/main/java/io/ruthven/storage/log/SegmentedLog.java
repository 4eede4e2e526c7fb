package io.ruthven.storage.log;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.protocol.command.Feature;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Raft log in preallocated segment files. Only the sequencer calls it, unless a method states otherwise. */
public final class SegmentedLog implements RaftLog {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentedLog.class);

    private final DataDirectory directory;
    private final LogSettings settings;
    private final TermIndex termIndex = new TermIndex();
    private final ExtentIndex extentIndex;
    private final SegmentAllocator allocator;
    private final LogExecutors executors;
    private final HardStateFile hardStateFile;
    private final LogWriter writer;
    private final ColdReader coldReader;
    private final MembershipEntries membershipEntries;
    private TailCache tailCache;
    private volatile @Nullable HardState hardState;
    private int formatVersion;
    private boolean hasDroppedBatch;
    private long baseIndex;
    private long operationCount;
    private long lastHardStateOperation;
    private long lastDiscardOperation;

    /** The durable index until the writer has completed {@code lastDiscardOperation}. */
    private long durableIndexAtDiscard;

    private SegmentedLog(
            DataDirectory directory,
            LogSettings settings,
            LogExecutors executors,
            IoPacer pacer,
            Supplier<Stream<CheckpointMetadata>> checkpoints) {
        this.directory = directory;
        this.settings = settings;
        extentIndex = new ExtentIndex(settings);
        this.executors = executors;
        hardStateFile = new HardStateFile(directory);
        LogRecovery recovery = new LogRecovery(directory, hardStateFile.getUsedSegment(), termIndex, extentIndex);
        verifyBase(recovery, checkpoints);
        membershipEntries = recovery.getMembershipEntries();
        hardState = hardStateFile.getHardState();
        formatVersion = hardStateFile.getFormatVersion();
        if (hardState != null && recovery.getCorruption() != null) {
            LOG.error(
                    "The disk is damaged: {}. Entries above index {} must come from peers",
                    recovery.getCorruption(),
                    termIndex.getLastIndex());
            hardState = hardState.withDamaged(true);
            hardStateFile.saveHardState(hardState, formatVersion);
        }
        if (recovery.hasInvalidLastBatch()) {
            LOG.warn("Dropping a torn or corrupt write after log index {}", termIndex.getLastIndex());
            hardStateFile.saveDroppedBatch(true);
        }
        hasDroppedBatch = hardStateFile.hasDroppedBatch();
        UsedSegment used = UsedSegment.describeSegment(recovery.getTailSegment(), recovery.getTailBlockCount());
        if (!used.equals(hardStateFile.getUsedSegment())) {
            hardStateFile.saveUsedSegment(used);
        }
        allocator = new SegmentAllocator(directory, settings, executors.allocator(), pacer, recovery);
        writer = new LogWriter(directory, settings, executors, hardStateFile, allocator, extentIndex);
        long lastIndex = termIndex.getLastIndex();
        Segment tail = recovery.getTailSegment();
        if (tail != null) {
            writer.continueAfter(tail, recovery.getTailBlockCount(), lastIndex, termIndex.getTermAt(lastIndex));
        }
        coldReader = new ColdReader(extentIndex, executors);
        tailCache = new TailCache(lastIndex);
        baseIndex = extentIndex.getBaseIndex();
    }

    /**
     * Blocks while it recovers the log in {@code directory}.
     *
     * @param pacer paces zero-filling and deletion
     * @param checkpoints reads the directory's checkpoints; called only if the oldest segment or the hard state is lost
     */
    public static SegmentedLog open(
            DataDirectory directory,
            LogSettings settings,
            LogExecutors executors,
            IoPacer pacer,
            Supplier<Stream<CheckpointMetadata>> checkpoints) {
        return new SegmentedLog(directory, settings, executors, pacer, checkpoints);
    }

    /** Opens the log of a directory that has no checkpoints. */
    public static SegmentedLog open(
            DataDirectory directory, LogSettings settings, LogExecutors executors, IoPacer pacer) {
        return open(directory, settings, executors, pacer, Stream::empty);
    }

    /** Thread-safe. */
    @Override
    public @Nullable HardState getHardState() {
        return hardState;
    }

    @Override
    public void saveHardState(HardState newHardState) {
        hardState = newHardState;
        lastHardStateOperation = submitOperation(new LogWriter.SaveHardState(newHardState, formatVersion));
    }

    public int getFormatVersion() {
        return formatVersion;
    }

    /** Makes every release that does not support {@code version} refuse this data directory. */
    public void raiseFormatVersion(int version) {
        if (version > formatVersion) {
            formatVersion = version;
            rewriteHardState();
        }
    }

    @Override
    public boolean isHardStateDurable() {
        return writer.getProgress().operationCount() >= lastHardStateOperation;
    }

    @Override
    public boolean hasDroppedBatch() {
        return hasDroppedBatch;
    }

    @Override
    public void clearDroppedBatch() {
        if (hasDroppedBatch) {
            hasDroppedBatch = false;
            executors.allocator().execute(() -> hardStateFile.saveDroppedBatch(false));
        }
    }

    /** Records the durable end of the log in the hard state, so that its loss cannot pass for a torn write. Blocks, on any thread. */
    public void recordDurableEnd() {
        ExtentIndex.Extent last = extentIndex.findLastExtent();
        if (last != null) {
            hardStateFile.raiseUsedBlockCount(last.segment().sequence(), last.endBlock());
        }
    }

    @Override
    public long findJoinCandidate(long firstIndex) {
        return membershipEntries.findNextIndex(firstIndex);
    }

    @Override
    public @Nullable LogEntry findLastVotersEntry() {
        return membershipEntries.findLastVotersEntry();
    }

    @Override
    public long getBaseIndex() {
        return baseIndex;
    }

    @Override
    public long getLastIndex() {
        return termIndex.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        LogWriter.Progress progress = writer.getProgress();
        return progress.operationCount() >= lastDiscardOperation ? progress.lastIndex() : durableIndexAtDiscard;
    }

    @Override
    public long getTermAt(long index) {
        checkIndex(index, baseIndex, getLastIndex());
        return termIndex.getTermAt(index);
    }

    @Override
    public List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes) {
        checkIndex(firstIndex, baseIndex + 1, getLastIndex() + 1);
        List<LogEntry> coldEntries =
                firstIndex < tailCache.getFirstIndex() ? coldReader.getEntries(firstIndex, getDurableIndex()) : null;
        long availableCount = coldEntries == null ? getLastIndex() - firstIndex + 1 : coldEntries.size();
        List<LogEntry> entries = new ArrayList<>();
        long byteCount = 0;
        for (int i = 0; i < availableCount && firstIndex + i <= lastIndex; i++) {
            LogEntry entry = coldEntries == null ? tailCache.getEntry(firstIndex + i) : coldEntries.get(i);
            byteCount += entry.payload().length;
            if (byteCount > maxBytes && i > 0) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    @Override
    public void append(LogEntry entry) {
        checkIndex(entry.index(), getLastIndex() + 1, getLastIndex() + 1);
        if (entry.type() == EntryType.VOTERS) {
            // An earlier release must refuse the directory by name, even if this replica has not applied the upgrade.
            raiseFormatVersion(Feature.VOTER_CHANGES.getMinVersion());
        }
        submitOperation(new LogWriter.Append(entry));
        membershipEntries.addEntry(entry);
        termIndex.appendTerm(entry.term());
        tailCache.appendEntry(entry);
        tailCache.evictEntries(settings, getDurableIndex());
    }

    @Override
    public void truncateAfter(long index) {
        if (index < getLastIndex()) {
            submitDiscard(index, new LogWriter.Truncate(index, getTermAt(index)));
            termIndex.truncateAfter(index);
            membershipEntries.truncateAfter(index);
            tailCache.truncateAfter(index);
        }
    }

    @Override
    public void compact(long index) {
        removeSegments(index, settings.trailingSegments());
    }

    /** Like {@link #compact}, but leaves no entry through {@code index} for followers. */
    public void discardThrough(long index) {
        removeSegments(index, 0);
        raiseBaseIndex(Math.min(index, getDurableIndex()));
    }

    private void removeSegments(long index, int trailingCount) {
        HardState state = hardState;
        if (state != null && state.membership() != null && !isHardStateDurable()) {
            // The segments may hold the only durable copy of the voter list. The next compaction removes them.
            return;
        }
        long limit = Math.min(index, getDurableIndex());
        extentIndex.removeSegmentsThrough(limit, trailingCount, segments -> {
            // The allocator runs its tasks in order, so the index is durable before the first segment is removed.
            executors.allocator().execute(() -> hardStateFile.saveCompactedIndex(limit));
            allocator.releaseSegments(segments);
        });
        raiseBaseIndex(Math.min(limit, extentIndex.getBaseIndex()));
    }

    private void raiseBaseIndex(long newBaseIndex) {
        if (newBaseIndex > baseIndex) {
            baseIndex = newBaseIndex;
            termIndex.discardBefore(baseIndex);
            coldReader.invalidateRanges();
        }
    }

    @Override
    public void reset(long index, long term) {
        submitDiscard(index, new LogWriter.Reset(index, term));
        baseIndex = index;
        termIndex.reset(index, term);
        membershipEntries.truncateAfter(0);
        tailCache = new TailCache(index);
    }

    /** Returns the disk space of the segments that start above {@code index}, which only a later checkpoint frees. */
    public long getBytesAfter(long index) {
        return extentIndex.countSegmentsAfter(index) * settings.segmentBytes();
    }

    /**
     * Reads and verifies every durable entry; blocks, on any thread. Returns false if a segment is corrupt. The log
     * stops writing to that segment, and the compaction after the next checkpoint removes it.
     */
    public boolean scrubEntries(IoPacer pacer) {
        if (!hardStateFile.areAllCopiesIntact()) {
            // Updates alternate between the slots, so two passes rewrite both.
            executors.sequencer().execute(this::rewriteHardState);
        }
        BlockBuffer buffer = new BlockBuffer();
        List<ExtentIndex.Extent> extents = extentIndex.listExtents();
        for (ExtentIndex.Extent extent : extents) {
            try {
                pacer.runStep(() -> ColdReader.readExtent(extent, buffer));
                if (extent.equals(extents.get(extents.size() - 1))) {
                    requireReadableBlock(extent.segment(), extent.endBlock());
                }
            } catch (CorruptFileException | UncheckedIOException e) {
                if (extentIndex.markCorrupt(extent.segment())) {
                    LOG.error("Scrub: {}", e.getMessage());
                }
            }
        }
        return !extentIndex.hasCorruptSegment();
    }

    /** Thread-safe. */
    public boolean hasCorruptSegment() {
        return extentIndex.hasCorruptSegment();
    }

    /**
     * Blocks, on any thread. Writes to a deleted file succeed, so nothing else reveals its deletion.
     *
     * @throws CorruptFileException if a file of the log has lost its name
     */
    public void requireFilesPresent() {
        if (!directory.hasFile(HardStateFile.NAME)) {
            throw new CorruptFileException(HardStateFile.NAME, LogWriter.DELETED_FILE_PROBLEM);
        }
        for (Segment segment : extentIndex.listSegments()) {
            // Compaction removes a segment from the index before it renames the file.
            if (!directory.hasFile(segment.getName()) && extentIndex.markCorrupt(segment)) {
                throw new CorruptFileException(segment.getName(), LogWriter.DELETED_FILE_PROBLEM);
            }
        }
    }

    /** Raft takes the base entry as committed. After the loss of the oldest segment, only a checkpoint proves that. */
    private void verifyBase(LogRecovery recovery, Supplier<Stream<CheckpointMetadata>> checkpoints) {
        long index = extentIndex.getBaseIndex();
        if (!recovery.lacksFirstPredecessor() || index <= hardStateFile.getCompactedIndex()) {
            return;
        }
        if (hardStateFile.getCompactedIndex() == HardStateFile.UNKNOWN_INDEX
                || checkpoints
                        .get()
                        .anyMatch(checkpoint -> checkpoint.index() >= index
                                && termIndex.containsEntry(checkpoint.index(), checkpoint.term()))) {
            hardStateFile.saveCompactedIndex(index);
        } else {
            recovery.discardAllSegments();
        }
    }

    /** A restart takes an unreadable block after the last batch for a lost batch. */
    private static void requireReadableBlock(Segment segment, long blockIndex) {
        long offset = blockIndex * DataFile.BLOCK_BYTES;
        if (offset < segment.file().getSize()) {
            segment.file().read(offset, new byte[DataFile.BLOCK_BYTES], 0, DataFile.BLOCK_BYTES);
        }
    }

    private void rewriteHardState() {
        if (hardState != null) {
            saveHardState(hardState);
        }
    }

    private void submitDiscard(long index, LogWriter.Operation operation) {
        durableIndexAtDiscard = Math.min(getDurableIndex(), index);
        lastDiscardOperation = submitOperation(operation);
        coldReader.invalidateRanges();
    }

    private long submitOperation(LogWriter.Operation operation) {
        writer.submitOperation(operation);
        return ++operationCount;
    }

    private static void checkIndex(long index, long min, long max) {
        if (index < min || index > max) {
            throw new IllegalArgumentException("log index " + index + " is outside " + min + ".." + max);
        }
    }
}
