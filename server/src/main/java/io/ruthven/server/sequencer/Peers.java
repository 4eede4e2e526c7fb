package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The links to the other voters. */
final class Peers {
    private final int ownId;
    private final Supplier<ResourcePressure> ownPressure;
    private final PeerLink[] links;

    Peers(Sequencer.Environment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure) {
        this.ownId = environment.replicaId();
        this.ownPressure = ownPressure;
        links = environment.voterIds().stream()
                .filter(id -> id != ownId)
                .map(id -> new PeerLink(
                        id, raft, environment.loop(), ownId < id ? environment.dialer() : null, ownPressure))
                .toArray(PeerLink[]::new);
    }

    void start() {
        for (PeerLink link : links) {
            link.maintainConnection();
        }
    }

    PeerLink getLink(int peerId) {
        for (PeerLink link : links) {
            if (link.getPeerId() == peerId) {
                return link;
            }
        }
        throw new IllegalArgumentException("replica " + peerId + " is not a peer of replica " + ownId);
    }

    void flush() {
        for (PeerLink link : links) {
            link.flush();
        }
    }

    /**
     * Returns why fills must be refused, or null. One follower near its limit does not stop the cluster while a
     * majority remains without it.
     */
    @Nullable
    Failure findResourceRefusal() {
        ResourcePressure pressure = ownPressure.get();
        if (pressure != ResourcePressure.NONE) {
            return pressure.toRefusal(ownId);
        }
        int healthyCount = 0;
        PeerLink limited = null;
        for (PeerLink link : links) {
            if (link.getPeerPressure() != ResourcePressure.NONE) {
                limited = link;
            } else if (link.isConnected()) {
                healthyCount++;
            }
        }
        return limited == null || 2 * healthyCount >= links.length
                ? null
                : limited.getPeerPressure().toRefusal(limited.getPeerId());
    }
}
