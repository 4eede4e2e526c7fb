package io.ruthven.server.learner;

import io.ruthven.client.config.LearnerAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session with the best source that advances. It probes the candidates in {@link SourceOrder}, without waiting
 * for a silent one, and keeps probing those that are better than the current source.
 */
final class SourceSelector {
    private static final long PROBE_INTERVAL_NS = 200_000_000;
    private static final long RETRY_DELAY_NS_PER_CANDIDATE = 50_000_000;
    private static final long IMPROVEMENT_INTERVAL_NS = 1_000_000_000;

    private static final long PARENT_TIMEOUT_NS_PER_RANK = 500_000_000;
    private static final long DEMOTION_NS = 30_000_000_000L;

    private record Demotion(Integer sourceId, SourceSession.FeedFault fault, long endNs) {}

    private final LearnerEnvironment environment;
    private final LearnerAddress own;
    private final Supplier<@Nullable UUID> clusterId;
    private final Queue<Integer> candidateIds = new ArrayDeque<>();
    private final Map<Integer, SourceSession> probes = new LinkedHashMap<>();
    private final SortedMap<Integer, String> voterFailures = new TreeMap<>();
    private final List<Demotion> demotions = new ArrayList<>();

    private @Nullable SourceSession source;
    private int leaderId;
    private long sourceLostNs;
    private long nextProbeNs;
    private long nextRoundNs;

    SourceSelector(LearnerEnvironment environment, Supplier<@Nullable UUID> clusterId) {
        this.environment = environment;
        this.clusterId = clusterId;
        own = environment.config().getProperties().learners().stream()
                .filter(learner -> learner.getId() == environment.replicaId())
                .findFirst()
                .orElseThrow();
        sourceLostNs = environment.platform().getClock().getMonotonicNs();
        restartRound(sourceLostNs);
    }

    /** Returns why each voter failed as a source. */
    String describeFailures() {
        return String.join("; ", voterFailures.values());
    }

    void close() {
        String reason = "the learner has become a peer of the voters";
        probes.values().forEach(probe -> probe.close(reason));
        if (source != null) {
            source.close(reason);
        }
    }

    /** Returns the source, or null while there is none. */
    @Nullable
    SourceSession selectSource(long nowNs) {
        if (source != null) {
            source.checkTimeout(nowNs);
            demoteIfFaulty(source, nowNs);
            if (source.isClosed()) {
                source = null;
                sourceLostNs = nowNs;
                restartRound(nowNs);
            } else {
                recordLeader(source, nowNs);
            }
        }
        if (!probes.isEmpty()) {
            probes.values().removeIf(probe -> completeProbe(probe, nowNs));
        }
        startProbeIfDue(nowNs);
        return source;
    }

    /** Repeated slowness changes no rank, so a learner that is itself too slow settles on one source. */
    private void demoteIfFaulty(SourceSession session, long nowNs) {
        SourceSession.FeedFault fault = session.pollFeedFault();
        if (fault == SourceSession.FeedFault.SILENT
                || (fault != null
                        && demotions.stream().noneMatch(demotion -> demotion.sourceId == session.getSourceId()))) {
            demotions.add(new Demotion(session.getSourceId(), fault, nowNs + DEMOTION_NS));
            restartRound(nowNs);
        }
    }

    /** Returns whether the probe has ended. */
    private boolean completeProbe(SourceSession probe, long nowNs) {
        probe.checkTimeout(nowNs);
        // The handshake has checked no cluster ID if the probe started before this learner had one.
        UUID ownClusterId = clusterId.get();
        if (ownClusterId != null && !probe.getPathIds().isEmpty() && !ownClusterId.equals(probe.getClusterId())) {
            probe.close("it belongs to cluster " + probe.getClusterId());
        }
        if (probe.isClosed()) {
            if (environment.getVoterIds().contains(probe.getSourceId())) {
                voterFailures.put(probe.getSourceId(), probe.getFailureText());
            }
            return true;
        }
        if (probe.getPathIds().isEmpty()) {
            return false;
        }
        // A leader that was probed as a follower waits for its turn in the corrected order.
        boolean isMisplaced = source == null && recordLeader(probe, nowNs) && probe.getSourceId() == leaderId;
        if (isMisplaced || (source != null && !isBetter(probe, source))) {
            probe.close("another source is preferred");
            return true;
        }
        if (source != null) {
            source.close("another source is preferred");
        }
        source = probe;
        restartRound(nowNs + PROBE_INTERVAL_NS);
        return true;
    }

