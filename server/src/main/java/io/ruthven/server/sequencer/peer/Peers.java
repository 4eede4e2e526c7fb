package io.ruthven.server.sequencer.peer;

import io.ruthven.consensus.RaftNode;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClusterClock;
import io.ruthven.server.sequencer.health.HealthAssessment;
import io.ruthven.server.sequencer.health.LinkStatus;
import io.ruthven.server.sequencer.health.PeerStatus;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.health.SlownessDetector;
import io.ruthven.server.sequencer.health.StallDetector;
import io.ruthven.server.store.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The links to the other voters. */
public final class Peers {
    private final int ownId;
    private final int ownSupportedVersion;
    private final ClusterClock clusterClock;
    private final PeerLink[] links;
    private final List<Integer> voterIds;
    private final RaftNode raft;
    private final SlownessDetector slownessDetector;
    private final StallDetector stallDetector;
    private final Supplier<PeerStatus> ownStatus;
    private boolean isUnansweredLeader;

    public Peers(
            SequencerEnvironment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure, StateStore store) {
        ownId = environment.replicaId();
        ownSupportedVersion = environment.settings().maxStateMachineVersion();
        Clock clock = environment.platform().getClock();
        List<Integer> peerIds =
                environment.voterIds().stream().filter(id -> id != ownId).toList();
        clusterClock = new ClusterClock(clock, peerIds, environment.voterIds().size() / 2 + 1);
        this.raft = raft;
        voterIds = environment.voterIds();
        slownessDetector = new SlownessDetector(
                raft, environment.log(), environment.settings().raft().getTickIntervalNs(), clock.getMonotonicNs());
        stallDetector = new StallDetector(
                raft, environment.log(), environment.settings().raft().getTickIntervalNs());
        ownStatus = () -> new PeerStatus(
                raft.getIncarnation(),
                ownPressure.get(),
                raft.isServing(),
                ownSupportedVersion,
                clock.getEpochMicros(),
                slownessDetector.getHealth(),
                store.getStorageStatus().isComplete(),
                raft.getSilenceLimitNs(),
                stallDetector.getStall(),
                clock.getMonotonicNs(),
                measureLinks());
        EventLoop probeLoop = environment.platform().startBulkEventLoop("probe");
        links = peerIds.stream()
                .map(id -> new PeerLink(
                        environment, id, raft, new DialProbe(environment, probeLoop, id), ownStatus, clusterClock))
                .toArray(PeerLink[]::new);
    }

    public ClusterClock getClusterClock() {
        return clusterClock;
    }

    SlownessDetector getSlownessDetector() {
        return slownessDetector;
    }

    public StallDetector getStallDetector() {
        return stallDetector;
    }

    /** The delay is then in this voter's own link, which also carries its answers to clients. */
    boolean areAllLinksDelayed() {
        return links.length > 0 && Stream.of(links).allMatch(PeerLink::isDelayed);
    }

    public HealthAssessment assessHealth() {
        Map<Integer, PeerStatus> statuses = new HashMap<>();
        statuses.put(ownId, ownStatus.get());
        for (PeerLink link : links) {
            link.findRecentStatus().ifPresent(status -> statuses.put(link.getPeerId(), status));
        }
        return new HealthAssessment(voterIds, statuses, raft.getLeaderId(), raft.getClusterId() != null);
    }

    /** Returns what an operator must correct on the peers' machines. */
    public Stream<String> listWarnings() {
        return Stream.concat(
                        Stream.of(clusterClock.describeDisagreement()),
                        Stream.of(links).map(PeerLink::describeDuplicate))
                .filter(text -> !text.isEmpty());
    }

    public void start() {
        for (PeerLink link : links) {
            link.start();
        }
    }

    public PeerLink getLink(int peerId) {
        for (PeerLink link : links) {
            if (link.getPeerId() == peerId) {
                return link;
            }
        }
        throw new IllegalArgumentException("replica " + peerId + " is not a peer of replica " + ownId);
    }

    public void flush() {
        if (raft.isUnansweredLeader() != isUnansweredLeader) {
            isUnansweredLeader = !isUnansweredLeader;
            broadcastPeerStatus();
        }
        for (PeerLink link : links) {
            link.flush();
        }
    }

    public void broadcastPeerStatus() {
        for (PeerLink link : links) {
            link.sendPeerStatus();
        }
    }

    /** Returns the highest state machine version that every voter is known to accept. */
    public int getCommonVersion() {
        int version = ownSupportedVersion;
        for (PeerLink link : links) {
            version = Math.min(version, link.getSupportedVersion());
        }
        return version;
    }

    private List<LinkStatus> measureLinks() {
        return Stream.of(links)
                .map(PeerLink::measureLink)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the part of a heartbeat round that is due to the distance of the nearest majority. */
    long getQuorumDistanceMs() {
        long[] correctionsMs = Stream.of(links)
                .filter(PeerLink::isConnected)
                .mapToLong(PeerLink::getDistanceCorrectionMs)
                .sorted()
                .toArray();
        int peerCount = Math.min(correctionsMs.length, links.length / 2);
        return peerCount == 0 ? 0 : correctionsMs[peerCount - 1];
    }
}
