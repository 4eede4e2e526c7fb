package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.ClusterStatus;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What an operator can do about missing voters, the safest first. Each is an alternative to those before it.
 *
 * @param sites by ID, of every server whose address is known
 */
record Remedies(ClusterStatus status, Map<Integer, String> sites, boolean isSharded) {
    /** What a remedy does to acknowledged fills. */
    enum Fills {
        KEPT,
        KEPT_UNLESS_A_DISK_IS_A_COPY,
        RESEND
    }

    record Remedy(Fills fills, String action) {
        JsonObject toJson() {
            return new JsonObject().put("acknowledged_fills", fills).put("action", action);
        }
    }

    /** Is empty unless a voter is missing for both this client and the other voters. */
    List<Remedy> listRemedies() {
        List<Integer> missingIds = status.voterIds().stream()
                .filter(id -> status.unreachable().containsKey(id)
                        && status.findVoter(id)
                                .map(voter -> voter.condition() == ClusterHealth.Condition.UNREACHABLE)
                                .orElse(true))
                .toList();
        if (missingIds.isEmpty()) {
            return List.of();
        }
        List<Remedy> remedies = new ArrayList<>();
        remedies.add(new Remedy(
                Fills.KEPT, "Start or reconnect " + formatIds(missingIds) + describeSilentSites(missingIds) + "."));
        if (status.replicas().stream().allMatch(replica -> replica.clusterId() == null)) {
            // Nothing shows that a cluster has existed, or that this machine has a working network.
            return remedies;
        }
        if (hasQuorum()) {
            findSuccessorId(missingIds.get(0))
                    .ifPresent(learnerId -> remedies.add(new Remedy(
                            Fills.KEPT,
                            "Run `ruthven voter add " + learnerId + "`, then `ruthven voter remove " + missingIds.get(0)
                                    + "`.")));
            remedies.add(describeReplacement(missingIds));
        } else if (hasUndamagedMajority()) {
            remedies.add(describeReplacement(missingIds));
            remedies.add(new Remedy(
                    Fills.KEPT_UNLESS_A_DISK_IS_A_COPY,
                    "Run `ruthven force-quorum`, but never if a running voter's disk came from a snapshot or a copy."));
        } else {
            listTakeoverSites()
                    .forEach(site -> remedies.add(new Remedy(
                            Fills.RESEND,
                            "Make sure that no gateway can reach the voters, and run `ruthven takeover --site " + site
                                    + "`.")));
            remedies.add(new Remedy(
                    Fills.RESEND,
                    "Keep every data directory, and restore a backup of the most advanced disk:"
                            + " see \"Lose a majority\" in docs/operations.md."));
        }
        return remedies;
    }

    /** Returns the sites of running learners, unless a voter runs or the cluster is sharded. */
    private List<String> listTakeoverSites() {
        return isSharded || !status.unreachable().keySet().containsAll(status.voterIds())
                ? List.of()
                : status.replicas().stream()
                        .map(replica -> sites.get(replica.replicaId()))
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
    }

    private static Remedy describeReplacement(List<Integer> missingIds) {
        return new Remedy(
                Fills.KEPT,
                "Make sure that no old process can start, and start " + formatIds(missingIds)
                        + " on an empty disk: see \"Replace a machine\" in docs/operations.md.");
    }

    /** A voter or a learner may hear a quorum that this client does not reach. */
    private boolean hasQuorum() {
        return status.findHealth()
                .map(health -> health.availability() != ClusterHealth.Availability.NO_QUORUM)
                .orElse(status.findLeaderId().isPresent());
    }

    private boolean hasUndamagedMajority() {
        return status.replicas().stream()
                        .filter(replica -> status.voterIds().contains(replica.replicaId()) && !replica.damaged())
                        .count()
                > status.voterIds().size() / 2;
    }

    /** Returns a current learner of the voter's own site, so that the spread over the sites stays. */
    private Optional<Integer> findSuccessorId(int voterId) {
        return status.replicas().stream()
                .filter(replica -> replica.role() == ReplicaStatus.Role.LEARNER)
                .map(ReplicaStatus::replicaId)
                .filter(id -> sites.containsKey(id) && sites.get(id).equals(sites.get(voterId)))
                .findFirst();
    }

    private String describeSilentSites(List<Integer> missingIds) {
        if (sites.values().stream().distinct().count() == 1) {
            return "";
        }
        return missingIds.stream()
                .map(sites::get)
                .distinct()
                .filter(site -> status.replicas().stream()
                        .noneMatch(replica -> site != null && site.equals(sites.get(replica.replicaId()))))
                .map(site -> "; site " + site + " is silent")
                .collect(Collectors.joining());
    }

    private static String formatIds(List<Integer> ids) {
        return ids.stream()
                .map(String::valueOf)
                .collect(Collectors.joining(", ", ids.size() == 1 ? "replica " : "replicas ", ""));
    }
}
