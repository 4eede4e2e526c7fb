package io.ruthven.server.learner;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.ContradictionException;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftHost;
import io.ruthven.consensus.RaftLog;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A learner's copy of the committed log, which its host consumes as one checkpoint followed by entries. Entries on disk
 * count as committed only once a source has confirmed their term, because the cluster may have lost them since.
 */
final class LogCopy {
    private static final int READ_BATCH_BYTES = 1 << 20;

    private record Write(long lastIndex, int byteCount) {}

    private final RaftLog log;
    private final RaftHost host;
    private final Queue<LogEntry> readBatch = new ArrayDeque<>();
    private final Queue<Write> pendingWrites = new ArrayDeque<>();
    private CheckpointMetadata applied = CheckpointMetadata.INITIAL;
    private long commitIndex;
    private long pendingBytes;
    private boolean isLoaded;
    private boolean isLoading;
    private boolean acceptsEntries;

    LogCopy(RaftLog log, RaftHost host) {
        this.log = log;
        this.host = host;
        commitIndex = log.getBaseIndex();
    }

    CheckpointMetadata getApplied() {
        return applied;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getLastIndex() {
        return log.getLastIndex();
    }

    boolean isLoading() {
        return isLoading;
    }

    boolean isLoaded() {
        return isLoaded;
    }

    /** Returns false while a checkpoint may still replace the log. */
    boolean acceptsEntries() {
        return acceptsEntries;
    }

    /** Returns the bytes that are appended and not yet durable. */
    long countPendingBytes() {
        while (!pendingWrites.isEmpty() && pendingWrites.element().lastIndex <= log.getDurableIndex()) {
            pendingBytes -= pendingWrites.remove().byteCount;
        }
        return pendingBytes;
    }

    /** Requires that {@code page} leaves no gap. */
    void appendPage(LogPage page) {
        confirmEntry(page.previousIndex(), page.previousTerm());
        for (LogEntry entry : page.entries()) {
            if (entry.index() > log.getLastIndex()) {
                log.append(entry);
            }
            confirmEntry(entry.index(), entry.term());
        }
        if (!page.entries().isEmpty()) {
            Write write = new Write(page.getLastIndex(), page.estimateByteCount());
            pendingWrites.add(write);
            pendingBytes += write.byteCount;
        }
    }

    /** Records that the cluster has committed {@code term} at {@code index}, which is at most the last index. */
    void confirmEntry(long index, long term) {
        boolean matches =
                index < log.getBaseIndex() ? term <= log.getTermAt(log.getBaseIndex()) : term == log.getTermAt(index);
        if (!matches) {
            throw new ContradictionException("the cluster has committed term " + term + " at index " + index
                    + ", where this learner holds another entry: the voters have lost acknowledged commands."
                    + " Keep this data directory, which has them, and start the learner on an empty one");
        }
        commitIndex = Math.max(commitIndex, index);
    }

    @Nullable
    LogEntry pollEntry(Predicate<LogEntry> isReady) {
        if (!isLoaded || applied.index() == commitIndex) {
            return null;
        }
        if (readBatch.isEmpty()) {
            readBatch.addAll(log.getEntries(applied.index() + 1, commitIndex, READ_BATCH_BYTES));
        }
        if (readBatch.isEmpty() || !isReady.test(readBatch.element())) {
            return null;
        }
        applied = applied.advanceTo(readBatch.element());
        return readBatch.remove();
    }

    /** Asks the host for a checkpoint, unless it is already loading one. */
    void requestCheckpoint(long minIndex) {
        acceptsEntries = false;
        if (!isLoading) {
            isLoading = true;
            isLoaded = false;
            host.loadCheckpoint(Math.max(minIndex, log.getBaseIndex()));
        }
    }

    void onCheckpointInstalled(CheckpointMetadata checkpoint) {
        if (checkpoint.index() > log.getLastIndex()) {
            log.reset(checkpoint.index(), checkpoint.term());
        }
        confirmEntry(checkpoint.index(), checkpoint.term());
        acceptsEntries = true;
    }

    void onCheckpointLoaded(CheckpointMetadata checkpoint) {
        isLoading = false;
        onCheckpointInstalled(checkpoint);
        readBatch.clear();
        applied = checkpoint;
        isLoaded = checkpoint.index() >= log.getBaseIndex();
    }
}
