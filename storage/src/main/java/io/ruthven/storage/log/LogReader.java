package io.ruthven.storage.log;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.DataDirectory;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the log of a stopped replica without modifying a file. Every method may block. Not thread-safe. */
public final class LogReader {
    private final TermIndex termIndex = new TermIndex();
    private final ExtentIndex extentIndex = new ExtentIndex(LogSettings.DEFAULT);
    private final BlockBuffer buffer = new BlockBuffer();
    private final @Nullable String corruption;
    private final @Nullable HardState hardState;
    private final boolean hasDroppedBatch;

    public LogReader(DataDirectory directory) {
        HardStateFile file = directory.hasFile(HardStateFile.NAME) ? new HardStateFile(directory) : null;
        hardState = file == null ? null : file.getHardState();
        UsedSegment used = file == null ? UsedSegment.NONE : file.getUsedSegment();
        LogRecovery recovery = new LogRecovery(directory, used, termIndex, extentIndex);
        corruption = recovery.getCorruption();
        hasDroppedBatch = recovery.hasInvalidLastBatch() || (file != null && file.hasDroppedBatch());
    }

    public @Nullable HardState getHardState() {
        return hardState;
    }

    /** Returns why synced entries above {@link #getLastIndex} are lost, or null if there is no evidence of that. */
    public @Nullable String getCorruption() {
        return corruption == null && hardState != null && hardState.damaged() && hardState.clusterId() != null
                ? "the replica found its log empty or corrupt and has not rejoined since"
                : corruption;
    }

    /** Like {@link #getCorruption}, but also reports an invalid last batch, which may or may not have been synced. */
    public @Nullable String describePossibleLoss() {
        return getCorruption() == null && hasDroppedBatch
                ? "the log ends with a torn or corrupt write"
                : getCorruption();
    }

    public long getBaseIndex() {
        return extentIndex.getBaseIndex();
    }

    public long getLastIndex() {
        return termIndex.getLastIndex();
    }

    /** Returns whether the entries above {@code checkpoint} continue it. */
    public boolean continuesFrom(CheckpointMetadata checkpoint) {
        long index = checkpoint.index();
        return index >= getBaseIndex() && termIndex.containsEntry(index, checkpoint.term());
    }

    /** Returns one or more entries from {@code firstIndex}, which the log must hold. */
    public List<LogEntry> readEntries(long firstIndex) {
        ExtentIndex.Extent extent = Objects.requireNonNull(extentIndex.findExtent(firstIndex));
        return ColdReader.readExtent(extent, buffer).subList((int) (firstIndex - extent.previousIndex() - 1), (int)
                (extent.lastIndex() - extent.previousIndex()));
    }
}
