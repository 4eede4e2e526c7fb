package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.wire.ClusterHealth.Condition;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether a leader hands over: first because it is blocked, then because it is slow or full, and last for its site. */
public final class LeadershipPolicy {
    /**
     * Only leading tests a voter. If another leader failed that test this recently, the load would defeat this leader's
     * successor too, and handovers would alternate.
     */
    static final long SLOW_LEADER_BACKOFF_NS = TimeUnit.MINUTES.toNanos(10);

    /** For how long a voter of the preferred site must have been healthy. */
    static final long MIN_HEALTHY_NS = TimeUnit.MINUTES.toNanos(1);

    /** A predecessor that has handed over in order to stop, or to be removed, is gone by then. */
    static final long MIN_LEADING_NS = TimeUnit.SECONDS.toNanos(5);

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
            return transferTo(listPreferredSuccessors(view), "the preferred site is " + view.preferredSite());
        }
        return condition == Condition.SLOW_LINK && view.sinceSlowLinkNs() < SLOW_LEADER_BACKOFF_NS
                ? Decision.STAY
                : transferTo(assessment.listSuccessors(), "this replica's condition is " + condition.getLabel());
    }

    /** One fit voter suffices, however many others of its site are missing. */
    private static List<Integer> listPreferredSuccessors(ClusterView view) {
        HealthAssessment assessment = view.assessment();
        if (view.preferredSite().isEmpty()
                || view.preferredSite().equals(view.sites().get(assessment.leaderId()))
                || view.leadingNs() < MIN_LEADING_NS
                || view.sinceSlowLeaderNs() < SLOW_LEADER_BACKOFF_NS) {
            return List.of();
        }
        return assessment.voterIds().stream()
                .filter(id -> view.preferredSite().equals(view.sites().get(id))
                        && view.healthyNs().getOrDefault(id, 0L) >= MIN_HEALTHY_NS
                        && assessment.canLeadAtOnce(id))
                .toList();
    }

    private static Decision transferTo(List<Integer> successorIds, String reason) {
        return successorIds.isEmpty() ? Decision.STAY : new Decision(Action.TRANSFER, successorIds, reason);
    }
}
