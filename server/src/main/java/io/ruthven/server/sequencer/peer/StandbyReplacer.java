package io.ruthven.server.sequencer.peer;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.consensus.Membership;
import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.health.HealthHistory;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a leader replace a silent voter with a standby learner: it adds the learner, and then removes the voter. */
public final class StandbyReplacer {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyReplacer.class);
    private static final long STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After this long, a standby that is not ready yields to the next. */
    private static final long ATTEMPT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private record Replacement(int voterId, int standbyId, long startNs) {}

    private final ClusterConfig config;
    private final RaftNode raft;
    private final Peers peers;
    private final MembershipChanger changer;
    private final HealthHistory history;
    private @Nullable Replacement replacement;
    private int failedAttemptCount;
    private long lastStepNs;
    private String progress = "";

    public StandbyReplacer(
            ClusterConfig config, RaftNode raft, Peers peers, MembershipChanger changer, HealthHistory history) {
        this.config = config;
        this.raft = raft;
        this.peers = peers;
        this.changer = changer;
        this.history = history;
    }

    /** Describes the replacement in progress, or returns an empty string. */
    public String describeProgress() {
        return progress;
    }

    /** Must be called once per tick interval. */
    public void tick(long nowNs) {
        if (Math.abs(nowNs - lastStepNs) < STEP_INTERVAL_NS) {
            return;
        }
        lastStepNs = nowNs;
        progress = "";
        if (!raft.isLeader() || (replacement != null && isObsolete(replacement, nowNs))) {
            replacement = null;
        } else if (replacement == null) {
            replacement = selectReplacement(nowNs);
        } else {
            advanceReplacement(replacement);
        }
    }

    /** Once the standby is a voter, the return of the old one changes nothing. */
    private boolean isObsolete(Replacement current, long nowNs) {
        Membership membership = raft.getMembership();
        if (!membership.hasVoter(current.voterId)) {
            failedAttemptCount = 0;
            return true;
        }
        if (membership.hasVoter(current.standbyId)) {
            return false;
        }
        boolean hasTimedOut = nowNs - current.startNs > ATTEMPT_TIMEOUT_NS;
        failedAttemptCount += hasTimedOut ? 1 : 0;
        return hasTimedOut || history.measureSilenceNs(current.voterId, nowNs) == 0;
    }

    private void advanceReplacement(Replacement current) {
        MembershipChange step = raft.getMembership().hasVoter(current.standbyId)
                ? MembershipChange.removeVoter(current.voterId)
                : MembershipChange.addVoter(current.standbyId);
        progress = "standby " + current.standbyId + " is replacing voter " + current.voterId;
        try {
            if (changer.advanceChange(step) instanceof Response.Failure failure) {
                progress += ": " + failure.message();
            }
        } catch (IllegalArgumentException refusal) {
            progress += ": " + refusal.getMessage();
        }
    }

    private @Nullable Replacement selectReplacement(long nowNs) {
        for (int voterId : raft.getMembership().voterIds()) {
            List<Integer> standbyIds = listStandbys(voterId, history.measureSilenceNs(voterId, nowNs));
            if (!standbyIds.isEmpty()) {
                int standbyId = standbyIds.get(failedAttemptCount % standbyIds.size());
                LOG.warn("Replacing the silent voter {} with standby {}", voterId, standbyId);
                return new Replacement(voterId, standbyId, nowNs);
            }
        }
        return null;
    }

    /** Returns the best first. If an earlier leader has added a standby and removed nobody, only that one qualifies. */
    private List<Integer> listStandbys(int voterId, long silenceNs) {
        Membership membership = raft.getMembership();
        List<LearnerAddress> standbys = config.getProperties().learners().stream()
                .filter(learner -> learner.isStandby()
                        && learner.getId() != voterId
                        && silenceNs >= TimeUnit.SECONDS.toNanos(learner.standbyAfterSeconds()))
                .toList();
        if (standbys.stream().anyMatch(standby -> standby.getId() == membership.addedId())) {
            return List.of(membership.addedId());
        }
        if (standbys.isEmpty()) {
            return List.of();
        }
        Map<Integer, String> sites = peers.findSites(membership.voterIds());
        int maxSiteSize = Math.max(
                membership.getToleratedCount(),
                sites.values().stream()
                        .mapToInt(site -> Collections.frequency(sites.values(), site))
                        .max()
                        .orElse(0));
        String oldSite = sites.remove(voterId);
        return standbys.stream()
                .filter(standby -> !membership.hasVoter(standby.getId())
                        && !membership.removedIds().contains(standby.getId())
                        && Collections.frequency(sites.values(), standby.site()) < maxSiteSize)
                .sorted(Comparator.comparing(
                                (LearnerAddress standby) -> !standby.site().equals(oldSite))
                        .thenComparingInt(standby -> Collections.frequency(sites.values(), standby.site())))
                .map(LearnerAddress::getId)
                .toList();
    }
}
