package io.ruthven.server.sequencer.peer;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.command.Feature;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClusterClock;
import io.ruthven.server.sequencer.health.HealthAssessment;
import io.ruthven.server.sequencer.health.LeadershipPolicy;
import io.ruthven.server.sequencer.health.LinkStatus;
import io.ruthven.server.sequencer.health.PeerStatus;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.health.SlownessDetector;
import io.ruthven.server.sequencer.health.StallDetector;
import io.ruthven.server.sequencer.health.VoterHealth;
import io.ruthven.server.store.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links to the other voters, and to the replicas that follow this one or that it follows without a vote. */
public final class Peers {
    /** How long a leader keeps dialing a learner after the last request to add it. */
    private static final long INVITATION_TIMEOUT_NS = 2_000_000_000L;

    private static final long LEADER_SEARCH_DELAY_NS = 2_000_000_000L;

    private final SequencerEnvironment environment;
    private final int ownId;
    private final int ownSupportedVersion;
    private final ClusterClock clusterClock;
    private final RaftNode raft;
    private final SlownessDetector slownessDetector;
    private final StallDetector stallDetector;
    private final Supplier<PeerStatus> ownStatus;
    private final EventLoop probeLoop;
    private final Map<Integer, Long> invitationDeadlinesNs = new TreeMap<>();
    private PeerLink[] links = {};

    /** Those of {@link #links} that lead to voters. */
    private PeerLink[] voterLinks = {};

    private List<Integer> voterIds = List.of();
    private int transferCount;
    private long lastLeaderNs;
    private boolean isUnansweredLeader;

