package io.ruthven.consensus;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The committed prefix of the log, which the host consumes as one checkpoint followed by entries. */
final class CommittedLog {
    private static final int READ_BATCH_BYTES = 1 << 20;

    private final RaftLog log;
    private final RaftHost host;
    private final Incarnation self;
    private final LastJoins lastJoins;
    private final Voters voters;
    private final ResumeRecord resumeRecord;
    private final Map<Integer, Incarnation> latestJoins = new TreeMap<>();

    private final Queue<LogEntry> readBatch = new ArrayDeque<>();
    private long commitIndex;
    private long leaderCommitIndex;
    private long appliedIndex;
    private long appliedTerm;
    private @Nullable Membership appliedMembership;
    private boolean loaded;
    private boolean current;
    private long requestedCheckpointIndex = RaftNode.NO_INDEX;

    /** The index of this incarnation's first JOIN in the log, or of a checkpoint that includes it; otherwise 0. A resumed voter has a read index instead. */
    private long ownJoinIndex;

    /** A read index that this incarnation has obtained while it was no voter; otherwise {@link Long#MAX_VALUE}. */
    private long learnerReadIndex = Long.MAX_VALUE;

    CommittedLog(
            RaftLog log,
            RaftHost host,
            Incarnation self,
            LastJoins lastJoins,
            Voters voters,
            ResumeRecord resumeRecord) {
        this.log = log;
        this.host = host;
        this.self = self;
        this.lastJoins = lastJoins;
        this.voters = voters;
        this.resumeRecord = resumeRecord;
        commitIndex = log.getBaseIndex();
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getClusterCommitIndex() {
        return Math.max(commitIndex, leaderCommitIndex);
    }

    void setLeaderCommitIndex(long index) {
        leaderCommitIndex = index;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns a committed index at or above this incarnation's JOIN, or 0 if that is not known to be committed. */
    long getCommittedJoinIndex() {
        return ownJoinIndex <= commitIndex ? ownJoinIndex : 0;
    }

    /** Like a JOIN, {@code readIndex} is at or above every entry that was committed before this process started. */
    void substituteJoinIndex(long readIndex) {
        if (getCommittedJoinIndex() == 0) {
            ownJoinIndex = readIndex;
        }
    }

    /** Undoes {@link #substituteJoinIndex}. */
    void requireOwnJoin() {
        ownJoinIndex = 0;
        current = false;
    }

    boolean hasLearnerReadIndex() {
        return learnerReadIndex != Long.MAX_VALUE;
    }

    void recordLearnerReadIndex(long readIndex) {
        learnerReadIndex = Math.min(learnerReadIndex, readIndex);
    }

    /** Takes over the host's state, or its load in progress. */
    void continueLearner(LearnerProgress progress) {
        advanceCommitIndex(progress.commitIndex());
        if (progress.isLoading()) {
            appliedIndex = progress.applied().index();
            requestedCheckpointIndex = log.getBaseIndex();
            host.lowerCheckpointIndex(requestedCheckpointIndex);
        } else if (progress.isLoaded()) {
            resumeAfter(progress.applied());
            if (progress.isServing()) {
                recordLearnerReadIndex(appliedIndex);
                current = true;
            }
        }
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Returns whether the state has reached the leader's commit index, and this incarnation's JOIN or read index, since its load. */
    boolean isCurrent() {
        return current;
    }

    long getRequestedCheckpointIndex() {
        return requestedCheckpointIndex;
    }

    void advanceCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Replaces the entries from the index of {@code entry}, none of which may be committed, with {@code entry}. */
    void storeEntry(LogEntry entry) {
        boolean isTruncating = entry.index() <= log.getLastIndex();
        if (isTruncating) {
            log.truncateAfter(entry.index() - 1);
            lastJoins.onTruncatedAfter(entry.index() - 1);
            resumeRecord.recordTruncation(entry.index() - 1);
            ownJoinIndex = ownJoinIndex < entry.index() ? ownJoinIndex : 0;
        }
        log.append(entry);
        lastJoins.onEntryStored(entry);
        if (ownJoinIndex == 0 && self.equals(Incarnation.findJoin(entry))) {
            ownJoinIndex = entry.index();
        }
        if (isTruncating || entry.type() == EntryType.VOTERS) {
            voters.refreshList();
        }
    }

    @Nullable
    LogEntry pollEntry(Predicate<LogEntry> isReady) {
        if (!loaded) {
            return null;
        }
        LogEntry entry = appliedIndex < commitIndex ? readNextEntry(isReady) : null;
        current |= appliedIndex == getClusterCommitIndex()
                && (getCommittedJoinIndex() > 0 || appliedIndex >= learnerReadIndex);
        return entry;
    }

    private @Nullable LogEntry readNextEntry(Predicate<LogEntry> isReady) {
        if (readBatch.isEmpty()) {
            readBatch.addAll(log.getEntries(appliedIndex + 1, commitIndex, READ_BATCH_BYTES));
        }
        if (readBatch.isEmpty() || !isReady.test(readBatch.element())) {
            return null;
        }
        LogEntry entry = readBatch.remove();
        appliedIndex = entry.index();
        appliedTerm = entry.term();
        lastJoins.onEntryRead(entry);
        Incarnation join = Incarnation.findJoin(entry);
        if (join != null) {
            recordJoin(join);
        }
        if (entry.type() == EntryType.VOTERS) {
            appliedMembership = Membership.decodeEntry(entry);
            voters.recordCommitted(appliedMembership);
        }
        return entry;
    }

    CheckpointMetadata getCheckpointMetadata() {
        return new CheckpointMetadata(appliedIndex, appliedTerm, List.copyOf(latestJoins.values()), appliedMembership);
    }

    /** Asks the host for a checkpoint, unless it is already loading one. */
    void requestCheckpoint(long minIndex) {
        if (requestedCheckpointIndex == RaftNode.NO_INDEX) {
            requestedCheckpointIndex = minIndex;
            loaded = false;
            current = false;
            host.loadCheckpoint(minIndex);
        }
    }

    /**
     * Lets a load in progress end with any checkpoint that the log continues from. The one that an earlier leader asked
     * for may have been lost with its disk, and the others may be unable to commit it again without this voter.
     */
    void relaxCheckpointRequest() {
        if (requestedCheckpointIndex > log.getBaseIndex()) {
            requestedCheckpointIndex = log.getBaseIndex();
            host.lowerCheckpointIndex(requestedCheckpointIndex);
        }
    }

    /** Returns false if the host compacted the log beyond the checkpoint meanwhile, so that it must load again. */
    boolean completeRequest(CheckpointMetadata checkpoint) {
        if (requestedCheckpointIndex == RaftNode.NO_INDEX || checkpoint.index() < requestedCheckpointIndex) {
            throw new IllegalStateException("loaded a checkpoint at index " + checkpoint.index()
                    + ", but the requested minIndex is " + requestedCheckpointIndex);
        }
        requestedCheckpointIndex = RaftNode.NO_INDEX;
        return checkpoint.index() >= log.getBaseIndex();
    }

    /** Returns whether the log holds the last entry of the checkpoint, and so may keep the entries above it. */
    boolean isPrefixOfLog(CheckpointMetadata checkpoint) {
        return checkpoint.index() <= log.getLastIndex() && log.getTermAt(checkpoint.index()) == checkpoint.term();
    }

    void resetLog(CheckpointMetadata checkpoint) {
        if (checkpoint.index() <= commitIndex) {
            throw new ContradictionException("the checkpoint at index " + checkpoint.index() + " has term "
                    + checkpoint.term() + ", but the committed entry has term " + log.getTermAt(checkpoint.index()));
        }
        ownJoinIndex = getCommittedJoinIndex();
        voters.recordCommitted(checkpoint.membership());
        // The recorded entry must suit both logs: the old one holds it, and it is below the base of the new one.
        resumeRecord.recordTruncation(Math.min(checkpoint.index() - 1, log.getLastIndex()));
        log.reset(checkpoint.index(), checkpoint.term());
        lastJoins.onTruncatedAfter(checkpoint.index());
        lastJoins.onCheckpointLoaded(checkpoint);
        advanceCommitIndex(checkpoint.index());
        voters.refreshList();
    }

    void resumeAfter(CheckpointMetadata checkpoint) {
        loaded = true;
        readBatch.clear();
        appliedIndex = checkpoint.index();
        appliedTerm = checkpoint.term();
        advanceCommitIndex(appliedIndex);
        lastJoins.onCheckpointLoaded(checkpoint);
        appliedMembership = checkpoint.membership();
        voters.recordCommitted(appliedMembership);
        latestJoins.clear();
        checkpoint.joins().forEach(this::recordJoin);
        if (ownJoinIndex == 0 && checkpoint.joins().contains(self)) {
            ownJoinIndex = checkpoint.index();
        }
    }

    private void recordJoin(Incarnation join) {
        latestJoins.put(join.nodeId(), join);
    }
}
