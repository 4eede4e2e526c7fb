package io.ruthven.server.sequencer.admission;

import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Resend;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Platform;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.sequencer.placement.ShardMonitor;
import io.ruthven.server.settings.SequencerSettings;
import io.ruthven.server.staging.ActionStager;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.storage.log.SegmentedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Proposes the commands that no client sends: the genesis with the first slice map, its changes, a new version, a checkpoint whenever one is due, and resends. */
public final class InternalCommandProposer {
    /** Limits the commands for a source whose duplicates alternate between dates. */
    private static final long RESEND_INTERVAL_NS = 100_000_000;

    private final ReplicatedLog raft;
    private final SegmentedLog log;
    private final Applier applier;
    private final Proposals proposals;
    private final CheckpointSchedule schedule;
    private final SliceCheckpointSchedule sliceSchedule;
    private final ShardMonitor shardMonitor;
    private final MigrationSteps migration;
    private final ActionStager stager;
    private final ShardTopology topology;
    private final long overflowAllowance;
    private final Clock clock;
    private final RandomGenerator random;

    private long checkpointIndex;
    private long proposedTerm;
    private long proposedIndex;
    private long nextResendNs;

    public InternalCommandProposer(
            ReplicatedLog raft,
            SegmentedLog log,
            Applier applier,
            Proposals proposals,
            SequencerSettings settings,
            ShardTopology topology,
            ShardMonitor shardMonitor,
            MigrationSteps migration,
            ActionStager stager,
            Platform platform) {
        this.stager = stager;
        this.shardMonitor = shardMonitor;
        this.migration = migration;
        this.topology = topology;
        overflowAllowance = settings.overflowAllowance();
        this.raft = raft;
        this.log = log;
        this.applier = applier;
        this.proposals = proposals;
        schedule = new CheckpointSchedule(settings);
        clock = platform.getClock();
        sliceSchedule = new SliceCheckpointSchedule(settings.checkpointCommandCount(), clock.getMonotonicNs());
        random = platform.getRandom();
        nextResendNs = clock.getMonotonicNs();
    }

    /** Records that the applied state is that of a checkpoint. */
    public void recordCheckpoint() {
        schedule.recordStart(applier.getState().getPosition(), clock.getMonotonicNs());
        checkpointIndex = raft.getAppliedIndex();
    }

    public void recordDurableCheckpoint(long position, long checkpointBytes) {
        schedule.recordCompletion(position, checkpointBytes, clock.getMonotonicNs());
    }

    /** Returns whether the next checkpoint is due before this replica has written the latest. Valid in every role. */
    public boolean isCheckpointWriteLate() {
        return schedule.isWriteLate(applier.getWatermark().position(), log.getBytesAfter(checkpointIndex));
    }

    public long getCheckpointPosition() {
        return schedule.getPosition();
    }

    /** {@code commonVersion} is the highest state machine version that every voter accepts, and 1 unless {@code isEveryVoterKnown}. */
    public void proposeIfDue(int commonVersion, boolean isEveryVoterKnown) {
        boolean isOutstanding = proposedTerm == raft.getTerm() && proposedIndex > raft.getAppliedIndex();
        if (isOutstanding || !applier.isCurrentLeader()) {
            return;
        }
        // A new cluster must not book under the rules of version 1 because a voter is late.
        if (!isEveryVoterKnown && applier.getState().getClusterId() == null) {
            return;
        }
        ShardCatalog shards = applier.getState().findCopyCatalog();
        CheckpointSlices sliceCheckpoint = shards == null
                ? null
                : sliceSchedule.pollCommand(shards, applier.getWatermark().position(), clock.getMonotonicNs());
        boolean allowsCheckpoint = !stager.isPostponingCheckpoints();
        if (!applier.isReadyToLead() || commonVersion > applier.getState().getVersion()) {
            proposeGenesis(commonVersion);
        } else if (allowsCheckpoint && sliceCheckpoint != null && !schedule.isWriting()) {
            proposeCommands(sliceCheckpoint);
        } else if (allowsCheckpoint
                && (schedule.isDue(
                                applier.getWatermark().position(),
                                log.getBytesAfter(checkpointIndex),
                                clock.getMonotonicNs())
                        || (!schedule.isWriting() && applier.getState().isCheckpointDue()))) {
            proposeCommands(new Checkpoint());
        } else if (applier.getState().getVersion() >= CommandType.RESEND.getMinVersion()
                && proposals.getResends().hasUnpolledResends()
                && clock.getMonotonicNs() - nextResendNs >= 0) {
            proposeResends();
        } else {
            List<Command> steps = migration.pollCommands(applier.getState());
            List<Command> placement =
                    steps.isEmpty() ? shardMonitor.pollCommands(applier.getState(), raft.getTerm()) : steps;
            if (!placement.isEmpty()) {
                proposeCommands(placement.toArray(Command[]::new));
            }
        }
    }

    private void proposeResends() {
        nextResendNs = clock.getMonotonicNs() + RESEND_INTERVAL_NS;
        List<Resend> resends = proposals.getResends().pollDateChanges(applier.getState());
        if (!resends.isEmpty()) {
            proposeCommands(resends.toArray(Command[]::new));
        }
    }

    /**
     * A checkpoint follows an upgrade in the same entry, so no history segment has commands of two versions. A sharded
     * cluster starts in one entry too, once every voter supports that, so no client command precedes its slice map.
     */
    private void proposeGenesis(int commonVersion) {
        StateMachine state = applier.getState();
        int version = Math.max(commonVersion, state.getVersion());
        Genesis genesis = new Genesis(Objects.requireNonNull(raft.getClusterId()), random.nextLong(), version)
                .withVoterCount(raft.getMembership().voterIds().size());
        List<Command> commands = new ArrayList<>(List.of(genesis));
        if (state.isSharded() && !genesis.clusterId().equals(state.getClusterId())) {
            // The genesis of a restored cluster empties the map. The restore has placed the files by the same function.
            commands.addAll(RestoredPlacement.createCommands(
                    topology.shards(), state.getSliceMap().getSliceCount()));
        }
        if (state.getClusterId() != null && version > state.getVersion()) {
            commands.add(new Checkpoint());
            proposedTerm = raft.getTerm();
            proposedIndex = proposals.proposeUpgrade(EntryPayload.encodeInternal(commands.toArray(Command[]::new)));
        } else if (state.getClusterId() != null || topology.shards().isEmpty()) {
            proposeCommands(commands.toArray(Command[]::new));
        } else if (Feature.SHARD_SERVERS.isActiveIn(version)) {
            proposeCommands(Stream.concat(
                            Stream.of(genesis), InitialPlacement.createCommands(topology, overflowAllowance).stream())
                    .toArray(Command[]::new));
        }
    }

    private void proposeCommands(Command... commands) {
        proposedTerm = raft.getTerm();
        proposedIndex = raft.propose(EntryPayload.encodeInternal(commands));
    }
}
