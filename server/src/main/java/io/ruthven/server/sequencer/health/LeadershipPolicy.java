package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.wire.ClusterHealth.Condition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decides whether a leader hands over: first because it is blocked, then because it is slow or full, and last for its site. */
public final class LeadershipPolicy {
    /**
     * Only leading tests a voter. If another leader failed that test this recently, the load would defeat this leader's
     * successor too, and handovers would alternate.
     */
    static final long SLOW_LEADER_BACKOFF_NS = TimeUnit.MINUTES.toNanos(10);

    /** For how long a voter must have been healthy to get the leadership for its site. */
    static final long MIN_HEALTHY_NS = TimeUnit.MINUTES.toNanos(1);

    /** A predecessor that has handed over in order to stop, or to be removed, is gone by then. */
    static final long MIN_LEADING_NS = TimeUnit.SECONDS.toNanos(5);

    /** Distances are whole milliseconds, and the load adds to those of a leader. */
    private static final double MIN_GAIN_MS = 4;

    private static final double MIN_GAIN_FRACTION = 0.15;

    /** How the leader gives up its role. */
    public enum Action {
        STAY,
        TRANSFER,
        /** Without waiting for the log to commit. */
        RESIGN
    }

    /** Any of {@code successorIds} will do. */
    public record Decision(Action action, List<Integer> successorIds, String reason) {
        static final Decision STAY = new Decision(Action.STAY, List.of(), "");
    }

    private LeadershipPolicy() {}

    /** Requires that the assessment is the leader's own. */
    public static Decision decide(ClusterView view) {
        if (view.isBackingOff()) {
            return Decision.STAY;
        }
        HealthAssessment assessment = view.assessment();
        List<Integer> unblockedIds = assessment.listSuccessorsOfBlockedLeader();
        if (!unblockedIds.isEmpty()) {
            return new Decision(
                    assessment.isCommitStalled() ? Action.RESIGN : Action.TRANSFER,
                    unblockedIds,
                    assessment.describeBlockedLeader());
        }
        Condition condition = assessment.getCondition(assessment.leaderId());
        if (condition == Condition.HEALTHY) {
            return decideBySite(view);
        }
        return condition == Condition.SLOW_LINK && view.sinceSlowLinkNs() < SLOW_LEADER_BACKOFF_NS
                ? Decision.STAY
                : transferTo(assessment.listSuccessors(), "this replica's condition is " + condition.getLabel());
    }

    /**
     * Returns the followers to which a leader that must leave should hand over: those of the preferred site, or else the
     * nearest to a majority. It is empty if sites make no difference.
     */
    public static List<Integer> listBestSuccessors(
            HealthAssessment assessment, Map<Integer, String> sites, String preferredSite) {
        List<Integer> fitIds = assessment.voterIds().stream()
                .filter(id -> id != assessment.leaderId()
                        && assessment.getCondition(id) == Condition.HEALTHY
                        && assessment.canLeadAtOnce(id))
                .toList();
        List<Integer> preferredIds = fitIds.stream()
                .filter(id -> preferredSite.equals(sites.get(id)))
                .toList();
        List<Integer> bestIds =
                preferredIds.isEmpty() ? listNearest(new LatencyEstimate(assessment), fitIds) : preferredIds;
        return Set.copyOf(sites.values()).size() > 1 ? bestIds : List.of();
    }

    /** One fit voter of the preferred site suffices, however many others are missing. Without one, distances decide. */
    private static Decision decideBySite(ClusterView view) {
        HealthAssessment assessment = view.assessment();
        String ownSite = view.sites().get(assessment.leaderId());
        if (ownSite == null
                || ownSite.equals(view.preferredSite())
                || view.leadingNs() < MIN_LEADING_NS
                || view.sinceSlowLeaderNs() < SLOW_LEADER_BACKOFF_NS) {
            return Decision.STAY;
        }
        List<Integer> fitIds = assessment.voterIds().stream()
                .filter(id -> !ownSite.equals(view.sites().getOrDefault(id, ownSite))
                        && view.healthyNs().getOrDefault(id, 0L) >= MIN_HEALTHY_NS
                        && assessment.canLeadAtOnce(id))
                .toList();
        List<Integer> preferredIds = fitIds.stream()
                .filter(id -> view.preferredSite().equals(view.sites().get(id)))
                .toList();
        return preferredIds.isEmpty()
                ? transferTo(listNearerSuccessors(assessment, fitIds), "another site is nearer to a majority")
                : transferTo(preferredIds, "the preferred site is " + view.preferredSite());
    }

    private static List<Integer> listNearerSuccessors(HealthAssessment assessment, List<Integer> fitIds) {
        LatencyEstimate estimate = new LatencyEstimate(assessment);
        return listNearest(estimate, fitIds).stream()
                .filter(id -> isClearlyNearer(estimate, id, assessment.leaderId()))
                .toList();
    }

    private static List<Integer> listNearest(LatencyEstimate estimate, List<Integer> ids) {
        return ids.stream()
                .filter(id -> ids.stream().noneMatch(otherId -> isClearlyNearer(estimate, otherId, id)))
                .toList();
    }

    private static boolean isClearlyNearer(LatencyEstimate estimate, int id, int otherId) {
        double otherMs = estimate.findLatencyMs(otherId).orElse(0);
        double gainMs = otherMs - estimate.findLatencyMs(id).orElse(otherMs);
        return gainMs >= Math.max(MIN_GAIN_MS, MIN_GAIN_FRACTION * otherMs);
    }

    private static Decision transferTo(List<Integer> successorIds, String reason) {
        return successorIds.isEmpty() ? Decision.STAY : new Decision(Action.TRANSFER, successorIds, reason);
    }
}
