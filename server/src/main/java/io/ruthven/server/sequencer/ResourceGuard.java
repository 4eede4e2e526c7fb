package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what a leader does when replicas are near their disk or memory limit: hand over, or else refuse growth. */
final class ResourceGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ResourceGuard.class);

    /** A failed transfer blocks proposals for one quorum timeout, and an end of day must commit between two. */
    private static final int QUORUM_TIMEOUTS_PER_TRANSFER = 5;

    private final Sequencer.Environment environment;
    private final RaftNode raft;
    private final List<PeerLink> links;
    private final Supplier<ResourcePressure> ownPressure;
    private boolean isBackingOff;
    private int targetIndex;

    ResourceGuard(
            Sequencer.Environment environment,
            RaftNode raft,
            List<PeerLink> links,
            Supplier<ResourcePressure> ownPressure) {
        this.environment = environment;
        this.raft = raft;
        this.links = links;
        this.ownPressure = ownPressure;
    }

    /**
     * Returns why commands that add data must be refused, or null. A follower near its limit does not stop the cluster
     * while a majority remains without it.
     */
    @Nullable
    Failure findRefusal() {
        ResourcePressure pressure = ownPressure.get();
        if (pressure != ResourcePressure.NONE) {
            return pressure.toRefusal(environment.replicaId());
        }
        for (int index = 0; index < links.size(); index++) {
            PeerLink link = links.get(index);
            if (link.getPeerPressure() != ResourcePressure.NONE && 1 + countHealthyPeers() < raft.getMajority()) {
                return link.getPeerPressure().toRefusal(link.getPeerId());
            }
        }
        return null;
    }

    /** Transfers the leadership if that ends a refusal. Successive calls try the followers in turn. */
    void transferLeadershipIfLimited() {
        ResourcePressure pressure = ownPressure.get();
        if (pressure == ResourcePressure.NONE
                || isBackingOff
                || !raft.canPropose()
                || countHealthyPeers() < raft.getMajority()) {
            return;
        }
        targetIndex = (targetIndex + 1) % links.size();
        PeerLink target = links.get(targetIndex);
        if (isHealthy(target) && raft.transferLeadership(target.getPeerId())) {
            LOG.warn("Transferring leadership because this replica is near its {} limit", pressure);
            isBackingOff = true;
            long delayNs =
                    QUORUM_TIMEOUTS_PER_TRANSFER * environment.settings().raft().quorumTimeoutNs();
            environment.loop().schedule(delayNs, () -> isBackingOff = false);
        }
    }

    private int countHealthyPeers() {
        int healthyCount = 0;
        for (int index = 0; index < links.size(); index++) {
            healthyCount += isHealthy(links.get(index)) ? 1 : 0;
        }
        return healthyCount;
    }

    private static boolean isHealthy(PeerLink link) {
        return link.isConnected() && link.getPeerPressure() == ResourcePressure.NONE;
    }
}