    public Peers(
            SequencerEnvironment environment, RaftNode raft, Supplier<ResourcePressure> ownPressure, StateStore store) {
        this.environment = environment;
        ownId = environment.replicaId();
        ownSupportedVersion = environment.settings().maxStateMachineVersion();
        Clock clock = environment.platform().getClock();
        clusterClock = new ClusterClock(clock, List.of(), 1);
        this.raft = raft;
        lastLeaderNs = clock.getMonotonicNs();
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
                measureLinks(),
                listDistancesMs());
        probeLoop = environment.platform().startBulkEventLoop("probe");
        followVoterList();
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
        return voterLinks.length > 0 && Stream.of(voterLinks).allMatch(PeerLink::isDelayed);
    }

    public VoterHealth getOwnHealth() {
        return slownessDetector.getHealth();
    }

    public HealthAssessment assessHealth() {
        followVoterList();
        Map<Integer, PeerStatus> statuses = new HashMap<>();
        if (voterIds.contains(ownId)) {
            statuses.put(ownId, ownStatus.get());
        }
        for (PeerLink link : voterLinks) {
            link.findRecentStatus().ifPresent(status -> statuses.put(link.getPeerId(), status));
        }
        return new HealthAssessment(voterIds, statuses, raft.getLeaderId(), raft.getClusterId() != null);
    }

    /** Starts a transfer to the best site, or else to the most current follower. Returns false if no follower is eligible. */
    public boolean transferToBestSuccessor() {
        List<Integer> bestIds = LeadershipPolicy.listBestSuccessors(
                assessHealth(), findSites(voterIds), raft.getMembership().preferredSite());
        return (!bestIds.isEmpty()
                        && raft.transferLeadership(bestIds.get(Math.floorMod(transferCount++, bestIds.size()))))
                || raft.transferLeadership(RaftNode.NO_NODE);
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
        tick(environment.platform().getClock().getMonotonicNs());
    }

    /** Opens and closes links as the voters change. Must be called once per tick interval. */
    public void tick(long nowNs) {
        followVoterList();
        invitationDeadlinesNs.values().removeIf(deadlineNs -> nowNs - deadlineNs >= 0);
        List<Integer> requiredIds = listRequiredIds();
        requiredIds.forEach(this::getLink);
        lastLeaderNs = raft.getLeaderId() == RaftNode.NO_NODE ? lastLeaderNs : nowNs;
        // In release 0.3.0 only the lower ID dials. A voter that finds no leader may have been removed while it was
        // down.
        boolean mayDialLowerIds = !raft.isVoter()
                || raft.getMembership().isLogged()
                || (nowNs - lastLeaderNs > LEADER_SEARCH_DELAY_NS
                        && Feature.VOTER_CHANGES.isActiveIn(environment.log().getFormatVersion()));
        for (PeerLink link : links) {
            int peerId = link.getPeerId();
            link.setDialPolicy(
                    requiredIds.contains(peerId), mayDialLowerIds || invitationDeadlinesNs.containsKey(peerId));
            if (!requiredIds.contains(peerId) && !link.isOpen()) {
                link.stop();
                links = Stream.of(links)
                        .filter(other -> other.getPeerId() != peerId)
                        .toArray(PeerLink[]::new);
            }
        }
        environment
                .fileSources()
                .usePeers(Stream.concat(requiredIds.stream(), Stream.of(raft.getLeaderId()))
                        .filter(environment.config()::hasAddress)
                        .toList());
    }

    /** Returns the link to {@code peerId}, which it creates if necessary. */
    public PeerLink getLink(int peerId) {
        PeerLink link = findLink(peerId);
        if (link == null) {
            link = createLink(peerId);
            link.start();
        }
        return link;
    }

    private @Nullable PeerLink findLink(int peerId) {
        for (PeerLink link : links) {
            if (link.getPeerId() == peerId) {
                return link;
            }
        }
        return null;
    }

    /** Connects to a learner, which then follows this leader. Returns its status once it has sent one. */
    Optional<PeerStatus> inviteReplica(int replicaId) {
        invitationDeadlinesNs.put(
                replicaId, environment.platform().getClock().getMonotonicNs() + INVITATION_TIMEOUT_NS);
        return getLink(replicaId).findRecentStatus();
    }

    /** Returns the sites by ID, without the replicas that the configuration lacks. */
    Map<Integer, String> findSites(List<Integer> replicaIds) {
        Map<Integer, String> sites = new TreeMap<>();
        replicaIds.stream()
                .filter(environment.config()::hasAddress)
                .forEach(id -> sites.put(id, environment.config().getSite(id)));
        return sites;
    }

    /** Outside its own list, a replica may be so far behind that only its configuration names a running voter. */
    private List<Integer> listRequiredIds() {
        Stream<Integer> configuredIds = raft.isVoter()
                ? Stream.empty()
                : environment.config().getProperties().replicas().stream()
                        .map(ReplicaAddress::id)
                        .filter(id -> !raft.getMembership().removedIds().contains(id));
        return Stream.of(
                        voterIds.stream(),
                        configuredIds,
                        listPossibleLeaderIds(),
                        invitationDeadlinesNs.keySet().stream())
                .flatMap(ids -> ids)
                .filter(id -> id != ownId)
                .distinct()
                .toList();
    }

    /** A leader dials only its own voters, so a replica outside that list finds it among the peers of its peers. */
    private Stream<Integer> listPossibleLeaderIds() {
        return raft.getLeaderId() != RaftNode.NO_NODE
                ? Stream.empty()
                : Stream.of(links)
                        .flatMap(link -> link.findRecentStatus().stream())
                        .flatMap(status -> Stream.ofNullable(status.links()).flatMap(List::stream))
                        .map(LinkStatus::peerId);
    }

    @SuppressWarnings("ReferenceEquality") // It runs in every poll, and Raft keeps the instance until the list changes.
    private void followVoterList() {
        if (voterIds == raft.listPresumedVoterIds()) {
            return;
        }
        boolean isStarted = !voterIds.isEmpty();
        voterIds = raft.listPresumedVoterIds();
        List<Integer> peerIds = voterIds.stream().filter(id -> id != ownId).toList();
        voterLinks = peerIds.stream()
                .map(id -> isStarted ? getLink(id) : createLink(id))
                .toArray(PeerLink[]::new);
        clusterClock.setPeers(peerIds, voterIds.size() / 2 + 1);
    }

    private PeerLink createLink(int peerId) {
        PeerLink link = new PeerLink(
                environment, peerId, raft, new DialProbe(environment, probeLoop, peerId), ownStatus, clusterClock);
        links = Stream.concat(Stream.of(links), Stream.of(link)).toArray(PeerLink[]::new);
        return link;
    }

    public void flush() {
        followVoterList();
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

    public boolean hasStatusOfEveryVoter() {
        for (PeerLink link : voterLinks) {
            if (!link.isConnected()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the highest state machine version that every voter is known to accept. */
    public int getCommonVersion() {
        int version = ownSupportedVersion;
        for (PeerLink link : voterLinks) {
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

    private Map<Integer, Long> listDistancesMs() {
        Map<Integer, Long> distancesMs = new TreeMap<>();
        for (PeerLink link : voterLinks) {
            link.findDistanceMs().ifPresent(distanceMs -> distancesMs.put(link.getPeerId(), distanceMs));
        }
        return distancesMs;
    }

    /** Returns the part of a heartbeat round that is due to the distance of the nearest majority. */
    long getQuorumDistanceMs() {
        long[] correctionsMs = Stream.of(voterLinks)
                .filter(PeerLink::isConnected)
                .mapToLong(PeerLink::getDistanceCorrectionMs)
                .sorted()
                .toArray();
        int peerCount = Math.min(correctionsMs.length, voterIds.size() / 2);
        return peerCount == 0 ? 0 : correctionsMs[peerCount - 1];
    }
}
