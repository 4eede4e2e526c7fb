package io.ruthven.server.sequencer;

import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Availability;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.Response.Failure;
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
record HealthAssessment(
        List<Integer> voterIds, Map<Integer, PeerStatus> statuses, int leaderId, boolean isBootstrapped) {
    /** The longest gap that a voter's lag may add when the cluster comes to depend on it. */
    private static final long MAX_CURRENT_LAG_MS = 30;

    ClusterHealth toClusterHealth() {
        List<ClusterHealth.Voter> voters = voterIds.stream()
                .map(id -> new ClusterHealth.Voter(
                        id,
                        getCondition(id),
                        statuses.containsKey(id) ? getStatus(id).health().lagMs() : 0,
                        isSafeToStop(id),
                        isSafeToReplace(id)))
                .toList();
        return new ClusterHealth(getAvailability(), selectAction(), voters);
    }

    /** Returns why commands that add data must be refused, or null. */
    @Nullable
    Failure findRefusal() {
        return findLimitingVoter()
                .map(id -> getStatus(id).pressure().toRefusal(id))
                .orElse(null);
    }

    /**
     * Returns the followers to which the leader should hand over. There are none unless a majority is free of the
     * leader's problem, so an overload of all voters moves nothing.
     */
    List<Integer> listSuccessors() {
        Predicate<PeerStatus> isBetter = switch (getCondition(leaderId)) {
            case DISK_FULL, MEMORY_FULL -> HealthAssessment::hasResources;
            case SLOW_DISK, SLOW_CPU, SLOW_LINK ->
                status -> hasResources(status) && status.health().hasHeadroom();
            case HEALTHY, LAGGING, CATCHING_UP, UNREACHABLE -> status -> false;
        };
        List<Integer> betterIds = listOtherVoters(leaderId, isBetter.and(PeerStatus::isServing));
        return isMajority(betterIds)
                ? betterIds.stream().filter(id -> isCurrent(getStatus(id))).toList()
                : List.of();
    }

    /** The leader's link carries the fills, so downloads prefer it only to slow followers. */
    boolean isLastChoiceForDownloads(int id) {
        return !isFast(getStatus(id))
                || (id == leaderId
                        && !listOtherVoters(id, HealthAssessment::isFast).isEmpty());
    }

    Condition getCondition(int id) {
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
        Predicate<PeerStatus> isCurrent = HealthAssessment::isCurrent;
        return statuses.containsKey(leaderId)
                && isMajority(listOtherVoters(id, isCurrent))
                && !isNeededForMajority(id, isCurrent.and(HealthAssessment::hasResources))
                && !isNeededForMajority(id, isCurrent.and(HealthAssessment::isFast));
    }

    private boolean isSafeToReplace(int id) {
        return isSafeToStop(id)
                && listOtherVoters(id, status -> status.isServing() && status.hasAllFiles())
                                .size()
                        == voterIds.size() - 1;
    }

    private boolean isNeededForMajority(int id, Predicate<PeerStatus> quality) {
        return isMajority(listVoters(quality)) && !isMajority(listOtherVoters(id, quality));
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
        Condition worst = findLimitingVoter()
                .filter(id -> hasQuorum())
                .map(this::getCondition)
                .orElseGet(() -> voterIds.stream()
                        .map(this::getCondition)
                        .max(Comparator.naturalOrder())
                        .orElseThrow());
        String subject = formatReplicas(
                voterIds.stream().filter(id -> getCondition(id) == worst).toList());
        return switch (worst) {
            case HEALTHY -> statuses.containsKey(leaderId) ? "" : "Wait for the election.";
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
