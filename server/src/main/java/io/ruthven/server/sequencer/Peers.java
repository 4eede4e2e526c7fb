package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import java.util.List;
import java.util.function.Supplier;

/** The links to the other voters. */
final class Peers {
    private final int ownId;
    private final PeerLink[] links;

    Peers(Sequencer.Environment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure) {
        this.ownId = environment.replicaId();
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

    void broadcastPeerStatus() {
        for (PeerLink link : links) {
            link.sendPeerStatus();
        }
    }

    List<PeerLink> getLinks() {
        return List.of(links);
    }
}
