package io.ruthven.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last JOIN of each voter in this voter's checkpoint and log, committed or not. It is unknown until a checkpoint
 * is loaded and the entries that were on the disk at the start have been read.
 */
final class LastJoins {
    private static final int SCAN_BATCH_BYTES = 1 << 20;

    private final RaftLog log;
    private final NavigableMap<Long, Incarnation> loggedJoins = new TreeMap<>();
    private final Map<Integer, UUID> joinIdsByNode = new HashMap<>();
    private @Nullable CheckpointMetadata checkpoint;
    private long firstUnreadIndex;
    private long lastUnreadIndex;
    private boolean isScanNeeded;

    LastJoins(RaftLog log) {
        this.log = log;
        lastUnreadIndex = log.getLastIndex();
    }

    boolean isKnown() {
        return checkpoint != null && firstUnreadIndex > lastUnreadIndex;
    }

    /** Returns false while the answer is unknown, and then has {@link #continueScan} find it. */
    boolean isLastJoin(int nodeId, UUID joinId) {
        isScanNeeded = true;
        return isKnown() && joinId.equals(joinIdsByNode.get(nodeId));
    }

    /** Reads ahead of the replay, which needs a commit. Requires a loaded checkpoint. */
    void continueScan() {
        long startIndex = RaftNode.NO_INDEX;
        while (isScanNeeded && !isKnown() && firstUnreadIndex > startIndex) {
            startIndex = firstUnreadIndex;
            firstUnreadIndex = log.findJoinCandidate(startIndex);
            if (firstUnreadIndex <= lastUnreadIndex) {
                log.getEntries(firstUnreadIndex, lastUnreadIndex, SCAN_BATCH_BYTES)
                        .forEach(this::onEntryRead);
            }
        }
    }

    void onEntryRead(LogEntry entry) {
        if (entry.index() == firstUnreadIndex && firstUnreadIndex <= lastUnreadIndex) {
            firstUnreadIndex++;
            onEntryStored(entry);
        }
    }

    void onEntryStored(LogEntry entry) {
        Incarnation join = Incarnation.findJoin(entry);
        if (join != null) {
            loggedJoins.put(entry.index(), join);
            rebuildJoinIds();
        }
    }

    void onTruncatedAfter(long index) {
        lastUnreadIndex = Math.min(lastUnreadIndex, index);
        loggedJoins.tailMap(index, false).clear();
        rebuildJoinIds();
    }

    void onCheckpointLoaded(CheckpointMetadata loaded) {
        if (checkpoint == null || loaded.index() > checkpoint.index()) {
            checkpoint = loaded;
            firstUnreadIndex = Math.max(firstUnreadIndex, loaded.index() + 1);
            loggedJoins.headMap(loaded.index(), true).clear();
            rebuildJoinIds();
        }
    }

    private void rebuildJoinIds() {
        joinIdsByNode.clear();
        if (checkpoint != null) {
            checkpoint.joins().forEach(join -> joinIdsByNode.put(join.nodeId(), join.id()));
        }
        loggedJoins.values().forEach(join -> joinIdsByNode.put(join.nodeId(), join.id()));
    }
}
