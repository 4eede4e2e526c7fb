package io.ruthven.server.sequencer;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Platform;
import io.ruthven.server.settings.SequencerSettings;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.log.SegmentedLog;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Proposes the commands that no client sends: the genesis, a new version, and a checkpoint whenever one is due. */
final class InternalCommandProposer {
    private final ReplicatedLog raft;
    private final SegmentedLog log;
    private final Applier applier;
    private final Proposals proposals;
    private final CheckpointSchedule schedule;
    private final Clock clock;
    private final RandomGenerator random;

    private long checkpointIndex;
    private long proposedTerm;
    private long proposedIndex;

    InternalCommandProposer(
            ReplicatedLog raft,
            SegmentedLog log,
            Applier applier,
            Proposals proposals,
            SequencerSettings settings,
            Platform platform) {
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.proposals = proposals;
        schedule = new CheckpointSchedule(settings);
        clock = platform.getClock();
        random = platform.getRandom();
    }

    /** Records that the applied state is that of a checkpoint. */
    void recordCheckpoint() {
        schedule.recordStart(applier.getState().getPosition(), clock.getMonotonicNs());
        checkpointIndex = raft.getAppliedIndex();
    }

    void recordDurableCheckpoint(long position) {
        schedule.recordCompletion(position, clock.getMonotonicNs());
    }

    long getCheckpointPosition() {
        return schedule.getPosition();
    }

    /** {@code commonVersion} is the highest state machine version that every voter accepts. */
    void proposeIfDue(int commonVersion) {
        boolean isOutstanding = proposedTerm == raft.getTerm() && proposedIndex > raft.getAppliedIndex();
        if (isOutstanding || !applier.isCurrentLeader()) {
            return;
        }
        if (!applier.isReadyToLead() || commonVersion > applier.getState().getVersion()) {
            proposeGenesis(commonVersion);
        } else if (schedule.isDue(
                        applier.getWatermark().position(), log.getBytesAfter(checkpointIndex), clock.getMonotonicNs())
                || applier.getState().isCheckpointDue()) {
            proposeCommands(new Checkpoint());
        }
    }

    /** A checkpoint follows an upgrade in the same entry, so no history segment has commands of two versions. */
    private void proposeGenesis(int commonVersion) {
        StateMachine state = applier.getState();
        int version = Math.max(commonVersion, state.getVersion());
        Genesis genesis = new Genesis(Objects.requireNonNull(raft.getClusterId()), random.nextLong(), version);
        if (state.getClusterId() != null && version > state.getVersion()) {
            proposedTerm = raft.getTerm();
            proposedIndex = proposals.proposeUpgrade(EntryPayload.encodeInternal(genesis, new Checkpoint()));
        } else {
            proposeCommands(genesis);
        }
    }

    private void proposeCommands(Command... commands) {
        proposedTerm = raft.getTerm();
        proposedIndex = raft.propose(EntryPayload.encodeInternal(commands));
    }
}