    private void startProbeIfDue(long nowNs) {
        if (candidateIds.isEmpty() && nowNs - nextRoundNs >= 0) {
            demotions.removeIf(demotion -> nowNs - demotion.endNs >= 0);
            candidateIds.addAll(source == null ? listSources() : listBetterSources(source));
            restrictToParents(nowNs);
            nextRoundNs = nowNs
                    + (source == null ? candidateIds.size() * RETRY_DELAY_NS_PER_CANDIDATE : IMPROVEMENT_INTERVAL_NS);
        }
        while (!candidateIds.isEmpty() && (probes.isEmpty() || nowNs - nextProbeNs >= 0)) {
            int candidateId = candidateIds.remove();
            if (!probes.containsKey(candidateId)) {
                SourceSession probe = new SourceSession(environment, candidateId, clusterId.get());
                probe.requestHealth();
                probe.requestReadIndex(readIndex -> {}, () -> {});
                probes.put(candidateId, probe);
                nextProbeNs = nowNs + PROBE_INTERVAL_NS;
            }
        }
    }

    /**
     * When a burst or a failure near the root delays a whole tree, its learners must not all turn to the voters. Each waits in
     * proportion to its rank, so the first becomes a root and the others find it.
     */
    private void restrictToParents(long nowNs) {
        List<Integer> parentIds = new ArrayList<>(
                SourceOrder.listParents(own, environment.config().getLearners()));
        boolean isWaiting = nowNs - sourceLostNs < parentIds.size() * PARENT_TIMEOUT_NS_PER_RANK;
        demotions.stream()
                .filter(demotion -> demotion.fault == SourceSession.FeedFault.SILENT)
                .forEach(demotion -> parentIds.remove(demotion.sourceId));
        if (!parentIds.isEmpty() && (source == null ? isWaiting : parentIds.contains(source.getSourceId()))) {
            candidateIds.retainAll(parentIds);
        }
    }

    private boolean isBetter(SourceSession probe, SourceSession current) {
        return !probe.getNotice().isSlow() && listBetterSources(current).contains(probe.getSourceId());
    }

    /** A source that reports itself as slow ranks just before the leader. */
    private List<Integer> listBetterSources(SourceSession current) {
        List<Integer> sourceIds = listSources();
        int rank = Math.max(
                sourceIds.indexOf(current.getSourceId()),
                current.getNotice().isSlow() ? sourceIds.indexOf(leaderId) : -1);
        return sourceIds.stream()
                .limit(rank < 0 ? sourceIds.size() : rank)
                .filter(id -> id != current.getSourceId())
                .toList();
    }

    private List<Integer> listSources() {
        List<Integer> sourceIds = new ArrayList<>(
                SourceOrder.listSources(own, environment.config().getLearners(), environment.getVoterIds(), leaderId));
        for (Demotion demotion : demotions) {
            sourceIds.remove(demotion.sourceId);
            // A slow feed may be due to this learner's own link, which is no reason to load the leader.
            int rank = demotion.fault == SourceSession.FeedFault.SLOW ? sourceIds.indexOf(leaderId) : -1;
            sourceIds.add(rank < 0 ? sourceIds.size() : rank, demotion.sourceId);
        }
        return sourceIds;
    }

    /** Returns whether {@code session} names a new leader, which changes the order. */
    private boolean recordLeader(SourceSession session, long nowNs) {
        int reportedId = session.getNotice().leaderId();
        if (reportedId == 0 || reportedId == leaderId) {
            return false;
        }
        leaderId = reportedId;
        restartRound(nowNs);
        return true;
    }

    private void restartRound(long startNs) {
        candidateIds.clear();
        nextRoundNs = startNs;
        nextProbeNs = startNs;
    }
}
