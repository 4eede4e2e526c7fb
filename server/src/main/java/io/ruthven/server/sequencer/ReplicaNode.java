package io.ruthven.server.sequencer;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LearnerProgress;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.Membership;
import io.ruthven.consensus.RaftHost;
import io.ruthven.consensus.RaftLog;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.server.learner.LearnerNode;
import io.ruthven.server.learner.UpstreamFileSource;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.store.PeerFileSources;
import io.ruthven.server.store.StateStore;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This replica's log and role. A learner hands its log to a {@link RaftNode} once a voter connects to it as a peer,
 * because by V5 it must vote before it has seen its addition. Its disk may then hold uncommitted entries, so it never
 * returns to a {@link LearnerNode}; outside the voter list the leader feeds it.
 */
final class ReplicaNode implements ReplicatedLog {
    private static final class ClosedHandler implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {}

        @Override
        public void onClosed(String reason) {}
    }

    private final SequencerEnvironment environment;
    private final RaftHost host;
    private volatile ReplicatedLog node;
    private @Nullable Function<RaftNode, VoterRole> voterRoleFactory;
    private @Nullable ReplicaRole role;
    private boolean expectsTakeover;

    ReplicaNode(SequencerEnvironment environment, RaftHost host) {
        this.environment = environment;
        this.host = host;
        HardState hardState = environment.log().getHardState();
        if (environment.config().isLearner(environment.replicaId()) && (hardState == null || hardState.term() == 0)) {
            LearnerNode learner = new LearnerNode(environment.toLearnerEnvironment(), host);
            PeerFileSources sources = environment.fileSources();
            sources.useSources(List.of(new UpstreamFileSource(learner::getSourceId, sources.getConnector())));
            node = learner;
        } else {
            RaftNode voter = createRaftNode();
            environment
                    .fileSources()
                    .usePeers(voter.listPresumedVoterIds().stream()
                            .filter(environment.config()::hasAddress)
                            .toList());
            node = voter;
        }
    }

    /** Must precede {@link #getRole}. */
    void createRole(Supplier<ResourcePressure> pressure, StateStore store) {
        voterRoleFactory = voter -> new VoterRole(environment, voter, pressure, store);
        role = node instanceof RaftNode voter
                ? voterRoleFactory.apply(voter)
                : new LearnerRole(environment, (LearnerNode) node, pressure);
    }

    ReplicaRole getRole() {
        return Objects.requireNonNull(role);
    }

    /** Returns the replica that feeds a {@link LearnerNode}, or else 0. Thread-safe. */
    int getSourceId() {
        return node instanceof LearnerNode learner ? learner.getSourceId() : 0;
    }

    /** Returns null while Raft may still adopt a peer's cluster ID. */
    @Nullable
    UUID getFinalClusterId() {
        return node instanceof RaftNode voter ? voter.getFinalClusterId() : node.getClusterId();
    }

    void onClusterMismatch(int peerId) {
        if (node instanceof RaftNode voter && peerId < Membership.ID_COUNT) {
            voter.onClusterMismatch(peerId);
        }
    }

    ConnectionHandler acceptPeer(int peerId, Connection connection) {
        if (expectsTakeover && getClusterId() == null) {
            // The peer has started the new cluster first. An empty disk that joined it now would know no voters.
            connection.close();
            return new ClosedHandler();
        }
        joinConsensus();
        return getRole().getLink(peerId).acceptConnection(connection);
    }

    private void joinConsensus() {
        if (node instanceof LearnerNode learner) {
            replaceLearner(learner, learner.stopFollowing());
            host.onStatusChanged(
                    "FOLLOWER: ready to vote, because a voter has connected or the log lists this replica");
        }
    }

    Response answerTakeover(Request.TakeOver request, Applier applier) {
        return new Takeover(environment, this, applier).answerRequest(request);
    }

    boolean isLearnerNode() {
        return node instanceof LearnerNode;
    }

    void expectTakeover() {
        expectsTakeover = true;
    }

    /** Requires {@link #isLearnerNode}. Nothing is acknowledged in the new cluster yet, so no disk counts as damaged. */
    void startCluster(UUID clusterId, List<Integer> voterIds) {
        LearnerNode learner = (LearnerNode) node;
        LearnerProgress progress = learner.stopFollowing();
        RaftLog log = environment.log();
        // A positive term makes the cluster ID final, and the next process a voter whatever its configuration says.
        long term = Math.max(1, log.getTermAt(log.getLastIndex()));
        log.saveHardState(new HardState(environment.replicaId(), voterIds, clusterId, term, null, false));
        replaceLearner(
                learner,
                new LearnerProgress(
                        progress.applied(), progress.commitIndex(), progress.isLoaded(), progress.isLoading(), false));
        host.onStatusChanged("RECOVERING: an operator has made the learners " + voterIds
                + " the voters of the new cluster " + clusterId);
    }

    private void replaceLearner(LearnerNode learner, LearnerProgress progress) {
        RaftNode voter = createRaftNode();
        node = voter;
        role = Objects.requireNonNull(voterRoleFactory).apply(voter);
        voter.continueLearner(progress);
        learner.listPendingReads().forEach(voter::requestReadIndex);
        role.start();
    }

    private RaftNode createRaftNode() {
        return new RaftNode(
                environment.replicaId(),
                environment.config().getReplicaIds(),
                environment.settings().raft(),
                environment.log(),
                environment.resumeMemory(),
                host,
                environment.platform().getRandom());
    }

    @Override
    public void tick(long nowNs) {
        if (node instanceof LearnerNode learner && learner.getMembership().hasVoter(environment.replicaId())) {
            joinConsensus();
        }
        node.tick(nowNs);
    }

    /** Only a voter's report may confirm a checksum. */
    @Override
    public void forwardProposal(byte[] payload) {
        if (node instanceof RaftNode voter && voter.isVoter()) {
            voter.forwardProposal(payload);
        }
    }

    @Override
    public @Nullable LogEntry pollCommittedEntry(Predicate<LogEntry> isReady) {
        return node.pollCommittedEntry(isReady);
    }

    @Override
    public void requestReadIndex(LongConsumer callback) {
        node.requestReadIndex(callback);
    }

    @Override
    public CheckpointMetadata getCheckpointMetadata() {
        return node.getCheckpointMetadata();
    }

    @Override
    public void reloadCheckpoint() {
        node.reloadCheckpoint();
    }

    @Override
    public void onCheckpointInstalled(CheckpointMetadata checkpoint) {
        node.onCheckpointInstalled(checkpoint);
    }

    @Override
    public void onCheckpointLoaded(CheckpointMetadata checkpoint) {
        node.onCheckpointLoaded(checkpoint);
    }

    @Override
    public boolean isLeader() {
        return node.isLeader();
    }

    @Override
    public boolean canPropose() {
        return node.canPropose();
    }

    @Override
    public long propose(byte[] payload) {
        return node.propose(payload);
    }

    @Override
    public boolean isServing() {
        return node.isServing();
    }

    @Override
    public int getLeaderId() {
        return node.getLeaderId();
    }

    @Override
    public long getTerm() {
        return node.getTerm();
    }

    @Override
    public long getCommitIndex() {
        return node.getCommitIndex();
    }

    @Override
    public long getAppliedIndex() {
        return node.getAppliedIndex();
    }

    @Override
    public @Nullable UUID getClusterId() {
        return node.getClusterId();
    }

    @Override
    public RaftStatus getStatus() {
        return node.getStatus();
    }

    @Override
    public Membership getMembership() {
        return node.getMembership();
    }
}
