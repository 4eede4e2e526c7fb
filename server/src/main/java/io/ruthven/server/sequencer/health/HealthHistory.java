package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.wire.ClusterHealth.Condition;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The durations in a {@link ClusterView}. Every voter records them, so they outlast a change of the leader. */
public final class HealthHistory {
    /** A slow leader hands over at once, so its followers may first see its condition afterwards. */
    private static final long FORMER_LEADER_NS = 1_000_000_000;

    private final int ownId;
    private final Map<Integer, Long> healthySinceNs = new HashMap<>();
    private final Map<Integer, Long> silentSinceNs = new HashMap<>();
    private final Map<Integer, Long> lastLedNs = new HashMap<>();
    private @Nullable Long leadingSinceNs;
    private @Nullable Long slowLinkNs;
    private @Nullable Long slowLeaderNs;

    public HealthHistory(int ownId) {
        this.ownId = ownId;
    }

    public void recordAssessment(HealthAssessment assessment, long nowNs) {
        lastLedNs.put(assessment.leaderId(), nowNs);
        if (assessment.leaderId() != ownId || leadingSinceNs == null) {
            leadingSinceNs = assessment.leaderId() == ownId ? Long.valueOf(nowNs) : null;
        }
        healthySinceNs.keySet().retainAll(assessment.voterIds());
        silentSinceNs.keySet().retainAll(assessment.voterIds());
        for (int id : assessment.voterIds()) {
            Condition condition = assessment.getCondition(id);
            recordState(healthySinceNs, id, condition == Condition.HEALTHY, nowNs);
            recordState(silentSinceNs, id, condition == Condition.UNREACHABLE, nowNs);
            if (id != ownId && condition == Condition.SLOW_LINK) {
                slowLinkNs = nowNs;
            }
            if (id != ownId && measureNs(lastLedNs.get(id), nowNs) < FORMER_LEADER_NS && isOverloaded(assessment, id)) {
                slowLeaderNs = nowNs;
            }
        }
    }

    /** Returns for how long this voter has not heard {@code voterId}, or 0. */
    public long measureSilenceNs(int voterId, long nowNs) {
        return nowNs - silentSinceNs.getOrDefault(voterId, nowNs);
    }

    public ClusterView createView(
            HealthAssessment assessment,
            Map<Integer, String> sites,
            String preferredSite,
            boolean isBackingOff,
            long nowNs) {
        return new ClusterView(
                assessment,
                sites,
                preferredSite,
                healthySinceNs.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> nowNs - entry.getValue())),
                leadingSinceNs == null ? 0 : nowNs - leadingSinceNs,
                isBackingOff,
                measureNs(slowLinkNs, nowNs),
                measureNs(slowLeaderNs, nowNs));
    }

    private static boolean isOverloaded(HealthAssessment assessment, int id) {
        return switch (assessment.getCondition(id)) {
            case SLOW_DISK, SLOW_CPU, SLOW_LINK, LAGGING, DISK_FULL, MEMORY_FULL -> true;
            case HEALTHY ->
                id == assessment.leaderId()
                        && !assessment.describeBlockedLeader().isEmpty();
            case CATCHING_UP, UNREACHABLE -> false;
        };
    }

    private static void recordState(Map<Integer, Long> sinceNs, int id, boolean isInState, long nowNs) {
        if (isInState) {
            sinceNs.putIfAbsent(id, nowNs);
        } else {
            sinceNs.remove(id);
        }
    }

    private static long measureNs(@Nullable Long eventNs, long nowNs) {
        return eventNs == null ? Long.MAX_VALUE : nowNs - eventNs;
    }
}
