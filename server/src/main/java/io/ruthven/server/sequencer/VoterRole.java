package io.ruthven.server.sequencer;

import io.ruthven.consensus.Incarnation;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.admission.InternalCommandProposer;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.peer.DiskTolerance;
import io.ruthven.server.sequencer.peer.HealthMonitor;
import io.ruthven.server.sequencer.peer.MembershipChanger;
import io.ruthven.server.sequencer.peer.PeerLink;
import io.ruthven.server.sequencer.peer.Peers;
import io.ruthven.server.sequencer.peer.StandbyReplacer;
import io.ruthven.server.store.StateStore;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links of a voter, or of a replica before its addition or after its removal, and what it does with their statuses. */
final class VoterRole implements ReplicaRole {
    private final int replicaId;
    private final RaftNode raft;
    private final Peers peers;
    private final HealthMonitor health;
    private final MembershipChanger changer;
    private final DiskTolerance tolerance;
    private final StandbyReplacer standby;

    VoterRole(SequencerEnvironment environment, RaftNode raft, Supplier<ResourcePressure> pressure, StateStore store) {
        this.raft = raft;
        replicaId = environment.replicaId();
        peers = new Peers(environment, raft, pressure, store);
        health = new HealthMonitor(environment, raft, peers, pressure);
        changer = new MembershipChanger(environment, raft, peers);
        standby = new StandbyReplacer(environment.config(), raft, peers, changer, health.getHistory());
        tolerance = new DiskTolerance(raft, environment.hasVoterCredential());
    }

    @Override
    public PeerLink getLink(int peerId) {
        return peers.getLink(peerId);
    }

    @Override
    public void start() {
        peers.start();
    }

    @Override
    public void flush() {
        peers.flush();
    }

    @Override
    public void requestCheckpoint() {
        raft.forwardProposal(EntryPayload.encodeInternal(new Checkpoint()));
    }

    @Override
    public void onServingChanged() {
        peers.broadcastPeerStatus();
    }

    @Override
    public void tick(
            long nowNs,
            boolean isVersion2Active,
            boolean isAdmissionStalled,
            InternalCommandProposer internalCommands) {
        peers.tick(nowNs);
        tolerance.tick();
        internalCommands.proposeIfDue(peers.getCommonVersion(), peers.hasStatusOfEveryVoter());
        peers.getStallDetector().tick(isAdmissionStalled);
        health.tick(nowNs);
        standby.tick(nowNs);
        if (isVersion2Active) {
            raft.enableResumption();
        }
    }

    @Override
    public long advanceTime() {
        return peers.getClusterClock().advanceTime();
    }

    @Override
    public long getSkewMicros() {
        return peers.getClusterClock().getSkewMicros();
    }

    @Override
    public boolean isConnectedToAllPeers() {
        return raft.isConnectedToAllPeers();
    }

    @Override
    public boolean isSlow() {
        return health.isSlow();
    }

    @Override
    public boolean isLastChoiceForDownloads() {
        return !raft.isVoter() || peers.assessHealth().isLastChoiceForDownloads(replicaId);
    }

    @Override
    public Response.@Nullable Failure findRefusal() {
        return health.findRefusal();
    }

    @Override
    public List<Integer> listPathIds() {
        return List.of(replicaId);
    }

    @Override
    public Stream<String> listDetails() {
        return Stream.concat(
                peers.listWarnings(),
                Stream.of(tolerance.describeLimit(), standby.describeProgress(), describeMissingVote()));
    }

    private String describeMissingVote() {
        if (raft.getMembership().removedIds().contains(replicaId)) {
            return "removed from the voters; stop it, and delete its data directory and its key";
        }
        return !raft.isVoter() && raft.isServing() ? "fed by the leader, and ready to be added as a voter" : "";
    }

    @Override
    public ClusterHealth assessHealth() {
        ClusterHealth cluster = peers.assessHealth().toClusterHealth();
        if (raft.listPresumedVoterIds().contains(replicaId)) {
            return cluster;
        }
        ClusterHealth.Voter own = new ClusterHealth.Voter(
                replicaId,
                raft.isServing() ? peers.getOwnHealth().slowness() : ClusterHealth.Condition.CATCHING_UP,
                peers.getOwnHealth().lagMs(),
                true,
                cluster.acceptsFills());
        return new ClusterHealth(cluster.availability(), cluster.action(), List.of(own));
    }

    @Override
    public Role describeRole(RaftStatus status) {
        if (!raft.isVoter()) {
            return status.serving() ? Role.LEARNER : Role.RECOVERING;
        }
        if (status.voterState() != VoterState.ACTIVE) {
            return Role.RECOVERING;
        }
        if (!status.serving()) {
            return Role.REPLAYING;
        }
        return switch (status.role()) {
            case LEADER -> Role.LEADER;
            case FOLLOWER -> Role.FOLLOWER;
            case PRE_CANDIDATE, CANDIDATE -> Role.CANDIDATE;
        };
    }

    @Override
    public Response answerOperatorRequest(Request request) {
        try {
            if (request instanceof Request.Bootstrap bootstrap) {
                raft.bootstrap(bootstrap.clusterId());
            } else if (request instanceof Request.ForceQuorum force) {
                raft.forceQuorum(force.voters().stream()
                        .map(voter -> new Incarnation(voter.replicaId(), voter.incarnation()))
                        .toList());
            } else if (request instanceof Request.TransferLeadership transfer) {
                return transferLeadership(transfer.replicaId());
            } else if (request instanceof Request.ChangeMembership change) {
                return changer.advanceChange(change.change());
            } else {
                throw new IllegalArgumentException(request + " is not an operator's request");
            }
            return new Response.Done();
        } catch (IllegalStateException | IllegalArgumentException e) {
            return new Response.Failure(ErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()));
        }
    }

    private Response transferLeadership(int targetId) {
        if (!raft.isLeader()) {
            return new Response.Failure(ErrorCode.NOT_LEADER, "this replica is not the leader");
        }
        if (targetId == raft.getLeaderId()
                || (targetId == 0 ? peers.transferToBestSuccessor() : raft.transferLeadership(targetId))) {
            return new Response.Done();
        }
        String subject = targetId == 0 ? "no replica is" : "replica " + targetId + " is not";
        return new Response.Failure(ErrorCode.FAILED_PRECONDITION, subject + " a connected, active follower");
    }
}
