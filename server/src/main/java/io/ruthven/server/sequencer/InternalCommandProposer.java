package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.server.settings.SequencerSettings;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.log.SegmentedLog;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Proposes the commands that no client sends: the genesis, and a checkpoint whenever one is due. */
final class InternalCommandProposer {
    private final RaftNode raft;
    private final SegmentedLog log;
    private final Applier applier;
    private final SequencerSettings settings;
    private final RandomGenerator random;
    private long checkpointPosition;
    private long checkpointIndex;
    private long proposedTerm;
    private long proposedIndex;

    InternalCommandProposer(
            RaftNode raft, SegmentedLog log, Applier applier, SequencerSettings settings, RandomGenerator random) {
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.settings = settings;
        this.random = random;
    }

    /** Records that the applied state is that of a checkpoint. */
    void recordCheckpoint() {
        checkpointPosition = applier.getState().getPosition();
        checkpointIndex = raft.getAppliedIndex();
    }

    long getCheckpointPosition() {
        return checkpointPosition;
    }

    void proposeIfDue() {
        boolean isOutstanding = proposedTerm == raft.getTerm() && proposedIndex > raft.getAppliedIndex();
        if (isOutstanding || !applier.isCurrentLeader()) {
            return;
        }
        if (!applier.isReadyToLead()) {
            proposeCommand(
                    new Genesis(Objects.requireNonNull(raft.getClusterId()), random.nextLong(), StateMachine.VERSION));
        } else if (applier.getWatermark().position() - checkpointPosition >= settings.checkpointCommandCount()
                || log.getBytesAfter(checkpointIndex) >= settings.checkpointLogBytes()) {
            proposeCommand(new Checkpoint());
        }
    }

    private void proposeCommand(Command command) {
        proposedTerm = raft.getTerm();
        proposedIndex = raft.propose(EntryPayload.encodeInternal(command));
    }
}
