package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import java.util.List;
import java.util.function.Supplier;

/** The links to the other voters. */
final class Peers {
    private final int ownId;
    private final int ownSupportedVersion;
    private final PeerLink[] links;

    Peers(Sequencer.Environment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure) {
        this.ownId = environment.replicaId();
        this.ownSupportedVersion = environment.settings().maxStateMachineVersion();
        links = environment.voterIds().stream()
                .filter(id -> id != ownId)
                .map(id -> new PeerLink(
                        id,
                        ownSupportedVersion,
                        raft,
                        environment.loop(),
                        ownId < id ? environment.dialer() : null,
                        ownPressure))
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

    void broadcastPeerStatus() {
        for (PeerLink link : links) {
            link.sendPeerStatus();
        }
    }

    /** Returns the highest state machine version that every voter is known to accept. */
    int getCommonVersion() {
        int version = ownSupportedVersion;
        for (PeerLink link : links) {
            version = Math.min(version, link.getSupportedVersion());
        }
        return version;
    }

    List<PeerLink> getLinks() {
        return List.of(links);
    }
}
