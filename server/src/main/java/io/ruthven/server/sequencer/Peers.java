package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.runtime.Clock;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The links to the other voters. */
final class Peers {
    private final int ownId;
    private final int ownSupportedVersion;
    private final ClusterClock clusterClock;
    private final PeerLink[] links;

    Peers(Sequencer.Environment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure) {
        ownId = environment.replicaId();
        ownSupportedVersion = environment.settings().maxStateMachineVersion();
        Clock clock = environment.platform().getClock();
        List<Integer> peerIds =
                environment.voterIds().stream().filter(id -> id != ownId).toList();
        clusterClock = new ClusterClock(clock, peerIds, raft.getMajority());
        Supplier<PeerStatus> ownStatus = () -> new PeerStatus(
                raft.getIncarnation(),
                ownPressure.get(),
                raft.isServing(),
                ownSupportedVersion,
                clock.getEpochMicros());
        links = peerIds.stream()
                .map(id -> new PeerLink(
                        id,
                        raft,
                        environment.loop(),
                        ownId < id ? environment.dialer() : null,
                        ownStatus,
                        clusterClock))
                .toArray(PeerLink[]::new);
    }

    ClusterClock getClusterClock() {
        return clusterClock;
    }

    /** Returns what an operator must correct on the peers' machines. */
    Stream<String> listWarnings() {
        return Stream.concat(
                        Stream.of(clusterClock.describeDisagreement()),
                        Stream.of(links).map(PeerLink::describeDuplicate))
                .filter(text -> !text.isEmpty());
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
