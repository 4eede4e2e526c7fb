package io.ruthven.consensus;

import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's log as one replica's state machine uses it. A voter's is its {@link RaftNode}, which documents the
 * methods. A learner's holds only committed entries, and never leads.
 */
public interface ReplicatedLog {
    void tick(long nowNs);

    @Nullable
    LogEntry pollCommittedEntry(Predicate<LogEntry> isReady);

    void requestReadIndex(LongConsumer callback);

    CheckpointMetadata getCheckpointMetadata();

    void reloadCheckpoint();

    void onCheckpointInstalled(CheckpointMetadata checkpoint);

    void onCheckpointLoaded(CheckpointMetadata checkpoint);

    boolean isLeader();

    boolean canPropose();

    long propose(byte[] payload);

    void forwardProposal(byte[] payload);

    boolean isServing();

    int getLeaderId();

    long getTerm();

    long getCommitIndex();

    long getAppliedIndex();

    @Nullable
    UUID getClusterId();

    RaftStatus getStatus();

    Membership getMembership();
}
