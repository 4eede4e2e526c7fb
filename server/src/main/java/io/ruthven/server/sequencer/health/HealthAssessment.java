package io.ruthven.server.sequencer.health;

import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Availability;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.health.StallDetector.Stall;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that follows from the voters' statuses: whether fills are accepted, who may stop, who should lead, and
 * what an operator should do. It is a pure function of its components.
 *
 * @param statuses by replica ID, of this voter and of the peers that it hears
 * @param leaderId not a key of {@code statuses} if no leader is known
 * @param isBootstrapped whether this voter knows a cluster ID
 */
public record HealthAssessment(
        List<Integer> voterIds, Map<Integer, PeerStatus> statuses, int leaderId, boolean isBootstrapped) {
    /** The longest gap that a voter's lag may add when the cluster comes to depend on it. */
    private static final long MAX_CURRENT_LAG_MS = 30;

    public ClusterHealth toClusterHealth() {
        List<ClusterHealth.Voter> voters = voterIds.stream()
                .map(id -> new ClusterHealth.Voter(
                        id,
                        getReportedCondition(id),
                        statuses.containsKey(id) ? computeLagMs(id) : 0,
                        isSafeToStop(id),
                        isSafeToReplace(id)))
                .toList();
        return new ClusterHealth(getAvailability(), selectAction(), voters);
    }

    public Topology getTopology() {
        return new Topology(statuses);
    }

    /** Returns why the leader does not serve clients, although it has a quorum for its heartbeats, or an empty string. */
    public String describeBlockedLeader() {
        if (!statuses.containsKey(leaderId)) {
            return "";
        }
        return switch (getStatus(leaderId).stall()) {
            case COMMIT -> "no entry commits, because no majority of the voters stores it";
            case LEADER -> "commands have stopped in replica " + leaderId;
            case NONE ->
                getTopology().refusesConnections(leaderId) ? "replica " + leaderId + " accepts no new connections" : "";
        };
    }

    /**
     * Returns the followers that are free of whatever blocks the leader. A current follower has applied what the leader has
     * not, and one that reaches a majority of working disks can commit.
     */
    public List<Integer> listSuccessorsOfBlockedLeader() {
        if (describeBlockedLeader().isEmpty()) {
            return List.of();
        }
        return listOtherVoters(leaderId, HealthAssessment::isCurrent).stream()
                .filter(id -> !getTopology().refusesConnections(id))
                .filter(id -> !isCommitStalled()
                        || (canStoreEntries(id)
                                && isMajority(voterIds.stream()
                                        .filter(peerId -> canStoreEntries(peerId)
                                                && getTopology().isWorking(id, peerId))
                                        .toList())))
                .toList();
    }

    /** Requires a leader. */
    boolean isCommitStalled() {
        return getStatus(leaderId).stall() == Stall.COMMIT;
    }

    /** Returns whether the follower is current, accepts connections, and reaches a majority that stores entries. */
    boolean canLeadAtOnce(int id) {
        return statuses.containsKey(id)
                && isCurrent(getStatus(id))
                && !getTopology().refusesConnections(id)
                && isMajority(listStoringVoters().stream()
                        .filter(peerId -> getTopology().isPrompt(id, peerId))
                        .toList());
    }

    List<Integer> listStoringVoters() {
        return listVoters(HealthAssessment::storesEntries);
    }

    /** Returns why commands that add data must be refused, or null. */
    public @Nullable Failure findRefusal() {
        return findLimitingVoter()
                .map(id -> getStatus(id).pressure().toRefusal(id))
                .orElse(null);
    }

    /**
     * Returns the followers to which the leader should hand over. There are none unless a majority is free of the
     * leader's problem, so an overload of all voters moves nothing. A follower that only stores the log so far is part of that majority. */
    public List<Integer> listSuccessors() {
        Predicate<PeerStatus> isBetter = switch (getCondition(leaderId)) {
            case DISK_FULL, MEMORY_FULL -> status -> hasResources(status) && status.isServing();
            case SLOW_DISK, SLOW_CPU, SLOW_LINK ->
                status -> hasResources(status)
                        && (status.isServing() ? status.health().hasHeadroom() : storesEntries(status));
            case LAGGING ->
                status -> hasResources(status)
                        && isCurrent(status)
                        && getStatus(leaderId).health().lagMs() >= StallDetector.TIMEOUT_MS;
            case HEALTHY, CATCHING_UP, UNREACHABLE -> status -> false;
        };
        List<Integer> betterIds = listOtherVoters(leaderId, isBetter);
        return isMajority(betterIds)
                ? betterIds.stream()
                        .filter(id -> isCurrent(getStatus(id)) && !getTopology().refusesConnections(id))
                        .toList()
                : List.of();
    }

    /** The leader's link carries the fills, so downloads prefer it only to slow followers. */
    public boolean isLastChoiceForDownloads(int id) {
        return !isFast(getStatus(id))
                || (id == leaderId
                        && !listOtherVoters(id, HealthAssessment::isFast).isEmpty());
    }

    public Condition getCondition(int id) {
        PeerStatus status = statuses.get(id);
        if (status == null) {
            return Condition.UNREACHABLE;
        }
        return switch (status.pressure()) {
            case DISK -> Condition.DISK_FULL;
            case MEMORY -> Condition.MEMORY_FULL;
            case NONE -> status.isServing() ? status.health().slowness() : Condition.CATCHING_UP;
        };
    }

    /** Adds what only the links reveal. A slow leader delays all of them, which is no fault of its followers. */
    private Condition getReportedCondition(int id) {
        Condition condition = getCondition(id);
        if (getTopology().refusesConnections(id)) {
            return Condition.UNREACHABLE;
        }
        boolean isCutOff =
                getCondition(leaderId) == Condition.HEALTHY && !getTopology().isWorking(id, leaderId);
        return condition == Condition.HEALTHY && isCutOff ? Condition.LAGGING : condition;
    }

    /** A voter measures its lag from when it hears of a commit, which its link to the leader delays. */
    private long computeLagMs(int id) {
        PeerStatus status = getStatus(id);
        return status.health().lagMs()
                + LinkStatus.computeLagMs(
                        status.findLink(leaderId).map(LinkStatus::roundTripMs).orElse(0L));
    }

    /** A voter that this one does not hear may be intact. */
    private boolean canStoreEntries(int id) {
        return !statuses.containsKey(id) || (getStatus(id).isServing() && storesEntries(getStatus(id)));
    }

    private Availability getAvailability() {
        if (!hasQuorum()) {
            return isNewCluster() ? Availability.NOT_BOOTSTRAPPED : Availability.NO_QUORUM;
        }
        if (!statuses.containsKey(leaderId)) {
            return Availability.NO_LEADER;
        }
        if (!getStatus(leaderId).isServing()) {
            return Availability.LEADER_REPLAYING;
        }
        if (getStatus(leaderId).stall() == Stall.COMMIT
                || !isMajority(voterIds.stream()
                        .filter(id -> getTopology().isWorking(id, leaderId))
                        .toList())) {
            return Availability.NO_QUORUM;
        }
        if (!describeBlockedLeader().isEmpty()) {
            return Availability.NO_LEADER;
        }
        return findLimitingVoter()
                .map(id -> getCondition(id) == Condition.DISK_FULL ? Availability.DISK_FULL : Availability.MEMORY_FULL)
                .orElse(Availability.ACCEPTS_FILLS);
    }

    private boolean hasQuorum() {
        return isMajority(listVoters(status -> status.health().state() == VoterState.ACTIVE))
                || (statuses.size() == voterIds.size() && isMajority(listUndamagedVoters()));
    }

    private boolean isNewCluster() {
        return !isBootstrapped
                && statuses.size() == voterIds.size()
                && listUndamagedVoters().isEmpty();
    }

    /** A follower near its limit does not stop the cluster while a majority remains without it. */
    private Optional<Integer> findLimitingVoter() {
        List<Integer> limitedIds = listVoters(status -> !hasResources(status));
        if (limitedIds.contains(leaderId)) {
            return Optional.of(leaderId);
        }
        return isMajority(listVoters(HealthAssessment::hasResources))
                ? Optional.empty()
                : limitedIds.stream().findFirst();
    }

    /** A current majority must remain, and it must keep each quality that a current majority has now. */
    private boolean isSafeToStop(int id) {
        if (!statuses.containsKey(leaderId) || getStatus(leaderId).stall() == Stall.COMMIT) {
            return false;
        }
        boolean hasLeader = id == leaderId
                ? listCurrentVoters(status -> true).stream().anyMatch(this::canReplaceLeader)
                : describeBlockedLeader().isEmpty();
        return hasLeader
                && isMajorityWithout(id, listCurrentVoters(status -> true))
                && !isNeededForMajority(id, HealthAssessment::hasResources)
                && !isNeededForMajority(id, HealthAssessment::isFast);
    }

    private boolean canReplaceLeader(int id) {
        return id != leaderId
                && !getTopology().refusesConnections(id)
                && isMajorityWithout(
                        leaderId,
                        listCurrentVoters(status -> true).stream()
                                .filter(peerId -> getTopology().isPrompt(id, peerId))
                                .toList());
    }

    private List<Integer> listCurrentVoters(Predicate<PeerStatus> quality) {
        return listVoters(quality.and(HealthAssessment::isCurrent)).stream()
                .filter(id -> getTopology().isPrompt(id, leaderId))
                .toList();
    }

    private boolean isSafeToReplace(int id) {
        return isSafeToStop(id)
                && listOtherVoters(id, status -> status.isServing() && status.hasAllFiles())
                                .size()
                        == voterIds.size() - 1;
    }

    private boolean isNeededForMajority(int id, Predicate<PeerStatus> quality) {
        List<Integer> ids = listCurrentVoters(quality);
        return isMajority(ids) && !isMajorityWithout(id, ids);
    }

    private boolean isMajorityWithout(int excludedId, List<Integer> ids) {
        return isMajority(ids.stream().filter(id -> id != excludedId).toList());
    }

    /** Addresses the most severe condition. No action discards a disk or forces a quorum. */
    private String selectAction() {
        if (isNewCluster()) {
            return "If this is a new cluster, run `ruthven bootstrap`. Otherwise check that the data directories are mounted.";
        }
        if (!hasQuorum() && statuses.size() == voterIds.size()) {
            List<Integer> intactIds = listUndamagedVoters();
            return "A majority of the disks is empty or damaged. Keep every data directory, and create a new cluster from "
                    + (intactIds.isEmpty() ? "the latest backup" : "the data of " + formatReplicas(intactIds))
                    + ": see \"Lose a majority\" in docs/operations.md.";
        }
        List<Integer> refusingIds = voterIds.stream()
                .filter(id -> statuses.containsKey(id) && getTopology().refusesConnections(id))
                .toList();
        if (!refusingIds.isEmpty()) {
            return "Check the firewall, address and certificate of " + formatReplicas(refusingIds)
                    + ": new connections fail.";
        }
        if (statuses.containsKey(leaderId) && getStatus(leaderId).stall() == Stall.LEADER) {
            return "Check the disk of replica " + leaderId + ": commands have stopped there.";
        }
        Condition worst = findLimitingVoter()
                .filter(id -> hasQuorum())
                .map(this::getCondition)
                .orElseGet(() -> voterIds.stream()
                        .map(this::getReportedCondition)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
        String subject = formatReplicas(voterIds.stream()
                .filter(id -> getReportedCondition(id) == worst)
                .toList());
        return switch (worst) {
            case HEALTHY -> statuses.containsKey(leaderId) ? describeBrokenLink() : "Wait for the election.";
            case SLOW_DISK -> "Check the disk of " + subject + ": log writes are too slow for the load.";
            case SLOW_CPU -> "Check the CPU load and garbage collection of " + subject + ".";
            case SLOW_LINK -> "Check the network of " + subject + ": entries wait to be sent.";
            case LAGGING -> "Check the network and the load of " + subject + " unless the lag shrinks.";
            case DISK_FULL -> "Add disk space on " + subject + ".";
            case MEMORY_FULL -> "Give " + subject + " a larger heap, one restart at a time.";
            case CATCHING_UP -> "Wait for " + subject + " to catch up.";
            case UNREACHABLE ->
                "Start or reconnect " + subject
                        + (isMajority(listUndamagedVoters())
                                ? ". If a machine is lost for good, replace it."
                                : ". Keep every data directory: the reachable replicas may lack acknowledged fills.");
        };
    }

    private String describeBrokenLink() {
        return voterIds.stream()
                .flatMap(id -> voterIds.stream()
                        .filter(peerId -> !getTopology().isWorking(id, peerId))
                        .map(peerId ->
                                "Check the addresses and the network between replicas " + id + " and " + peerId + "."))
                .findFirst()
                .orElse("");
    }

    private PeerStatus getStatus(int id) {
        return Objects.requireNonNull(statuses.get(id));
    }

    private List<Integer> listUndamagedVoters() {
        return listVoters(status -> status.health().state() != VoterState.DAMAGED);
    }

    private List<Integer> listOtherVoters(int excludedId, Predicate<PeerStatus> filter) {
        return listVoters(filter).stream().filter(id -> id != excludedId).toList();
    }

    private List<Integer> listVoters(Predicate<PeerStatus> filter) {
        return voterIds.stream()
                .filter(id -> statuses.containsKey(id) && filter.test(getStatus(id)))
                .toList();
    }

    private boolean isMajority(List<Integer> ids) {
        return ids.size() > voterIds.size() / 2;
    }

    private static boolean hasResources(PeerStatus status) {
        return status.pressure() == ResourcePressure.NONE;
    }

    private static boolean storesEntries(PeerStatus status) {
        return status.health().state() == VoterState.ACTIVE && status.health().slowness() != Condition.SLOW_DISK;
    }

    private static boolean isFast(PeerStatus status) {
        return status.isServing() && status.health().slowness() == Condition.HEALTHY;
    }

    private static boolean isCurrent(PeerStatus status) {
        return status.isServing() && status.health().lagMs() <= MAX_CURRENT_LAG_MS;
    }

    private static String formatReplicas(List<Integer> ids) {
        return ids.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", ids.size() == 1 ? "replica " : "replicas ", ""));
    }
}
