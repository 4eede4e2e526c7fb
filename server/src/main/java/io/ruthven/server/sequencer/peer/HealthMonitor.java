package io.ruthven.server.sequencer.peer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.HealthAssessment;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.health.StallDetector;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acts on the {@link HealthAssessment}: a leader that is stalled, unreachable, slow or near a limit hands over, or else refuses growth. */
public final class HealthMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

    /** A failed transfer blocks proposals for one quorum timeout, and an end of day must commit between two. */
    private static final int QUORUM_TIMEOUTS_PER_TRANSFER = 5;

    /**
     * Only leading tests a voter's link. If another leader's link was too slow this recently, the load exceeds both
     * links, and a further handover would not help.
     */
    private static final long LINK_BACKOFF_NS = 600_000_000_000L;

    private final int ownId;
    private final boolean hasFewCores;
    private final long transferIntervalNs;
    private final RaftNode raft;
    private final Peers peers;
    private final Supplier<ResourcePressure> ownPressure;
    private @Nullable Failure followerRefusal;
    private Condition slowness = Condition.HEALTHY;
    private boolean isCpuContended;
    private boolean isOwnLinkDelayed;
    private long nextTransferNs;
    private long nextLinkTransferNs;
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
        nextLinkTransferNs = nextTransferNs;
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
        publishSlowness(peers.getSlownessDetector().getSlowness());
        publishContention(hasFewCores && peers.getSlownessDetector().isCpuContended());
        isOwnLinkDelayed = peers.areAllLinksDelayed();
        HealthAssessment assessment = peers.assessHealth();
        raft.setSlow(
                ownId, slowness != Condition.HEALTHY || assessment.getTopology().refusesConnections(ownId));
        if (raft.canPropose() && nowNs - nextTransferNs >= 0 && tryReplaceBlockedLeader(assessment)) {
            nextTransferNs = nowNs + transferIntervalNs;
        }
        if (assessment.voterIds().stream()
                .anyMatch(id -> id != ownId && assessment.getCondition(id) == Condition.SLOW_LINK)) {
            nextLinkTransferNs = nowNs + LINK_BACKOFF_NS;
        }
        followerRefusal =
                raft.isLeader() && ownPressure.get() == ResourcePressure.NONE ? assessment.findRefusal() : null;
        Condition condition = assessment.getCondition(ownId);
        boolean isBackingOff =
                nowNs - nextTransferNs < 0 || (condition == Condition.SLOW_LINK && nowNs - nextLinkTransferNs < 0);
        if (condition != Condition.HEALTHY
                && raft.canPropose()
                && !isBackingOff
                && tryTransfer(assessment.listSuccessors())) {
            LOG.warn("Transferring leadership because of this replica's condition {}", condition.getLabel());
            nextTransferNs = nowNs + transferIntervalNs;
        }
    }

    private boolean tryReplaceBlockedLeader(HealthAssessment assessment) {
        List<Integer> successorIds = assessment.listSuccessorsOfBlockedLeader();
        if (successorIds.isEmpty()) {
            return false;
        }
        LOG.warn("Giving up the leadership: {}", assessment.describeBlockedLeader());
        if (peers.getStallDetector().getStall() != StallDetector.Stall.COMMIT) {
            return tryTransfer(successorIds);
        }
        raft.resignLeadership(selectSuccessor(successorIds), "no entry commits");
        return true;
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

    private boolean tryTransfer(List<Integer> successorIds) {
        return !successorIds.isEmpty() && raft.transferLeadership(selectSuccessor(successorIds));
    }

    /** Successive calls try the successors in turn. */
    private int selectSuccessor(List<Integer> successorIds) {
        return successorIds.get(Math.floorMod(transferCount++, successorIds.size()));
    }
}
