package io.ruthven.server.sequencer.peer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.VoterChanges;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClusterView;
import io.ruthven.server.sequencer.health.HealthAssessment;
import io.ruthven.server.sequencer.health.HealthHistory;
import io.ruthven.server.sequencer.health.LeadershipPolicy;
import io.ruthven.server.sequencer.health.ResourcePressure;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acts on the {@link HealthAssessment}: a leader hands over as the {@link LeadershipPolicy} decides, or else refuses growth near a limit. */
public final class HealthMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

    /** A failed transfer blocks proposals for one quorum timeout, and an end of day must commit between two. */
    private static final int QUORUM_TIMEOUTS_PER_TRANSFER = 5;

    private final int ownId;
    private final boolean hasFewCores;
    private final long transferIntervalNs;
    private final RaftNode raft;
    private final Peers peers;
    private final HealthHistory history;
    private final Supplier<ResourcePressure> ownPressure;
    private @Nullable Failure followerRefusal;
    private ResourcePressure loggedPressure = ResourcePressure.NONE;
    private Condition slowness = Condition.HEALTHY;
    private boolean isCpuContended;
    private boolean isOwnLinkDelayed;
    private long nextTransferNs;
    private int transferCount;

    public HealthMonitor(
            SequencerEnvironment environment, RaftNode raft, Peers peers, Supplier<ResourcePressure> ownPressure) {
        this.raft = raft;
        this.peers = peers;
        this.ownPressure = ownPressure;
        ownId = environment.replicaId();
        hasFewCores = environment.settings().sequencer().hasFewCores();
        transferIntervalNs =
                QUORUM_TIMEOUTS_PER_TRANSFER * environment.settings().raft().quorumTimeoutNs();
        nextTransferNs = environment.platform().getClock().getMonotonicNs();
        history = new HealthHistory(ownId);
    }

    public HealthHistory getHistory() {
        return history;
    }

    /** Returns why this leader must refuse commands that add data, or null. */
    public @Nullable Failure findRefusal() {
        ResourcePressure pressure = ownPressure.get();
        return pressure == ResourcePressure.NONE ? followerRefusal : pressure.toRefusal(ownId);
    }

    /** Returns whether readers should prefer other replicas. That costs little, so one long delay suffices. */
    public boolean isSlow() {
        return slowness != Condition.HEALTHY
                || isOwnLinkDelayed
                || peers.getSlownessDetector().hasRecentDelay();
    }

    /** Must be called once per tick interval. */
    public void tick(long nowNs) {
        if (!peers.getSlownessDetector().takeSample(nowNs, peers.getQuorumDistanceMs() * 1_000_000)) {
            return;
        }
        logPressure(ownPressure.get());
        publishSlowness(peers.getSlownessDetector().getSlowness());
        publishContention(hasFewCores && peers.getSlownessDetector().isCpuContended());
        isOwnLinkDelayed = peers.areAllLinksDelayed();
        HealthAssessment assessment = peers.assessHealth();
        raft.setSlow(
                ownId, slowness != Condition.HEALTHY || assessment.getTopology().refusesConnections(ownId));
        history.recordAssessment(assessment, nowNs);
        followerRefusal =
                raft.isLeader() && ownPressure.get() == ResourcePressure.NONE ? assessment.findRefusal() : null;
        if (raft.canPropose() && tryHandOver(LeadershipPolicy.decide(createView(assessment, nowNs)))) {
            nextTransferNs = nowNs + transferIntervalNs;
        }
    }

    private ClusterView createView(HealthAssessment assessment, long nowNs) {
        VoterChanges changes = raft.findVoterChanges();
        return history.createView(
                assessment,
                changes != null && changes.isCommitted() ? peers.findSites(assessment.voterIds()) : Map.of(),
                raft.getMembership().preferredSite(),
                nowNs - nextTransferNs < 0,
                nowNs);
    }

    private boolean tryHandOver(LeadershipPolicy.Decision decision) {
        boolean isStarted = switch (decision.action()) {
            case STAY -> false;
            case TRANSFER -> raft.transferLeadership(selectSuccessor(decision.successorIds()));
            case RESIGN -> {
                raft.resignLeadership(selectSuccessor(decision.successorIds()), "no entry commits");
                yield true;
            }
        };
        if (isStarted) {
            LOG.warn("Giving up the leadership: {}", decision.reason());
        }
        return isStarted;
    }

    private void logPressure(ResourcePressure current) {
        if (current != loggedPressure) {
            loggedPressure = current;
            Failure refusal = current.toRefusal(ownId);
            if (refusal == null) {
                LOG.info("This replica has enough heap and disk space again");
            } else {
                LOG.warn(
                        "Fills are refused while the leader or a majority is in this condition: {}", refusal.message());
            }
        }
    }

    private void publishSlowness(Condition current) {
        if (current != slowness) {
            LOG.info("This replica's speed changed from {} to {}", slowness.getLabel(), current.getLabel());
            slowness = current;
            peers.broadcastPeerStatus();
        }
    }

    private void publishContention(boolean isContended) {
        if (isContended != isCpuContended) {
            LOG.info("The sequencer {} waits for a core", isContended ? "often" : "no longer");
            isCpuContended = isContended;
            raft.setCpuContended(isContended);
        }
    }

    /** Successive calls try the successors in turn. */
    private int selectSuccessor(List<Integer> successorIds) {
        return successorIds.get(Math.floorMod(transferCount++, successorIds.size()));
    }
}
